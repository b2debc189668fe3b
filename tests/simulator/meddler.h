// People's mistakes with hosts: snapshots that are put back, writes behind a splitter, and clones.
#pragma once

#include "simulator/host.h"

namespace varve::sim {

class Meddler {
 public:
  Meddler(Estate& estate, std::deque<HostMachine>& hosts) : estate_(estate), hosts_(hosts) {}

  // At any step of a splitter: while it starts, serves, is alone or is down.
  Task<> keep_taking_snapshots();

  // With each host at most once, so that what must follow stays clear.
  Task<> meddle();

  // The clone must be refused, and the original must not notice. No other fault may be under way.
  Task<> start_a_clone();

 private:
  struct Snapshot {
    Timestamp taken;
    SimDisk::Image state;
    std::vector<SimPrimary::Content> primaries;
  };

  Snapshot take_snapshot(const HostMachine& host) const;
  Task<Snapshot> cut_off_after_a_snapshot(HostMachine& host);
  Task<> change_while_down(HostMachine& host, std::optional<Snapshot> for_all);
  Task<std::optional<Timestamp>> detached_at(const Application& application);

  Estate& estate_;
  World& world_ = estate_.world;
  std::deque<HostMachine>& hosts_;
  std::map<std::string, std::vector<Snapshot>> snapshots_;  // By host.
  std::set<std::string> meddled_with_;
};

}  // namespace varve::sim
