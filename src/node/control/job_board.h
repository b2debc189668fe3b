// Starts jobs, answers for them, and takes over those whose node has fallen silent.
#pragma once

#include "node/access/audit_log.h"
#include "node/control/operations.h"
#include "node/control/running_job.h"

namespace varve::control {

class JobBoard {
 public:
  struct Parts {
    NodeName self;
    Kv& kv;
    AuditLog& audit;
    std::function<Timestamp()> cluster_time;
    RunningJob::IsRevoked is_revoked;

    // From the start, or from where the record says that another node got to.
    std::function<Task<>(RunningJob&)> work;

    // Gives back what that attempt may hold, which was cut off before it decided.
    std::function<Task<>(const JobRecord&, uint32_t attempt)> clean_up;
  };

  JobBoard(Parts parts, RpcServer& server);

  // Returns the job that has the ticket's id, which is this one unless the request is a repeat.
  Task<JobRecord> start(JobTicket ticket, JobRecord job);

 private:
  struct Heard {
    uint64_t saves = 0;
    Instant at;
  };

  Task<Versioned<JobRecord>> find(uint64_t id);
  Task<JobRecord> get(Identity caller, GetJobRequest request);
  Task<JobRecord> cancel(Identity caller, uint64_t id);
  Task<std::vector<JobRecord>> list(Identity caller);

  void launch(Versioned<JobRecord> stored, Duration unattended_for);
  Task<> run(std::shared_ptr<RunningJob> job, Duration unattended_for);
  Task<> work(RunningJob& job, Duration unattended_for);
  Task<> adopt_orphans();
  Task<> take_over(uint64_t id, uint64_t saves);
  Task<> trim();

  Parts parts_;
  Mirror<JobRecord> running_{parts_.kv, std::string(kRunningJobs)};
  std::map<uint64_t, Heard> heard_;
  std::map<uint64_t, std::shared_ptr<RunningJob>> own_;
  Signal ended_;
  Instant next_trim_;
  Scope tasks_;
};

}  // namespace varve::control
