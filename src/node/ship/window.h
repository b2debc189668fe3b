// The units that move through the shipper.
#pragma once

#include "node/ship/uploader.h"
#include "stored/format/group_state.h"

namespace varve {

// The windows of several groups that were reduced together.
struct Shipment {
  Uploader::Hold hold;
  std::set<PackId> packs;
  std::set<PackId> needs;  // Those, and all that they lean on.
  bool is_wrong = false;   // By a mistake. Its packs are not stored, and its windows must be taken again.
};

// Consecutive records of one log.
struct Window {
  GroupId group;
  Position after;
  GroupState state;       // After its last record.
  Timestamp since;        // No change in it is older.
  Instant taken = now();  // All its records were saved by then.
  std::optional<Timestamp> first_change;
  std::optional<Timestamp> last_change;
  uint64_t write_bytes = 0;
  std::vector<Record> records;
  std::set<Position> refreshes;  // Copies from a volume that is protected already, made to store them anew.
  bool is_starving = false;      // Its group's leaders may not last long enough to look for it in the store.

  // Set once it is reduced, if it has writes.
  std::vector<Recipe> recipes;
  std::shared_ptr<Shipment> batch;
};

// About what a record and its recipe take in memory, without the payload.
constexpr uint64_t kRecordMemory = 256;

}  // namespace varve
