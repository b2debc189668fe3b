// A pack as an object in the store: frames, block sums, hooks, directory and trailer. See
// docs/format/packs.md.
//
// Nothing here caches. What reads throws PackError for a pack that is missing or damaged.
#pragma once

#include <string>

#include "stored/format/bucket.h"
#include "stored/pack/block_sums.h"
#include "stored/pack/frame.h"
#include "stored/pack/pack_directory.h"
#include "stored/pack/pack_error.h"
#include "stored/pack/strips.h"

namespace varve {

constexpr size_t kMaxFramesInPack = 256;

constexpr std::string_view kPackPrefix = "packs/";
inline std::string pack_key(PackId pack) { return fmt::format("{}{}", kPackPrefix, pack); }
std::optional<PackId> parse_pack_key(std::string_view key);

// The collector may store a pack again without its dead bytes, as a higher version, and then delete the
// lower one. Any version holds all that is still needed.
constexpr uint32_t kMaxPackVersion = 7;
inline std::string pack_key(PackId pack, uint32_t version) {
  return version == 0 ? pack_key(pack) : fmt::format("{}.{}", pack_key(pack), version);
}

// An empty object, stored before any later version. It tells a cluster that adopts the bucket, and so lacks
// the condemned list, not to lean on the pack.
inline std::string hollow_note_key(PackId pack) { return fmt::format("hollowed/{}", pack); }

struct SealedFrame {
  PackRange content;
  std::vector<PackRange> bases;
  Chain stored;
  std::vector<uint64_t> hooks;
  BlockSums sums;
};

// Compresses and encrypts. Any thread may call these four.
Chain seal_frame(const Key& key, PackRange content, const Frame& frame, std::optional<int> level);
Frame open_frame(const Key& key, const FrameEntry& entry, ByteView stored);
StripHead open_head(const Key& key, const FrameEntry& entry, ByteView head);  // Throws a plain kDamaged.

// The frames are those of one pack, in order. Of their sums it keeps those that it can afford.
Chain assemble_pack(const Key& key, std::span<const SealedFrame> frames, uint64_t kept_bytes = 0);
BlockSums open_block_sums(const Key& key, PackId pack, ByteView stored);  // No bytes stand for none.

// The end of a pack, which holds its directory, and often all of a small pack.
struct PackTail {
  PackDirectory directory;
  Bytes bytes;
  uint32_t version = 0;

  std::optional<Bytes> find(Range range) const;
};

PackTail open_whole(const Key& key, PackId pack, Bytes object);
void verify_all_but_frames(const Key& key, PackId pack, const PackTail& whole);

// Runs a read of one of the pack's versions, and turns the store's refusal into PackRefused.
Task<std::optional<Bytes>> of_pack(PackId pack, Task<std::optional<Bytes>> get);

// Of version 0, or else of the highest that the store sends. It asks for `length` bytes, and for more if the
// directory is longer.
constexpr size_t kUsualTail = 32 * kKiB;
Task<PackTail> fetch_tail(Bucket bucket, PackId pack, Urgency urgency, size_t length = kUsualTail);
Task<Bytes> fetch_range(Bucket bucket, PackId pack, Range range, Urgency urgency, uint32_t version = 0);

// Those of each frame.
Task<std::vector<std::vector<uint64_t>>> fetch_hooks(Bucket bucket, PackId pack, Urgency urgency);

// Checks every byte of the object.
Task<> verify_pack(Bucket bucket, PackId pack, Urgency urgency);
Task<> verify_pack(Key key, PackId pack, Bytes object);

}  // namespace varve
