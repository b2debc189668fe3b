#include "node/collect/kept_note.h"

#include "stored/pack/pack_file.h"

namespace varve {

Task<> write_kept_note(ObjectStore& store, PackId pack) {
  co_await store.put(hollow_note_key(pack), {Bytes(std::string("keep every version\n"))}, Urgency::kMetadata);
}

Task<> write_hollow_note(ObjectStore& store, PackId pack) {
  if (!co_await has_kept_note(store, pack)) co_await store.put(hollow_note_key(pack), {}, Urgency::kMetadata);
}

// One that the store refuses may be of either kind.
Task<bool> has_kept_note(ObjectStore& store, PackId pack) {
  try {
    const auto note = co_await of_pack(pack, store.get(hollow_note_key(pack), Urgency::kMetadata));
    co_return note && !note->empty();
  } catch (const PackRefused&) {
    co_return true;
  }
}

Task<ObjectSet> list_kept_notes(ObjectStore& store) {
  constexpr std::string_view kFolder = "hollowed/";
  ObjectSet packs;
  for (const ListedObject& note : co_await store.list(std::string(kFolder))) {
    if (note.size == 0) continue;
    if (const auto pack = parse_pack_key(std::string(kPackPrefix) + note.key.substr(kFolder.size())))
      packs.add(*pack);
  }
  co_return packs;
}

}  // namespace varve
