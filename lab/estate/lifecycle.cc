#include "lab/estate/lifecycle.h"

#include <csignal>
#include <thread>

#include "base/util/error.h"

namespace varve::lab {
namespace {

bool holds_within(Duration limit, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

// A node listens only once it can serve, and an etcd member only once it knows how it will join.
bool is_ready(const Estate& estate, const Process& process) {
  const Daemon daemon = estate.daemon(process);
  if (!daemon.pid()) throw Error(ErrorCode::kFailed, "{} stopped. {}", process.name, daemon.log_tail());
  return accepts_connections(process.ports[0]);
}

// A member does not count itself, since it may have to wait until the others have a quorum.
bool has_etcd_majority(const Estate& estate, const Process& starting) {
  int margin = 0;
  for (const Process& process : estate.processes()) {
    if (process.role == "etcd")
      margin += process.name != starting.name && estate.daemon(process).pid() ? 1 : -1;
  }
  return margin > 0;
}

}  // namespace

void bring_up(Estate& estate) {
  std::vector<Process> started;
  try {
    for (const Process& process : estate.processes()) {
      if (estate.daemon(process).pid()) continue;
      estate.launch(process);
      started.push_back(process);
    }
    for (const Process& process : started) {
      if (holds_within(120s, [&] { return is_ready(estate, process); })) continue;
      throw Error(ErrorCode::kUnavailable, "{} is not ready. {}", process.name,
                  estate.daemon(process).log_tail());
    }
  } catch (const Error&) {
    bring_down(estate, started);
    throw;
  }
}

void start_process(Estate& estate, const Process& process) {
  // One that was killed a moment ago may still be dying.
  if (!holds_within(5s, [&] { return !estate.daemon(process).pid(); })) {
    throw Error(ErrorCode::kFailed, "{} is running already", process.name);
  }
  estate.launch(process);
  const auto needs_others = [&] { return process.role != "store" && !has_etcd_majority(estate, process); };
  bool ready = false;
  holds_within(20s, [&] { return (ready = is_ready(estate, process)) || needs_others(); });
  if (!ready)
    fmt::print(stderr, "{} has started, and is not serving yet: it needs a majority of etcd\n", process.name);
}

void bring_down(const Estate& estate, const std::vector<Process>& processes) {
  const auto stop_all = [&](int signal, Duration limit) {
    for (const Process& process : processes) {
      // A lab is going away, so there is nothing for etcd's slow hand-over to protect.
      estate.daemon(process).signal(process.role == "etcd" ? SIGKILL : signal);
      estate.daemon(process).signal(SIGCONT);
    }
    return holds_within(limit, [&] {
      return std::ranges::none_of(processes,
                                  [&](const Process& each) { return estate.daemon(each).pid().has_value(); });
    });
  };
  if (!stop_all(SIGTERM, 10s) && !stop_all(SIGKILL, 60s))
    throw Error(ErrorCode::kFailed, "a process will not stop");
}

}  // namespace varve::lab
