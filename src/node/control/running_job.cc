#include "node/control/running_job.h"

#include "node/control/job_json.h"

namespace varve::control {
namespace {

constexpr Duration kSaveEvery = 1s;
constexpr Duration kSavedLately = 5s;

// A running job's message is what it waits for, so a failure comes only together with its phase.
void write_end(JobRecord& record, JobPhase phase, const std::optional<Error>& failure) {
  record.phase = phase;
  if (!failure) return;
  record.error = failure->code();
  record.message = failure->what();
}

}  // namespace

std::string running_key(uint64_t id) { return std::string(kRunningJobs) + format_job_id(id); }
std::string ended_key(uint64_t id) { return std::string(kEndedJobs) + format_job_id(id); }

void RunningJob::show(std::string step, uint64_t done, uint64_t total) {
  record_.step = std::move(step);
  record_.done = done;
  record_.total = total;
}

void RunningJob::note(std::string text) {
  if (std::ranges::count(record_.notes, text) == 0) record_.notes.push_back(std::move(text));
}

// The job's connections are the node's, so a revocation does not close them.
void RunningJob::cancel_if_revoked() {
  if (record_.is_decided || !is_revoked_(record_.who)) return;
  record_.cancelled_by = "the revocation of " + record_.who.name;
  throw JobCancelled();
}

Task<> RunningJob::decide() {
  cancel_if_revoked();
  record_.is_decided = true;
  while (!co_await save()) co_await sleep_for(kSaveEvery);
}

Task<> RunningJob::keep_saving() {
  while (true) {
    co_await sleep_for(kSaveEvery);
    cancel_if_revoked();
    co_await save();
  }
}

// A success holds whoever runs the job next, so it shows at once. A failure shows only once it is saved.
Task<> RunningJob::end(JobPhase phase, std::optional<Error> error) {
  failure_ = std::move(error);
  if (!failure_) {
    record_.phase = phase;
    record_.updated = time_();
  }
  while (!co_await save(phase)) co_await sleep_for(kSaveEvery);
  write_end(record_, phase, failure_);
}

bool RunningJob::is_authority() const {
  return now() - saved_at_ < kSavedLately || (is_decision_saved_ && !failure_);
}

// Returns false if etcd does not answer.
Task<bool> RunningJob::save(std::optional<JobPhase> ending) {
  const auto turn = co_await saving_.acquire();
  try {
    while (true) {
      if (!ending && !record_.cancelled_by.empty()) {
        record_.is_decided = false;
        throw JobCancelled();
      }
      ++record_.saves;
      record_.updated = time_();
      JobRecord saved = record_;
      saved.phase = JobPhase::kRunning;
      if (ending) write_end(saved, *ending, failure_);
      KvTransaction transaction{.expect = {{running_key(saved.id), revision_}}};
      transaction.changes.push_back({ending ? ended_key(saved.id) : running_key(saved.id), encode(saved)});
      if (ending) transaction.changes.push_back({running_key(saved.id)});
      if (const std::optional<Revision> revision = co_await kv_.commit(std::move(transaction))) {
        revision_ = *revision;
        saved_at_ = now();
        is_decision_saved_ = saved.is_decided;
        co_return true;
      }
      co_await catch_up();
    }
  } catch (const Error&) {
    co_return false;
  }
}

// The record has changed: by a save of ours that seemed to fail, by a cancellation, or by another node.
Task<> RunningJob::catch_up() {
  const auto stored = co_await load<JobRecord>(kv_, running_key(record_.id));
  if (!stored.exists() || stored.value.attempt != record_.attempt) throw JobTakenOver();
  revision_ = stored.revision;
  record_.cancelled_by = stored.value.cancelled_by;
}

}  // namespace varve::control
