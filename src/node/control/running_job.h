// A job on the node that runs it. Each save of its record is a compare-and-set, which is how it learns that
// it has been cancelled, or that another node has taken it over.
#pragma once

#include "clients/etcd/table.h"
#include "node/control/job_record.h"

namespace varve::control {

constexpr std::string_view kRunningJobs = "jobs/running/";
constexpr std::string_view kEndedJobs = "jobs/ended/";

std::string running_key(uint64_t id);
std::string ended_key(uint64_t id);

// These are no Errors, so that they pass through the work without its own handling of a refusal.
struct JobCancelled : std::exception {};
struct JobTakenOver : std::exception {};

class RunningJob {
 public:
  using IsRevoked = std::function<bool(const Identity&)>;

  RunningJob(Kv& kv, Versioned<JobRecord> stored, std::function<Timestamp()> cluster_time,
             IsRevoked is_revoked)
      : kv_(kv),
        record_(std::move(stored.value)),
        revision_(stored.revision),
        time_(std::move(cluster_time)),
        is_revoked_(std::move(is_revoked)) {}

  // For its work.
  JobRecord& record() { return record_; }
  void show(std::string step, uint64_t done = 0, uint64_t total = 0);
  void note(std::string text);  // Once.

  // Call it just before the first change. Once it returns, the record is in etcd as it is now, and so any
  // node that takes over knows that the change may have been made.
  Task<> decide();

  // For the board. The first never returns.
  Task<> keep_saving();
  Task<> end(JobPhase phase, std::optional<Error> error);

  // Whether its record may be shown in place of etcd's. One that cannot be saved may yet be run anew.
  bool is_authority() const;

 private:
  void cancel_if_revoked();
  Task<bool> save(std::optional<JobPhase> ending = std::nullopt);
  Task<> catch_up();

  Kv& kv_;
  JobRecord record_;
  Revision revision_;
  std::function<Timestamp()> time_;
  IsRevoked is_revoked_;
  Instant saved_at_ = now();
  bool is_decision_saved_ = record_.is_decided;
  std::optional<Error> failure_;
  Semaphore saving_{1};
};

}  // namespace varve::control
