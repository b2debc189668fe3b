// Frees the dead part of a pack without moving the rest.
//
// A piece names its place in a pack's content, not in its stored bytes. So a pack can be stored again with
// zeros for what nothing needs, and no timeline or delta has to change. The pack is condemned first, so
// what is needed of it only shrinks: every version, however late it lands, has all of that.
#pragma once

#include "node/collect/marks.h"
#include "stored/pack/frame_source.h"

namespace varve {

// An empty object, stored before the pack is hollowed. It tells a cluster that adopts the bucket, and so
// lacks the condemned list, not to lean on the pack.
inline std::string hollow_note_key(PackId pack) { return fmt::format("hollowed/{}", pack); }

// Whether no version of the pack is in the store, even while another collector hollows it.
Task<bool> is_pack_absent(Bucket bucket, PackId pack);

// Deletes the version `old`, once one disk has shown `made` beside it. Returns false, having deleted
// nothing, if the store lacks either, or lists them too late.
Task<bool> delete_replaced(Bucket bucket, PackId pack, uint32_t old, uint32_t made);

class HollowPack {
 public:
  // Nothing if that version is not in the store, or a higher one is. Throws PackError if it is damaged.
  static Task<std::optional<HollowPack>> fetch(Bucket bucket, PackId pack, uint32_t version);

  uint64_t size() const { return stored_.size(); }

  Task<Chain> hollow(const Cells& wanted) const;

 private:
  HollowPack(const Key& key, PackId pack, PackTail whole)
      : key_(key), pack_(pack), directory_(std::move(whole.directory)), stored_(std::move(whole.bytes)) {}

  Bytes stored_frame(const FrameEntry& entry) const {
    return stored_.slice(entry.stored.offset, entry.stored.length);
  }

  Key key_;
  PackId pack_;

  PackDirectory directory_;
  Bytes stored_;
};

}  // namespace varve
