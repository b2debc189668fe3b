// Keeps thinning from dropping whole moments in favour of a point that has rotted unseen.
//
// A moment can be whole while the point before it is not only if it has overwritten what is damaged. So that
// much of the point is read back before the moment goes, however long that takes. See
// journal/bugs/thinning-keeps-a-spoiled-point-and-drops-whole-ones.md.
#pragma once

#include "node/collect/messages.h"
#include "node/collect/sound_packs.h"
#include "stored/catalogue/catalogue.h"
#include "stored/timeline/retention.h"

namespace varve {

struct LastLook {
  Retention to_keep;                // The plan, and the moments whose point has not been read back.
  std::map<PackId, Damage> damage;  // With the moments that must stand in for spoiled points.
};

struct LastLookRequest {
  static constexpr std::string_view kMethod = "upkeep.last_look";
  using Reply = LastLook;
  Catalogue catalogue;
  GroupPolicy policy;
  Retention plan;
  uint64_t memory = 0;
  Duration time = Duration::max();  // After this, periods that it has not begun are left to the next look.
  ObjectSet::Encoded entered;       // As SoundPacks takes them. Empty if an OpenLooksRequest has had them.
  uint64_t collection = 0;          // Drawn by each.
  bool is_routine = false;
  std::vector<Address> nodes;  // They share the verifying of packs. If there are none, it does all of that.
};

Task<LastLook> take_last_look(Bucket bucket, const LastLookRequest& request, SoundPacks& sound);

// For a look that shares its verdicts with no other.
Task<LastLook> take_last_look(Bucket bucket, const LastLookRequest& request);

}  // namespace varve
