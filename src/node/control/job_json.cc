#include "node/control/job_json.h"

#include <charconv>

#include "base/util/units.h"

namespace varve::control {

using nlohmann::json;

std::string format_job_id(uint64_t id) { return fmt::format("{:016x}", id); }

uint64_t parse_job_id(std::string_view text) {
  uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  if (format_job_id(id) != text)
    throw Error(ErrorCode::kUsage, "{:?} is not the id of a job, which has 16 hex digits", text);
  return id;
}

std::string_view name_of(JobPhase phase) {
  constexpr std::array<std::string_view, 4> kNames = {"running", "succeeded", "failed", "cancelled"};
  return kNames.at(static_cast<size_t>(phase));
}

std::string summarise(const JobRecord& job) {
  if (job.shrink)
    return fmt::format("volume resize {}/{} {}", job.group, job.shrink->volume,
                       format_size(job.shrink->size));
  const RollbackJob& rollback = job.rollback.value();
  return fmt::format("rollback {}@{}{}{}", job.group, format_time(rollback.basis.time),
                     rollback.accepts_unproven ? " --unproven" : "",
                     rollback.skips_undo_check ? " --no-undo-check" : "");
}

json describe_result(const JobRecord& job) {
  if (job.shrink) return {{"volume", job.group + "/" + job.shrink->volume}, {"size", job.shrink->size}};
  const RollbackJob& rollback = job.rollback.value();
  return {{"group", job.group},
          {"time", format_time(rollback.basis.time)},
          {"position", rollback.position.value},
          {"volumes", rollback.volumes},
          {"added_since", rollback.added},
          {"retired_since", rollback.retired},
          {"changed_bytes", rollback.changed_bytes},
          {"undo", rollback.undo},
          {"unproven", rollback.basis.is_unproven},
          {"earlier", rollback.basis.is_earlier},
          {"warnings", rollback.basis.warnings}};
}

json describe(const JobRecord& job) {
  const bool is_running = job.phase == JobPhase::kRunning;
  const bool has_succeeded = job.phase == JobPhase::kSucceeded;
  const bool has_undo = job.rollback && !job.rollback->undo.empty();
  return {{"id", format_job_id(job.id)},
          {"operation", job.shrink ? "shrink" : "rollback"},
          {"group", job.group},
          {"summary", summarise(job)},
          {"user", job.who.name},
          {"node", job.node},
          {"state", name_of(job.phase)},
          {"started", format_time(job.started)},
          {"ended", is_running ? json() : json(format_time(job.updated))},
          {"cancellable", is_running && !job.is_decided},
          {"progress", {{"step", job.step}, {"done_bytes", job.done}, {"total_bytes", job.total}}},
          {"notes", job.notes},
          {"undo", has_undo ? json(job.rollback->undo) : json()},
          {"result", has_succeeded ? describe_result(job) : json()},
          {"error", is_running || has_succeeded ? json() : json(job.message)},
          {"exit_code", is_running ? json() : json(has_succeeded ? 0 : exit_code_of(job.error))}};
}

}  // namespace varve::control
