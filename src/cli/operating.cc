#include "cli/operating.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "history/point.h"
#include "node/control/job_json.h"

namespace varve::cli {

control::Client client_of(ClusterClient& cluster) {
  return {cluster, [](const std::string& warning) { spdlog::warn("{}", warning); }};
}

std::string with_zone(std::string_view point) {
  const Point parsed = parse_point(point);
  const auto* time = std::get_if<Timestamp>(&parsed);
  return time != nullptr ? format_time(*time) : std::string(point);
}

Task<control::JobRecord> follow_job(Invocation& invocation, uint64_t id, bool is_patient) {
  std::optional<Progress> progress;
  std::string step;
  size_t noted = 0;
  co_return co_await control::await_end(invocation.cluster(), id, [&](const control::JobRecord& job) {
    for (; noted < job.notes.size(); ++noted) {
      progress.reset();
      spdlog::info("{}", job.notes[noted]);
    }
    if (std::exchange(step, job.step) != job.step || !progress) progress.emplace(step);
    if (job.total > 0) progress->update(job.done, job.total);
    if (is_patient || job.phase != control::JobPhase::kRunning || job.message.empty()) return;
    throw Error(ErrorCode::kUnavailable, "{}\nIts job goes on: see `varve job wait {}`.", job.message,
                control::format_job_id(id));
  });
}

Task<control::JobRecord> start_and_follow(Invocation& invocation, Task<control::JobRecord> start) {
  const Promise<> signalled;
  Scope listening;
  listening.spawn(deliver(invocation.loop().stop_requested(), signalled));
  const uint64_t id = (co_await std::move(start)).id;
  spdlog::debug("this is the job {}", control::format_job_id(id));
  const auto cancel = [&]() -> Task<control::JobRecord> {
    co_await signalled.get();
    try {
      co_await invocation.cluster().call_any(control::CancelJobRequest{id}, kPatience);
    } catch (const Error& error) {
      const bool may_go_on = error.code() == ErrorCode::kUnavailable;
      throw Error(ErrorCode::kFailed, "interrupted, but {}{}",
                  may_go_on ? fmt::format("the job {} may go on: ", control::format_job_id(id)) : "",
                  error.what());
    }
    co_return co_await control::await_end(invocation.cluster(), id, {});
  };
  co_return co_await race(follow_job(invocation, id, false), cancel());
}

}  // namespace varve::cli
