// No key is written twice, so a pack's next version is allotted in etcd. The allotment stays there for as
// long as that version may yet land. A stored version may be lost, so the store cannot say which keys have
// been used: its number then stays in etcd too, until the pack is deleted for good.
#pragma once

#include "clients/etcd/table.h"
#include "stored/catalogue/object_set.h"

namespace varve {

struct Allotment {
  PackId pack;
  uint32_t version = 0;
  uint32_t before = 0;  // What etcd said until then.
  Revision revision;
};

// The highest version that is allotted or has been stored. Zero if etcd knows of none.
Task<uint32_t> last_version(Kv& kv, PackId pack);

// The version after `stored` and after any that etcd knows of. It may be past the last.
Task<Allotment> allot_version(Kv& kv, PackId pack, uint32_t stored);

// Call it once the content is fixed. False if a later version has been allotted, or if this one was claimed
// before this process went back to a snapshot with its memory.
Task<bool> claim_version(Kv& kv, Allotment& allotment);

// Once that version is stored, or if it was never sent.
Task<> release_version(Kv& kv, Allotment allotment, bool is_stored);

// Keeps that version, and the lower ones, from being allotted.
Task<> skip_version(Kv& kv, PackId pack, uint32_t version);
// Drops the allotments of packs that are deleted for good.
Task<> drop_allotments(Kv& kv, const ObjectSet& doomed);

}  // namespace varve
