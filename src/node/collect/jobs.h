// Work that outlasts a request: started by the first request with its token, and followed by later ones.
#pragma once

#include "node/collect/messages.h"
#include "protocol/cluster_client.h"

namespace varve {

template <class Report>
class Jobs {
 public:
  using Work = std::function<Task<Report>(std::string& doing)>;

  // Runs its argument once whatever else must not run beside a job has ended.
  using InTurn = std::function<Task<>(std::function<Task<>()>)>;

  Jobs() = default;
  explicit Jobs(InTurn in_turn) : in_turn_(std::move(in_turn)) {}

  Task<JobState<Report>> follow(uint64_t token, Work work) {
    std::erase_if(
        jobs_, [](const auto& entry) { return entry.second->ended && now() > *entry.second->ended + 1min; });
    if (!jobs_.contains(token)) {
      if (tasks_.size() >= kMaxWaiting)
        throw Error(ErrorCode::kFailed, "too many such jobs are waiting; try later");
      tasks_.spawn(run(token, jobs_[token] = std::make_shared<Job>(), std::move(work)));
    }
    const std::shared_ptr<Job> job = jobs_.at(token);
    job->asked = now();
    if (!job->ended) co_await job->changed.wait_for(1s);
    if (job->failure) throw Error(*job->failure);
    co_return job->state;
  }

 private:
  static constexpr size_t kMaxWaiting = 16;
  static constexpr Duration kAskedWithin = 5s;  // A caller that waits asks every second.

  struct Job {
    JobState<Report> state{.doing = "waiting for its turn"};
    std::optional<Error> failure;
    std::optional<Instant> ended;
    Instant asked = now();
    Signal changed;
  };

  Task<> run(uint64_t token, std::shared_ptr<Job> job, Work work) {
    const auto alone = co_await turn_.acquire();
    const auto is_wanted = [&] { return now() <= job->asked + kAskedWithin; };
    try {
      if (is_wanted()) {
        co_await in_turn_([&]() -> Task<> {
          if (is_wanted()) job->state.report = co_await work(job->state.doing);
        });
      }
      if (!job->state.report) {  // If its caller was only cut off, its next request starts it anew.
        jobs_.erase(token);
        co_return;
      }
    } catch (const Error& error) {
      // Callers take kUnavailable to be about this node, and would ask again for ever.
      job->state.unreachable = error.code() == ErrorCode::kUnavailable ? error.what() : "";
      if (job->state.unreachable.empty()) job->failure = error;
    }
    job->ended = now();
    job->changed.notify();
  }

  InTurn in_turn_ = [](std::function<Task<>()> work) -> Task<> { co_await work(); };
  std::map<uint64_t, std::shared_ptr<Job>> jobs_;
  Semaphore turn_{1};
  Scope tasks_;
};

// The caller's side. `on_progress` hears what the job is doing.
template <class Request>
auto await_job(ClusterClient& cluster, Request request, Duration patience,
               std::function<void(const std::string&)> on_progress = {})
    -> Task<typename decltype(Request::Reply::report)::value_type> {
  request.token = runtime().random();
  for (Address node;;) {
    auto state = co_await cluster.call_same(node, request, patience);
    if (state.report) co_return *std::move(state.report);
    if (!state.unreachable.empty()) throw Error(ErrorCode::kUnavailable, "{}", state.unreachable);
    if (on_progress) on_progress(state.doing);
  }
}

}  // namespace varve
