#include "node/control/job_board.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "node/control/job_json.h"

namespace varve::control {
namespace {

constexpr Duration kTicketLasts = 1min;
constexpr Duration kNodeIsSilent = 5s;
constexpr Duration kLongestWait = 200ms;
constexpr Duration kTrimEvery = 1min;
constexpr size_t kMostOnNode = 1024;
constexpr size_t kMostEnded = 1000;
constexpr size_t kErasedAtOnce = 100;

// Past these an undecided job is given up: its user may have moved on, or it may be what kills its nodes.
constexpr Duration kLongestUnattended = 10min;
constexpr uint32_t kMostTakeovers = 3;

// In the same words for one that the caller may not see.
void require_visible(const Identity& caller, const JobRecord& job, uint64_t id) {
  if (job.group.empty() || !has_right(caller, Right::kSee, job.group))
    throw Error(ErrorCode::kNotFound, "there is no job {}", format_job_id(id));
}

std::string for_audit(const JobRecord& job) {
  return fmt::format("{}: {}", format_job_id(job.id), summarise(job));
}

}  // namespace

JobBoard::JobBoard(Parts parts, RpcServer& server) : parts_(std::move(parts)) {
  server.handle<GetJobRequest>(kViewersAndUp, std::bind_front(&JobBoard::get, this));
  server.handle<CancelJobRequest>(
      kViewersAndUp, [this](const Identity& caller, auto request) { return cancel(caller, request.id); });
  server.handle<ListJobsRequest>(kViewersAndUp,
                                 [this](const Identity& caller, auto) { return list(caller); });
  for (const auto method : {GetJobRequest::kMethod, CancelJobRequest::kMethod, ListJobsRequest::kMethod})
    server.open_to_limited(method);
  tasks_.spawn(repeat("taking over jobs", 500ms, [this] { return adopt_orphans(); }));
}

// A job only ever moves from the first key to the second.
Task<Versioned<JobRecord>> JobBoard::find(uint64_t id) {
  const auto running = co_await load<JobRecord>(parts_.kv, running_key(id));
  if (running.exists()) co_return running;
  co_return co_await load<JobRecord>(parts_.kv, ended_key(id));
}

Task<JobRecord> JobBoard::start(JobTicket ticket, JobRecord job) {
  job.id = ticket.id;
  job.fingerprint = ticket.fingerprint;
  job.node = parts_.self;
  job.step = "Starting";
  while (true) {
    if (const auto twin = co_await find(job.id); twin.exists()) {
      const JobRecord& first = twin.value;
      if (first.fingerprint != job.fingerprint || first.group != job.group || first.who.name != job.who.name)
        throw Error(ErrorCode::kExists, "that key has been used for another request");
      co_return first;
    }
    job.started = job.updated = parts_.cluster_time();
    if (job.started > ticket.issued + kTicketLasts)
      throw Error(ErrorCode::kFailed, "nothing was changed: the request was held up for too long");
    if (own_.size() >= kMostOnNode)
      throw Error(ErrorCode::kFailed, "nothing was changed: too many jobs are running. Try again later");
    KvTransaction transaction{.expect = {{running_key(job.id), {}}, {ended_key(job.id), {}}}};
    transaction.changes.push_back({running_key(job.id), encode(job)});
    std::optional<Revision> revision;
    try {
      revision = co_await parts_.kv.commit(std::move(transaction));
    } catch (const Error& error) {
      throw Error(error.code(), "{}\nIts job may have been started: `varve job list` says so.", error.what());
    }
    if (!revision) continue;
    launch({job, *revision}, 0s);
    co_return job;
  }
}

Task<JobRecord> JobBoard::get(Identity caller, GetJobRequest request) {
  if (const auto found = own_.find(request.id); found != own_.end()) {
    const std::shared_ptr<RunningJob> job = found->second;
    require_visible(caller, job->record(), request.id);
    if (request.waits && job->record().phase == JobPhase::kRunning) co_await ended_.wait_for(kLongestWait);
    if (job->is_authority()) co_return job->record();
    request.waits = false;
  }
  const auto stored = co_await find(request.id);
  require_visible(caller, stored.value, request.id);
  if (request.waits && stored.value.phase == JobPhase::kRunning) co_await sleep_for(kLongestWait);
  co_return stored.value;
}

Task<JobRecord> JobBoard::cancel(Identity caller, uint64_t id) {
  while (true) {
    auto [job, revision] = co_await find(id);
    require_visible(caller, job, id);
    require_right(caller, job.shrink ? ShrinkVolume::right() : RollBackGroup::right(), job.group);
    if (!job.cancelled_by.empty()) co_return job;
    if (job.phase != JobPhase::kRunning)
      throw Error(ErrorCode::kFailed, "the job {} has {} already", format_job_id(id), name_of(job.phase));
    if (job.is_decided) {
      throw Error(ErrorCode::kFailed,
                  "the job {0} has begun to change volumes, so it goes on: see `varve job wait {0}`",
                  format_job_id(id));
    }
    job.cancelled_by = caller.name;
    if (!co_await replace(parts_.kv, running_key(id), revision, job)) continue;
    co_await parts_.audit.record(caller, "cancel-job", for_audit(job));
    co_return job;
  }
}

Task<std::vector<JobRecord>> JobBoard::list(Identity caller) {
  std::vector<JobRecord> jobs = co_await load_all<JobRecord>(parts_.kv, "jobs/");
  std::erase_if(jobs, [&](const JobRecord& job) { return !has_right(caller, Right::kSee, job.group); });
  std::ranges::stable_sort(jobs, {}, &JobRecord::started);
  co_return jobs;
}

void JobBoard::launch(Versioned<JobRecord> stored, Duration unattended_for) {
  const uint64_t id = stored.value.id;
  own_[id] =
      std::make_shared<RunningJob>(parts_.kv, std::move(stored), parts_.cluster_time, parts_.is_revoked);
  tasks_.spawn(run(own_[id], unattended_for));
}

Task<> JobBoard::work(RunningJob& job, Duration unattended_for) {
  const JobRecord& record = job.record();
  if (record.attempt > 0 && !record.is_decided) co_await parts_.clean_up(record, record.attempt - 1);
  if (!record.cancelled_by.empty()) throw JobCancelled();
  // A decided rollback goes on without any node, and its job only waits for it.
  if (!(record.is_decided && record.rollback)) {
    const std::string_view outcome = record.is_decided ? "it may not have been done" : "nothing was changed";
    if (unattended_for > kLongestUnattended) {
      throw Error(ErrorCode::kUnavailable, "{}: no node could run the job for {}, so it is given up", outcome,
                  format_rough_duration(unattended_for));
    }
    if (record.attempt > kMostTakeovers)
      throw Error(ErrorCode::kUnavailable, "{}: the job has lost its node {} times", outcome, record.attempt);
  }
  // By each node that runs it, since the first may have died before it could.
  co_await parts_.audit.record(record.who, record.attempt == 0 ? "start-job" : "resume-job",
                               for_audit(record));
  co_await parts_.work(job);
}

Task<> JobBoard::run(std::shared_ptr<RunningJob> job, Duration unattended_for) {
  JobRecord& record = job->record();
  bool is_taken_over = false;
  try {
    JobPhase phase = JobPhase::kFailed;
    std::optional<Error> failure;
    try {
      co_await race(work(*job, unattended_for), job->keep_saving());
      phase = JobPhase::kSucceeded;
    } catch (const Error& error) {
      failure = error;
    } catch (const JobCancelled&) {
      phase = JobPhase::kCancelled;
      failure =
          Error(ErrorCode::kFailed, "nothing was changed: {} has cancelled the job", record.cancelled_by);
    } catch (const JobTakenOver&) {
      throw;
    } catch (const std::exception& fault) {
      failure = Error(ErrorCode::kFailed, "the job failed unexpectedly: {}", fault.what());
    }
    if (phase == JobPhase::kCancelled) {
      if (record.rollback) record.rollback->undo.clear();
      co_await parts_.clean_up(record, record.attempt);
    }
    co_await job->end(phase, failure);
    spdlog::info("the job {} has {}", for_audit(record), failure ? "ended: " + record.message : "succeeded");
  } catch (const JobTakenOver&) {
    is_taken_over = true;
  }
  if (const auto found = own_.find(record.id); found != own_.end() && found->second == job) own_.erase(found);
  ended_.notify();
  if (is_taken_over && !record.is_decided) co_await parts_.clean_up(record, record.attempt);
  co_await deliver(trim(), Promise<>());
}

// Only the compare-and-set decides who has a job, so a wrong guess here costs no more than its progress.
Task<> JobBoard::adopt_orphans() {
  while (running_.all().empty()) co_await running_.changed().wait();
  std::map<uint64_t, Heard> heard;
  for (const auto& [key, job] : running_.all()) {
    const auto last = heard_.find(job.id);
    const bool is_same = running_.is_following() && last != heard_.end() && last->second.saves == job.saves;
    heard[job.id] = is_same ? last->second : Heard{job.saves, now()};
  }
  heard_ = heard;
  for (const auto& [id, last] : heard) {
    if (own_.contains(id) || now() - last.at < kNodeIsSilent) continue;
    heard_.erase(id);  // If etcd is down, its node gets as long again once that is back.
    co_await take_over(id, last.saves);
  }
}

Task<> JobBoard::take_over(uint64_t id, uint64_t saves) {
  auto stored = co_await load<JobRecord>(parts_.kv, running_key(id));
  JobRecord& job = stored.value;
  if (!stored.exists() || job.saves != saves || own_.size() >= kMostOnNode) co_return;
  const NodeName last = std::exchange(job.node, parts_.self);
  ++job.attempt;
  ++job.saves;
  const std::optional<Revision> revision = co_await replace(parts_.kv, running_key(id), stored.revision, job);
  if (!revision) co_return;
  spdlog::info("taking over the job {} from {}", for_audit(job), last);
  launch({job, *revision}, parts_.cluster_time() - job.updated);
}

Task<> JobBoard::trim() {
  if (now() < next_trim_) co_return;
  next_trim_ = now() + kTrimEvery;
  std::vector<JobRecord> ended = co_await load_all<JobRecord>(parts_.kv, std::string(kEndedJobs));
  std::ranges::stable_sort(ended, std::greater(), &JobRecord::updated);
  while (ended.size() > kMostEnded) {
    KvTransaction removal;
    for (; ended.size() > kMostEnded && removal.changes.size() < kErasedAtOnce; ended.pop_back())
      removal.changes.push_back({ended_key(ended.back().id)});
    co_await parts_.kv.commit(std::move(removal));
  }
}

}  // namespace varve::control
