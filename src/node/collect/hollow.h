// Frees the dead part of a pack without moving the rest.
//
// A piece names its place in a pack's content, not in its stored bytes. So a pack can be stored again with
// zeros for what nothing needs, and no timeline or delta has to change. The pack is condemned first, so
// what is needed of it only shrinks: every version, however late it lands, has all of that.
#pragma once

#include "node/collect/marks.h"
#include "stored/pack/frame_source.h"

namespace varve {

class UnsentPack;

Task<bool> has_hollow_note(ObjectStore& store, PackId pack, Urgency urgency = Urgency::kMetadata);

// Whether no version of the pack is in the store, even while another collector hollows it.
Task<bool> is_pack_absent(Bucket bucket, PackId pack);

// Deletes the version `old`, once one disk has shown `made` beside it. Returns false, having deleted
// nothing, if the store lacks either, or lists them too late. The last version may have been stored before,
// so only one of `made_size` counts.
Task<bool> delete_replaced(Bucket bucket, PackId pack, uint32_t old, uint32_t made, uint64_t made_size);

class HollowPack {
 public:
  // Nothing if that version is not in the store, or a higher one is. Throws PackError if it is damaged.
  // With `only`, it leaves out the frames and strips that hollow() will not need for those cells.
  static Task<std::optional<HollowPack>> fetch(Bucket bucket, PackId pack, uint32_t version,
                                               const Cells* only = nullptr);

  uint64_t size() const { return directory_.stored_size; }
  uint64_t downloaded_bytes() const { return downloaded_bytes_; }

  // It reads `wanted` back from the result, and throws kFailed if that has changed.
  Task<Chain> hollow(const Cells& wanted) const;

 private:
  using Stretches = std::map<uint64_t, Bytes>;  // Of a stored frame, by their offsets in it.

  HollowPack(const Key& key, PackId pack, const PackTail& tail)
      : key_(key),
        pack_(pack),
        directory_(tail.directory),
        frames_(directory_.frames.size()),
        downloaded_bytes_(tail.bytes.size()) {}

  Task<bool> fetch_rest(ObjectStore& store, const PackTail& tail, const Cells* only);
  Bytes hollow_frame(size_t index, const Cells& wanted) const;
  Task<> read_back(const Chain& object, const Cells& wanted) const;
  void require_same(size_t index, const UnsentPack& made, const Cells& wanted) const;
  Frame open_old(size_t index, std::span<const Range> ranges) const;

  Key key_;
  PackId pack_;
  PackDirectory directory_;
  std::vector<Stretches> frames_;
  Bytes block_sums_;
  uint64_t downloaded_bytes_;
};

}  // namespace varve
