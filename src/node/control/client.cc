#include "node/control/client.h"

#include "node/control/bookmark_operations.h"
#include "node/control/job_json.h"
#include "protocol/frozen_bookmark.h"

namespace varve::control {

Task<> watch_nodes(ClusterClient& cluster) {
  while (true) {
    co_await sleep_for(500ms);
    co_await cluster.call_any(ClusterTimeRequest{}, kControlPatience);
  }
}

Task<JobRecord> await_end(ClusterClient& cluster, uint64_t id,
                          std::function<void(const JobRecord&)> on_news) {
  JobRecord job;
  while (job.phase == JobPhase::kRunning) {
    try {
      job = co_await cluster.call_any(GetJobRequest{id, true}, kControlPatience);
    } catch (const Error& error) {
      throw Error(error.code(), "{}\nIts job may go on: `varve job show {}` says so.", error.what(),
                  format_job_id(id));
    }
    if (on_news) on_news(job);
  }
  if (job.phase != JobPhase::kSucceeded) throw Error(job.error, "{}", job.message);
  co_return job;
}

Task<Bookmark> Client::create_frozen(CreateBookmark op) {
  co_await plan(op);
  const Bookmark made =
      co_await create_frozen_bookmark(cluster_, op.group, {.name = op.name, .pinned = op.pinned});
  for (const std::string& warning : co_await check_new_bookmark(cluster_, op.group, made)) warn_(warning);
  co_return made;
}

}  // namespace varve::control
