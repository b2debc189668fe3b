// Decides which writes go next, oldest first, and keeps the reducer and the uplink fed with them.
#pragma once

#include "node/ship/group_shipper.h"
#include "node/ship/shipper.h"

namespace varve {

using GroupShippers = std::map<GroupId, std::shared_ptr<GroupShipper>>;

class Batcher {
 public:
  Batcher(GroupShipper::Shared& shared, const GroupShippers& groups, const ShipOptions& options);

  // Long enough that the requests do not grow with the writes or the groups, while that costs little.
  Duration commit_period() const;

  // Whether lag is near its target, or the journal is filling.
  bool is_behind() const;

  // Whether a new batch would have to wait for the uplink.
  bool fills_uplink() const;

  // For a node that queues for the uplink.
  UplinkNeed need() const;

 private:
  struct Share {
    std::shared_ptr<GroupShipper> group;
    uint64_t bytes = 0;
  };

  Task<> run();
  double seconds_to_fill_journal() const;
  bool has_room() const;
  // Without `backlogs`, only the small groups that someone waits for.
  std::vector<Share> choose(bool backlogs) const;
  Task<> take(Share share);
  Task<> reduce(std::vector<std::shared_ptr<Window>> windows);
  Task<> announce(std::set<PackId> needs, Announcement announcement);

  GroupShipper::Shared& shared_;
  const GroupShippers& groups_;
  size_t most_batches_;
  uint64_t batch_bytes_;
  Duration batch_age_;
  uint64_t journal_size_;
  std::set<GroupId> last_taken_;
  std::set<GroupId> reading_;
  uint64_t reading_bytes_ = 0;
  bool gathering_ = false;  // Waits for a batch's reads.
  size_t reducing_ = 0;
  uint64_t reducing_bytes_ = 0;
  Scope tasks_;
};

}  // namespace varve
