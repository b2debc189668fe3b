// Numbered versions of one small document in the bucket. No key is ever given other content, and a reader
// can find the newest by GET alone, whatever lands late or twice, because:
//
//  - etcd decides what each number holds before anyone writes it, so all writers of a key write the same;
//  - a number is published before the next is decided, so there are no holes;
//  - the versions that lead from any older number to the newest are never deleted.
//
// Each version has a copy, which stands in for it if it is lost. The copy is deleted, or emptied, once the
// next version has its own, so that a version without one shows that a later one is lost. See
// docs/design/shipping.md.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "stored/format/bucket.h"

namespace varve {

// Each cluster that adopts the bucket begins an era, whose numbers lie above all that earlier ones can use.
constexpr uint64_t kEraLength = uint64_t{1} << 40;

inline uint64_t next_sequence(uint64_t last, uint32_t era) { return std::max(last + 1, era * kEraLength); }

inline bool has_predecessor(uint64_t sequence) { return sequence % kEraLength > 0 && sequence > 1; }

class Series {
 public:
  // What the bucket shows of versions after the one that was found.
  enum class Later : uint8_t {
    kNone,
    kPossible,  // Its copy is gone or marked, as it would be if both objects of a later version were.
    kDamaged,   // There was one, and neither of its objects can be read.
  };

  struct Version {
    uint64_t sequence = 0;
    Bytes content;
    Later later = Later::kNone;
  };

  struct Survey {
    uint64_t highest = 0;             // Of which there is any trace.
    std::optional<Version> readable;  // The newest that is.
    bool is_whole = false;            // Both objects of `highest` are sound.

    // Whether publishing that version would add nothing.
    bool has(uint64_t sequence) const { return highest > sequence || (highest == sequence && is_whole); }
  };

  Series(const Bucket& bucket, std::string folder) : bucket_(bucket), folder_(std::move(folder)) {}

  const std::string& folder() const { return folder_; }
  std::string key_of(uint64_t sequence) const;
  std::string copy_key_of(uint64_t sequence) const { return key_of(sequence) + "-copy"; }

  // Safe to repeat, by anyone, at any later time. Returns the bytes that it took.
  Task<size_t> publish(uint64_t sequence, Bytes content) const;

  // Its two steps, in this order. Readers find the version after the first.
  Task<size_t> publish_copy(uint64_t sequence, Bytes content) const;
  Task<size_t> complete(uint64_t sequence, Bytes content) const;

  // Call it once that version's copy is published, and before anyone relies on it. From then on the version
  // before cannot pass for the newest, even if both objects of this one are lost.
  Task<> supersede(uint64_t sequence) const;

  // For a bucket that has lost versions before this one: stores its content in place of those that a search
  // needs to reach it.
  Task<> bridge(uint64_t sequence, Bytes content) const;

  // Gets a version, at most once, a round trip before it is known whether that is the newest.
  using OnLikely = std::function<void(const Version&)>;

  // At least as new as any that was published before the call, unless it says otherwise. Throws kDamaged if
  // none of the last few can be read.
  Task<std::optional<Version>> newest(OnLikely on_likely = {}) const;

  Task<Survey> survey(OnLikely on_likely = {}) const;

  // For a caller that knows which version should be the newest: one round trip, unless there is a later one.
  // It then answers as survey(). Otherwise it says nothing about earlier versions.
  Task<Survey> survey_from(uint64_t expected) const;

  // If there is a later version, one of these is stored, and is never deleted.
  std::vector<std::string> keys_after(uint64_t sequence) const;

  // Says that there is a later version, in a bucket that lets no copy be deleted or emptied.
  std::string marker_key_of(uint64_t sequence) const { return key_of(sequence) + "-old"; }
  std::optional<uint64_t> sequence_of(std::string_view key) const;

  // Whether no reader needs `key` once `newest` is whole.
  bool is_superseded(std::string_view key, uint64_t newest) const;

 private:
  class Search;

  // Release 0.1.0 overwrote this key with each version, and wrote no other copy.
  std::string shared_copy_key() const { return folder_ + "newest"; }
  Task<size_t> put(std::string key, Bytes content) const;
  Task<uint64_t> highest_listed() const;
  Task<Survey> survey_after(uint64_t listed, OnLikely on_likely) const;

  Bucket bucket_;
  std::string folder_;
};

}  // namespace varve
