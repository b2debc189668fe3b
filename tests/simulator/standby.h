// A standby at another site. It is stopped, killed and cut off at any step, and its disks are judged each
// time.
#pragma once

#include "history/standby/service.h"
#include "simulator/auditor.h"
#include "world/sim_standby.h"

namespace varve::sim {

class StandbyMachine : public Machine {
 public:
  explicit StandbyMachine(Estate& estate) : Machine(estate, "standby") {}
  ~StandbyMachine() override { kill(); }
  void power_cut() override;

  // For ever. There is an auditor for each of the plan's groups, in order.
  Task<> run(std::deque<Auditor>& auditors);

  // Once nothing is shipped any more, it must reach each group's `latest`.
  Task<> catch_up(std::deque<Auditor>& auditors, bool was_adopted = false);

 private:
  Task<> live() override;
  Task<> with_service(Duration delay, std::function<Task<>(standby::Service&)> use,
                      std::string taken_back = {});
  Task<> install();
  Task<> interrupt();
  Task<std::optional<standby::Held>> audit(const std::string& group, Auditor& auditor);
  SimFolder& folder_of(const std::string& group);

  std::map<std::string, SimFolder> folders_;
  Signal stop_;
  bool has_stopped_ = false;
};

}  // namespace varve::sim
