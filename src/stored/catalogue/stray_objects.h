// Batches of strays in the bucket. See docs/format/strays.md.
#pragma once

#include "stored/format/bucket.h"
#include "stored/format/strays.h"

namespace varve {

// Gathers writes until they make an object.
class StrayWriter {
 public:
  StrayWriter(Bucket bucket, GroupId group) : bucket_(bucket), group_(group) {}

  // Learns the names of volumes.
  void see(const GroupState& state);
  void see(const Record& record);

  void add(Record write);
  bool empty() const { return batch_.writes.empty(); }
  bool has_room_for(const Record& write) const;

  // It must not be empty, and is afterwards. The same writes get the same key, and are not uploaded again.
  Task<ListedObject> store();

 private:
  Bucket bucket_;
  GroupId group_;
  std::map<VolumeId, std::string> names_;
  StrayBatch batch_;
  uint64_t bytes_ = 0;
};

// Nothing if it is absent. Throws kDamaged.
Task<std::optional<StrayBatch>> read_strays(Bucket bucket, StrayName name);

// `folder` is that of one group, or of all. It may be late.
Task<std::vector<ListedObject>> list_strays(Bucket bucket, std::string folder);

}  // namespace varve
