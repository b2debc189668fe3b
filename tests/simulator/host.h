// A host: a real splitter, and an application on each of its volumes.
#pragma once

#include "host/splitter/splitter.h"
#include "simulator/application.h"

namespace varve::sim {

class HostMachine : public Machine {
 public:
  HostMachine(Estate& estate, size_t number);
  ~HostMachine() override { kill(); }

  void power_cut() override;

  // Returns once it has served, and its applications have stopped with nothing in flight.
  Task<> come_to_rest();

  // As SIGTERM does. It is down when this returns.
  Task<> shut_down();

  void order_bypass() { bypass_ordered_.notify(); }

  bool is_serving() const { return phase_ == Phase::kServing; }

  std::deque<Application> applications;
  bool stays_at_rest = false;  // Its applications write no more, even after a restart.

 private:
  enum class Phase : uint8_t { kStarting, kServing, kResting, kStopped };

  Task<> live() override;
  void enter(Phase phase);
  Task<> obey_bypasses(splitter::Splitter& splitter);
  void note_failure(std::string_view volume, std::string_view why);

  Phase phase_ = Phase::kStarting;
  bool terminated_ = false;
  bool supersedes_ = false;  // Its operator agrees to serve the disks as they are, once a start has asked.
  std::shared_ptr<splitter::BootMarks> boot_marks_ = splitter::marks_in_memory();
  Signal changed_;
  Signal bypass_ordered_;
};

}  // namespace varve::sim
