// Passes over a volume's history in the order of its packs: checksums for its splitter to compare with the
// primary, or the bytes that a rollback puts back. Any node answers.
#pragma once

#include "base/util/ids.h"
#include "base/util/range.h"
#include "protocol/origin_messages.h"

namespace varve {

// The cells of a digest in blocks: what the volume's grid of this size cuts its range into.
constexpr uint64_t kDigestBlock = 4 * kKiB;

inline Range first_cell(Range range) {
  return Range{range.offset, kDigestBlock - (range.offset % kDigestBlock)}.within(range);
}

struct Digest {
  enum class Kind : uint8_t {
    kZeros,
    kDamaged,  // History cannot be read there.
    kWhole,    // It has one sum,
    kBlocks,   // or one for each cell.
    kContent,  // It has one sum, and the next bytes of the reply's `content`.
  };

  Kind kind = Kind::kZeros;
  Range range;
  uint32_t first_sum = 0;  // Its index in the reply's.
};

struct Digests {
  enum class State : uint8_t {
    kMore,
    kNotYet,  // Ask for the same step again.
    kLast,
    kUnknown,  // The node has forgotten the pass, or another node has answered. Begin a new one.
    kStalled,  // The store or the log has not answered the node, and the pass is over.
  };

  State state = State::kMore;
  std::vector<Digest> digests;  // In order, within one reply.
  Bytes sums;                   // Each a piece_checksum(), in four little-endian bytes.
  uint64_t read_bytes = 0;      // Of the host's bytes, that the node had to read for this reply.
  uint64_t end = 0;             // With kLast: the pass has covered its ranges up to here.
  Bytes content;
  std::string trouble;  // With kStalled.
  Bytes upper_halves;   // As `sums`, and at the same places: the rest of each checksum(). Not for kContent.
};

// One step of a pass, which covers each byte of `ranges` once, at one moment, in whatever order is cheapest.
// Bytes past the volume's end count as zeros. Gaps do not matter here. A host may ask only about its own
// volumes. Use Lane::kBulk.
struct DigestVolumeRequest {
  static constexpr std::string_view kMethod = "history.digest_volume";
  using Reply = Digests;
  std::string group;
  VolumeId volume;
  uint64_t pass = 0;          // Random.
  uint64_t step = 0;          // From 0. The last one may be asked for again.
  Position at;                // The moment is this committed position, or a later one.
  std::vector<Range> ranges;  // In order and disjoint. Only step 0 needs them.
  // If it is zero, stored checksums are used wherever there are any. Otherwise every byte is read from the
  // store and every digest is in blocks. Passes that have the same one may share what they have fetched.
  uint64_t check = 0;
  // If it is set, the pass has one range. It gives kContent and kZeros as of this earlier position, and may
  // leave out what is the same at `at`. It throws kDamaged for what cannot be read.
  Position back_to;
  bool is_exact = false;  // The moment is `at` itself. With `back_to`, it gives all of any number of ranges.
  std::optional<Origin> origin;  // Lets a host make an exact pass over that volume at that position.
  bool is_in_cells = false;      // No sum covers more than one cell.
};

// Says that the pass still has its caller, who may rest for minutes between two steps. One that has not been
// spoken of for five such periods gives way when the node needs its room.
constexpr Duration kKeepPassEvery = 2s;
struct KeepPassRequest {
  static constexpr std::string_view kMethod = "history.keep_pass";
  using Reply = Done;
  uint64_t pass = 0;
};

struct VolumeAtPoint {
  Position position;
  Timestamp time;  // Zero if the point was a position.
  uint64_t size = 0;
  Timestamp changed_at;           // It has every change of the group up to then. Zero if that is not known.
  std::set<std::string> volumes;  // All that it has.
};

// Resolves a POINT for a host, which may ask only about its own volumes. Nothing if that moment does not have
// the volume. Throws as resolve_point(), but a position need only be retained.
struct FindPointRequest {
  static constexpr std::string_view kMethod = "history.find_point";
  using Reply = std::optional<VolumeAtPoint>;
  std::string group;
  VolumeId volume;
  std::string point;
  std::vector<std::string> claimed_for;  // It throws kUsage for a `latest` that lacks their saved writes.
  bool accepts_unproven = false;
};

constexpr size_t kContentInReply = 2 * kMiB;  // About.
constexpr size_t kMaxRangesInPass = 16 * kKiB;

}  // namespace varve
