// The bucket's word that a pack's earlier versions are needed, which outlasts etcd: see
// keep_earlier_versions(). It is the pack's note of hollowing, which is otherwise empty.
#pragma once

#include "clients/s3/object_store.h"
#include "stored/catalogue/object_set.h"

namespace varve {

Task<> write_kept_note(ObjectStore& store, PackId pack);
Task<> write_hollow_note(ObjectStore& store, PackId pack);  // It leaves a note of the other kind.
Task<bool> has_kept_note(ObjectStore& store, PackId pack);
Task<ObjectSet> list_kept_notes(ObjectStore& store);

}  // namespace varve
