// A copy of the revocations in the bucket, so that they outlast etcd's disks.
//
// Each object is the whole list of the names that have had a certificate revoked, with all of those names'
// certificates. They are numbered from 1 and never deleted. A list only grows, so any node may merge any of
// them.
#pragma once

#include <set>

#include "clients/etcd/table.h"
#include "protocol/access_messages.h"
#include "stored/format/bucket.h"

namespace varve {

using Credentials = std::map<std::string, Credential, std::less<>>;  // By id.

// A revocation is never undone. Returns whether that changes the list.
bool merge(Credentials& list, const Credential& credential);

// Those of the names that have had one revoked.
std::vector<Credential> of_revoked_names(std::vector<Credential> all);

class RevocationArchive {
 public:
  // A bucket may have served other clusters, so the objects are kept by `authority`, the serial of ours.
  RevocationArchive(Kv& kv, Mirror<Credential>& known, Bucket bucket, std::string authority,
                    std::function<Task<bool>()> has_adopted = {});

  // Gives etcd what only the bucket has, and the bucket what only etcd has. It also runs by itself.
  Task<> exchange();
  Task<> wait_until_read() const { return was_read_.get(); }

  // The cluster has adopted its history, but no node has yet been able to list and read the revocations.
  bool may_lack_some() const { return may_lack_some_; }

  // What the bucket has now. It needs no etcd.
  Task<Credentials> read_all();

 private:
  Task<> keep_exchanging();
  Task<> settle(bool has_read_all);
  Task<> read_newest();
  Task<> read_listed();
  Task<bool> read(uint64_t number);
  Task<> give_to_etcd(Credential credential);
  std::string folder() const;
  std::string key_of(uint64_t number) const;

  Kv& kv_;
  Mirror<Credential>& known_;
  Bucket bucket_;
  std::string authority_;
  std::function<Task<bool>()> has_adopted_;
  uint64_t newest_ = 0;
  Credentials kept_;  // By the objects up to that one.
  std::set<uint64_t> unreadable_;
  bool has_listed_ = false;
  bool is_settled_ = false;  // Some node has given etcd all that the bucket had.
  bool may_lack_some_ = false;
  Promise<> was_read_;
  Semaphore turn_{1};
  Scope tasks_;
};

}  // namespace varve
