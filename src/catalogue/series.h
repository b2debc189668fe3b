// Numbered versions of one small document in the bucket. A reader finds the newest by GET alone, whatever
// lands late or twice, because:
//
//  - etcd decides what each number holds before anyone writes it, so all writers of a key write the same;
//  - a number is published before the next is decided, so there are no holes;
//  - the versions that lead from any older number to the newest are never deleted.
//
// See docs/design/shipping.md.
#pragma once

#include <optional>
#include <string>

#include "format/bucket.h"

namespace varve {

// Each cluster that adopts the bucket begins an era, whose numbers lie above all that earlier ones can use.
constexpr uint64_t kEraLength = uint64_t{1} << 40;

inline uint64_t next_sequence(uint64_t last, uint32_t era) { return std::max(last + 1, era * kEraLength); }

class Series {
 public:
  struct Version {
    uint64_t sequence = 0;
    Bytes content;
    bool later_is_damaged = false;
  };

  Series(const Bucket& bucket, std::string folder) : bucket_(bucket), folder_(std::move(folder)) {}

  const std::string& folder() const { return folder_; }

  // Safe to repeat, by anyone, at any later time. Returns the bytes that it took.
  Task<size_t> publish(uint64_t sequence, Bytes content) const;

  // At least as new as any that was published before the call. If that one is damaged, one of the
  // few before it. Throws kDamaged if they are too.
  Task<std::optional<Version>> newest() const;

  // The same, with its content as it is stored.
  Task<std::optional<Version>> newest_unopened() const;

  // Whether `key` is a version that no reader needs once `newest` is published.
  bool is_superseded(std::string_view key, uint64_t newest) const;

 private:
  std::string key_of(uint64_t sequence) const;
  Task<uint64_t> read_hint() const;
  Task<std::optional<Version>> search_from(uint64_t start) const;

  Bucket bucket_;
  std::string folder_;
};

}  // namespace varve
