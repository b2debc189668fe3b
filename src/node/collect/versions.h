// No key is written twice, so a pack's next version is allotted in etcd. The allotment stays there for as
// long as that version may yet land. A stored version may be lost, so the store cannot say which keys have
// been used: its number then stays in etcd too, until the pack is deleted for good.
//
// So each upload that fails takes a version. But the last is healing's alone, which may store it any number
// of times: whichever of those uploads lands last copies from nothing, and serves every point.
//
// A job to hollow a pack may still wait when that is deleted, and a late upload may bring it back. So before
// any number is forgotten, a key in etcd is moved, and a job that was planned before that claims no version.
#pragma once

#include "clients/etcd/table.h"
#include "stored/catalogue/object_set.h"
#include "stored/format/cipher.h"

namespace varve {

struct Allotment {
  PackId pack;
  uint32_t version = 0;
  uint32_t before = 0;  // What etcd said until then.
  Revision revision;
  uint32_t repeats = 0;  // Earlier allotments of the same version.
};

// In place of the last version's number, once healing has taken it, and one more for each later time. Earlier
// releases take it for too high.
constexpr uint32_t kLastIsHealings = 1U << 30;

// The highest version that is allotted or has been stored. Zero if etcd knows of none.
Task<uint32_t> last_version(Kv& kv, PackId pack);

// The version after `stored` and after any that etcd knows of. Nothing if none is left for that purpose.
Task<std::optional<Allotment>> allot_to_hollowing(Kv& kv, PackId pack, uint32_t stored);
Task<std::optional<Allotment>> allot_to_healing(Kv& kv, PackId pack, uint32_t stored);

// A listing shows no more than a key and a size. So each upload of the last version is padded to a size of
// its own: a rebuilt pack's `object`, as it is to be sent under that allotment. Any thread may call it.
Chain with_size_of_its_own(const Key& key, const Allotment& allotment, const Chain& object);

// The revision of that key. A collection reads it before its roots, and gives it to its jobs.
Task<Revision> last_forgetting(Kv& kv);

// Moves that key, and returns what the collection that had read `known` may now give to its jobs.
Task<Revision> begin_forgetting(Kv& kv, Revision known);

// Call it once the content is fixed. False if a later version has been allotted, if this one was claimed
// before this process went back to a snapshot with its memory, or if `forgotten` is not the last forgetting.
Task<bool> claim_version(Kv& kv, Allotment& allotment, Revision forgotten);

// Once that version is stored, or if it was never sent.
Task<> release_version(Kv& kv, Allotment allotment, bool is_stored);

// Keeps that version, and the lower ones, from being allotted.
Task<> skip_version(Kv& kv, PackId pack, uint32_t version);

// For a pack that is rebuilt without text that another may copy, which cannot be rebuilt. If its old version
// comes back, that is needed.
Task<> keep_earlier_versions(Kv& kv, PackId pack);
Task<ObjectSet> load_packs_with_kept_versions(Kv& kv);

// Those of `packs` of which etcd has any of this.
Task<ObjectSet> find_allotted(Kv& kv, const ObjectSet& packs);

// Drops the allotments of packs that were found dead before begin_forgetting().
Task<> drop_allotments(Kv& kv, const ObjectSet& doomed);

}  // namespace varve
