#include "base/util/units.h"
#include "cli/operating.h"
#include "node/control/job_json.h"

namespace varve::cli::job_cc {
namespace {

using control::JobRecord;

Table heading() { return {{"JOB", "STARTED", "WHO", "STATE", "WHAT"}}; }

std::vector<std::string> row_of(const JobRecord& job) {
  return {control::format_job_id(job.id), format_time(job.started).substr(0, 19) + "Z", job.who.name,
          std::string(control::name_of(job.phase)), control::summarise(job)};
}

void print(Invocation& invocation, const JobRecord& job) {
  Table rows = heading();
  rows.push_back(row_of(job));
  std::string text = format_table(rows);
  for (const std::string& note : job.notes) text += "\n" + note;
  if (job.phase == control::JobPhase::kRunning) {
    text += fmt::format("\nOn {}. {}", job.node, job.step);
    if (job.total > 0) text += fmt::format(": {} of {}", format_size(job.done), format_size(job.total));
  } else if (job.phase != control::JobPhase::kSucceeded) {
    text += "\n" + job.message;
  }
  invocation.print(control::describe(job), text);
}

Task<> list(Invocation& invocation) {
  Json result = Json::array();
  Table rows = heading();
  for (const JobRecord& job : co_await invocation.cluster().call_any(control::ListJobsRequest{}, kPatience)) {
    result.push_back(control::describe(job));
    rows.push_back(row_of(job));
  }
  invocation.print(result, result.empty() ? "There are no jobs." : format_table(rows));
}

Task<> show(Invocation& invocation, const std::string& id) {
  const control::GetJobRequest request{control::parse_job_id(id)};
  print(invocation, co_await invocation.cluster().call_any(request, kPatience));
}

Task<> wait(Invocation& invocation, const std::string& id) {
  print(invocation, co_await follow_job(invocation, control::parse_job_id(id), true));
}

Task<> cancel(Invocation& invocation, const std::string& id) {
  const control::CancelJobRequest request{control::parse_job_id(id)};
  JobRecord job = co_await invocation.cluster().call_any(request, kPatience);
  while (job.phase == control::JobPhase::kRunning)
    job = co_await invocation.cluster().call_any(control::GetJobRequest{job.id, true}, kPatience);
  print(invocation, job);
}

const Registration kJob([](CLI::App& varve) {
  CLI::App& family =
      add_family(varve, "job", "Follow and cancel rollbacks and shrinks, which run on the nodes");
  add_runner(family, "list", "List the running jobs, and the last that have ended", list);
  const auto add = [&](const char* name, const char* summary,
                       Task<> (*run)(Invocation&, const std::string&)) {
    auto [command, id] = add_command(family, name, summary, run);
    command.add_option("JOB", id, "Its id, from `varve job list`")->required();
  };
  add("show", "Show a job's state and progress", show);
  add("wait", "Wait until a job has ended, and exit with its code", wait);
  add("cancel", "Cancel a job that has changed nothing yet", cancel);
});

}  // namespace
}  // namespace varve::cli::job_cc
