// Steps back that a log's leader did not live to log, as this node and other witnesses tell of them. See
// protocol/step_witness.h.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "base/runtime/sync.h"
#include "protocol/step_witness.h"
#include "stored/format/group_state.h"

namespace varve {

// Where a node keeps what it has witnessed, for its next process in the same boot.
struct MachineMemory {
  Disk* disk = nullptr;
  std::string boot;  // Empty if that cannot be told.
};

class UnloggedSteps {
 public:
  // `on_news` is called when shown_twice() may have changed, but for note_step().
  UnloggedSteps(MachineMemory memory, std::function<void()> on_news);

  const StepWitness& witness() const { return witness_; }
  void hear_time(const NodeName& node, const ClockSample& sample);

  // Most nodes' clocks have stepped.
  void note_step(Duration by, Instant after);

  // Call it after each round, with the cluster's time less the monotonic clock.
  void keep(Duration offset);

  // `host` is empty for a node's. A host's count only for the groups in which it has a volume.
  void hear_reports(const std::string& host, std::span<const StepReport> reports);

  // The times that the clocks, which stand at `offset` now, have gone back over since one of `ended` gave
  // them. It is empty if the step came too late for that. A leader labels on for up to `unnoticed`.
  std::optional<Outage> shown_twice(const GroupState& log, std::span<const LastLabel> ended, Duration offset,
                                    Duration unnoticed) const;

 private:
  struct Step {
    Duration carried{};  // As an offset.
    Duration size{};
    std::optional<Instant> after;

    bool merge(const Step& other);  // Returns whether that told anything new.
  };

  Task<> use_disk();
  Task<> load();
  std::optional<Step> step_since(ClockRun run, const GroupState& log, Duration offset) const;

  MachineMemory memory_;
  std::function<void()> on_news_;
  StepWitness witness_;
  std::set<ClockRun> inherited_;  // Only an earlier process has heard these.
  std::map<std::string, std::map<ClockRun, Step>> reported_;
  Duration kept_offset_{};
  Duration kept_wall_offset_{};
  bool is_kept_ = false;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
