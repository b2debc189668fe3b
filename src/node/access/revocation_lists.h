// The bucket's lists of revocations. It needs no etcd.
//
// Each is the whole list of the names that have had a certificate revoked, with all of those names'
// certificates. They are numbered from 1, stored twice and never deleted. A list only grows, so anyone may
// merge any of them.
#pragma once

#include <set>

#include "protocol/access_messages.h"
#include "stored/format/bucket.h"

namespace varve {

using Credentials = std::map<std::string, Credential, std::less<>>;  // By id.

// A revocation is never undone. Returns whether that changes the list.
bool merge(Credentials& list, const Credential& credential);

class RevocationLists {
 public:
  // A bucket may have served other clusters, so the lists are kept by `authority`, the serial of ours.
  RevocationLists(Bucket bucket, std::string authority, Duration listing_patience = 3s);

  // A listing may be late or fail, so it searches by name too. Only a listing leads past a lost list.
  Task<> read_newest();
  void list_again() { wants_listing_ = true; }

  // All that the lists have which it has read.
  const Credentials& all() const { return all_; }
  bool has_listed() const { return has_listed_; }

  // What keeps it from knowing every revocation that was stored, in words. Empty for nothing.
  std::string doubt() const;
  bool has_unreadable() const { return !unreadable_.empty(); }
  bool newest_needs_mending() const { return newest_ > 0 && !doubled_.contains(newest_); }

  // Unless it `is_whole`, the new list names the unreadable ones whose entries it may lack.
  Task<> append(Credentials list, bool is_whole);

 private:
  Task<> read_listed();
  Task<bool> read(uint64_t number);
  std::set<uint64_t> lacking() const;
  std::string key_of(uint64_t number) const;

  Bucket bucket_;
  std::string folder_;
  Duration listing_patience_;
  uint64_t newest_ = 0;
  Credentials all_;
  std::set<uint64_t> unreadable_;
  std::set<uint64_t> doubled_;
  std::map<uint64_t, std::set<uint64_t>> written_without_;
  bool has_listed_ = false;
  bool wants_listing_ = true;
};

}  // namespace varve
