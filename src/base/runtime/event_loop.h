// The real Runtime: one thread's event loop, and the pools that work for it.
#pragma once

#include <functional>
#include <memory>

#include "base/runtime/runtime.h"
#include "base/runtime/task.h"

namespace boost::asio {
class io_context;
}

namespace varve {

// It is its thread's runtime() for as long as it lives. Declare it before everything that runs on it.
// It makes the process ignore SIGPIPE and SIGXFSZ, and lifts its soft limit on open files.
class EventLoop : public Runtime {
 public:
  EventLoop();
  ~EventLoop() override;

  // The loop of this thread. Only code that never runs in the simulator may call it.
  static EventLoop& current();

  // Runs the coroutine lambda `main` to its end, and rethrows what it throws. May be called again.
  // SIGINT or SIGTERM cancels `main` and throws kFailed, unless a task waits in stop_requested().
  void run(const std::function<Task<>()>& main);

  // Returns at SIGINT or SIGTERM, so that a server can stop cleanly. A second signal cancels `main`.
  Task<> stop_requested();

  // For sockets. Handlers run on the loop. One may run after the task that began it was cancelled, so it
  // must own what it touches: let it hold a Promise.
  boost::asio::io_context& context();

  // Runs `callback` once the tasks that are ready now have run, so that it can send all they queued at once.
  void at_end_of_turn(Callback callback);

  // For a loop that hosts wait for: from now on, kCompute and kBrief give way to every other thread.
  void compute_in_spare_time();

  // Blocks until no job of kBlocking is left, which destroying the loop would wait for. False after `limit`.
  bool finish_blocking_jobs(Duration limit);

  Instant now() override;
  Timestamp wall_time() override;
  uint64_t random() override;
  void post(Callback callback) override;
  std::unique_ptr<Timer> at(Instant when, Callback callback) override;
  void submit(Pool pool, Callback job) override;

 private:
  struct State;
  std::unique_ptr<State> state_;
  Runtime* outer_;
};

}  // namespace varve
