// Simulated time and processes. Everything happens on one thread, in an order that the seed decides.
#pragma once

#include <deque>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "base/runtime/scope.h"

namespace varve::sim {

class Process;
class World;

// What happens at one instant. Allocations are most of what the sanitizers cost, so it wraps no callback in
// another.
struct Scheduled {
  Process* process = nullptr;  // Without one, `callback` runs even during a pause.
  Runtime::Callback callback;
  std::weak_ptr<Runtime::Callback> of_timer;  // Runs if there is no `callback`, and the timer still lives.
};

// One process's event loop and clocks. To kill the process, destroy the objects that own its tasks.
class Process : public Runtime {
 public:
  Process(World& world, std::string name) : world_(world), name_(std::move(name)) {}

  Instant now() override;
  Timestamp wall_time() override;
  uint64_t random() override;
  void post(Callback callback) override;
  std::unique_ptr<Timer> at(Instant when, Callback callback) override;
  void submit(Pool pool, Callback job) override;

  // Calls `action` at once, with this as the current runtime.
  void enter(const Callback& action);

  // Like SIGSTOP and SIGCONT: time passes, and nothing runs.
  void pause() { paused_ = true; }
  void resume();

  // A processor that is too slow: each callback takes this long, and the others queue behind it.
  void set_step_time(Duration time) { step_time_ = time; }

  void shift_wall_clock(Duration by) { clock_error_ += by; }
  void hold_steady_clock_back(Duration by) { steady_lag_ += by; }  // Only by part of a pause.
  const std::string& name() const { return name_; }

 private:
  friend class World;

  void dispatch(Scheduled event);
  void run(const Scheduled& event);
  void work_off_held();

  World& world_;
  std::string name_;
  Duration clock_error_{};
  Duration steady_lag_{};
  Duration step_time_{};
  bool paused_ = false;
  bool is_working_off_ = false;
  std::deque<Scheduled> held_;
};

// Declare it before everything that runs in it.
class World {
 public:
  explicit World(uint64_t seed = 1) : random_(seed) {}

  // It lives as long as the world.
  Process& add_process(std::string name) { return processes_.emplace_back(*this, std::move(name)); }

  // Runs the coroutine lambda `main` to its end, and rethrows what it throws. Throws kUnavailable if
  // that takes more than `limit` of simulated time. May be called again.
  void run(const std::function<Task<>()>& main, Duration limit = 24h);

  // From now on the events of `past` happen too, and its clocks go on from where they stopped. Its processes
  // are paused.
  void take_in(World& past);

  Instant now() const { return now_; }
  Timestamp true_time() const;

  uint64_t random() { return random_(); }
  uint64_t below(uint64_t bound) { return random_() % bound; }
  bool chance(double probability);
  Duration between(Duration least, Duration most);

 private:
  friend class Process;
  using EventKey = std::pair<Instant, uint64_t>;

  using Events = std::map<EventKey, Scheduled>;

  EventKey schedule(Instant when, Scheduled event);
  Scheduled take(Events::node_type entry);

  void step();

  World* past_ = nullptr;
  Duration past_lag_{};
  std::mt19937_64 random_;
  Instant now_{1h};
  uint64_t scheduled_ = 0;
  std::vector<Events::node_type> spare_entries_;
  Events events_;
  std::deque<Process> processes_;
  Process& main_ = add_process("main");
};

}  // namespace varve::sim
