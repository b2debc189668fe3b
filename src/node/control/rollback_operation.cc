#include "node/control/rollback_operation.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "history/earlier_point.h"
#include "history/rollback.h"
#include "node/control/context.h"
#include "node/control/job_board.h"
#include "protocol/report_messages.h"
#include "protocol/ship_messages.h"

namespace varve::control {
namespace {

// The undo bookmark needs it. Without this, the wait for shipping would fail after a minute, and blame the
// store.
Task<> require_etcd(ClusterClient& cluster, std::string group) {
  try {
    co_await cluster.call_leader(group, ListBookmarksRequest{}, kStepPatience);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
    throw Error(error.code(), "nothing was changed: a rollback needs etcd and the leader of {}: {}", group,
                error.what());
  }
}

Task<std::unique_ptr<Moment>> open_moment(Source& source, Point point) {
  const Timestamp time = co_await resolve_point(source, point);
  co_await source.hold(time);
  co_return co_await Moment::open(source, {time});
}

// Each attempt has its own, so that one which has been fenced cannot release its successor's promises.
uint64_t token_of(const JobRecord& job, uint32_t attempt) {
  return checksum(encode(std::pair(job.started, attempt)), job.id) | 1;
}

Task<LogStatus> require_same_group(Context& context, std::string group, GroupId id) {
  LogStatus log = co_await context.node.own.call_leader(group, LogStatusRequest{}, kStepPatience);
  if (log.group.id != id) throw Error(ErrorCode::kNotFound, "{} has been deleted and made again", group);
  co_return log;
}

OrderProgress show_rolling(RunningJob& job) {
  return [&job](const OrderStatus& status) {
    job.show("Rolling back " + job.record().group, status.progress, status.total);
  };
}

Task<> roll_back_to(Context& context, RunningJob& job, Moment& moment) {
  const std::string group = job.record().group;
  RollbackJob& rollback = *job.record().rollback;
  const RollbackScope scope = co_await scope_of_rollback(moment);
  if (checksum(encode(scope)) != rollback.basis.scope)
    throw Error(ErrorCode::kFailed,
                "nothing was changed: the volumes of {} have changed since it was planned", group);
  rollback.position = moment.position();
  rollback.volumes = scope.volumes;
  rollback.added = scope.added;
  rollback.retired = scope.retired;

  Semaphore::Permit turn;
  if (!rollback.skips_undo_check) {
    job.show("Waiting for this node's other jobs");
    turn = co_await context.node.long_reads.acquire();
  }
  job.show("Preparing");
  UndoCheck check(moment, scope.volumes);
  check.on_progress = [&](uint64_t read, uint64_t found) {
    job.show("Checking that it can be undone", read, found);
  };
  std::string undo;
  const RollbackWatchers watchers{
      .on_comparing =
          [&](const OrderStatus& status) {
            job.note(fmt::format(
                "another program may have written a primary of {}, so it is first compared with its history",
                group));
            job.show("Comparing", status.progress, status.total);
          },
      .on_marked = [&](const Bookmark& before) { undo = before.name; },
      .on_progress = show_rolling(job)};
  const auto decide = [&](const BeginRollbackRequest& begin) -> Task<> {
    rollback.undo = undo;
    rollback.decision = begin.rollback;
    rollback.deadline = begin.deadline;
    co_await job.decide();
    turn = {};
    job.note(fmt::format("to undo this: varve rollback {}@{}", group, undo));
    job.show("Rolling back " + group);
  };
  // A node that was paused may be refused for a rollback that its successor has carried out.
  const auto withdraw = [&]() -> Task<> {
    if (job.record().is_decided) co_await job.decide();
    rollback.undo.clear();
  };
  const RollbackTerms terms{token_of(job.record(), job.record().attempt), rollback.basis.follows, decide,
                            withdraw};
  const RolledBack rolled = co_await roll_group_back(
      context.cluster, moment, scope, rollback.skips_undo_check ? nullptr : &check, watchers, terms);
  rollback.changed_bytes = rolled.bytes;
}

// The log takes a decision once, and only by its deadline, whichever node sends it.
Task<> finish_decided(Context& context, RunningJob& job, const GroupState& live) {
  const JobRecord& record = job.record();
  RollbackJob& rollback = *job.record().rollback;
  job.note(fmt::format("to undo this: varve rollback {}@{}", record.group, rollback.undo));
  const uint64_t last = live.last_rollback;
  if (last != rollback.decision.token && last != rollback.basis.follows) {
    throw Error(ErrorCode::kFailed, "another rollback of {0} has taken its place: see `varve group show {0}`",
                record.group);
  }
  const BeginRollbackRequest begin{
      .rollback = rollback.decision, .deadline = rollback.deadline, .follows = rollback.basis.follows};
  const RollbackOptions options{.on_progress = show_rolling(job)};
  rollback.changed_bytes =
      co_await begin_rollback(context.cluster, record.group, rollback.volumes, begin, options);
}

Task<> try_to_finish(Context& context, RunningJob& job) {
  const JobRecord& record = job.record();
  const RollbackJob& rollback = *record.rollback;
  const LogStatus log = co_await require_same_group(context, record.group, rollback.basis.group);
  if (record.is_decided) co_return co_await finish_decided(context, job, log.state);
  if (log.state.last_rollback != rollback.basis.follows) {
    throw Error(ErrorCode::kFailed,
                "nothing was changed: another rollback of {} has begun since it was planned", record.group);
  }
  const Reading how{.accepts_unproven = rollback.accepts_unproven, .is_patient = true};
  co_await with_history(context, record.group, how, [&](Source& source) -> Task<> {
    const std::unique_ptr<Moment> moment = co_await open_moment(source, Resolved{rollback.basis.time});
    co_await roll_back_to(context, job, *moment);
  });
}

Task<> give_back(Context& context, const JobRecord& job, uint64_t token) {
  const LogStatus log = co_await require_same_group(context, job.group, job.rollback->basis.group);
  std::vector<std::string> volumes;
  for (const auto& [id, volume] : log.state.volumes) {
    if (volume.attached) volumes.push_back(volume.name);
  }
  co_await release_promises(context.cluster, job.group, volumes, token);
  ClusterClient& own = context.node.own;
  for (const Bookmark& made : co_await own.call_leader(job.group, ListBookmarksRequest{}, kStepPatience)) {
    if (made.token != token || !made.pinned) continue;
    co_await own.call_leader(job.group, PinBookmarkRequest{.name = made.name, .pinned = false},
                             kStepPatience);
  }
}

}  // namespace

Task<Plan<RollBackGroup>> plan(Context& context, RollBackGroup op) {
  const Point point = parse_point(op.at);
  if (op.accepts_unproven && op.or_earlier) throw Error(ErrorCode::kUsage, "or_earlier excludes unproven");
  if (op.accepts_unproven) require_fixed_for_unproven(point);
  co_await require_etcd(context.node.own, op.group);
  Plan<RollBackGroup> plan;
  co_await with_history(context, op.group, {op.accepts_unproven}, [&](Source& source) -> Task<> {
    std::unique_ptr<Moment> moment;
    const auto open = [&](Point one) -> Task<> { moment = co_await open_moment(source, one); };
    const auto earlier = co_await open_or_earlier(source, point, {.is_allowed = op.or_earlier}, open);
    const Timestamp time = moment->mark().time;
    const Caveats caveats = caveats_of(source, point, time, earlier);
    context.warnings = caveats.warnings;
    if (caveats.is_held_back && !op.or_earlier) {
      throw Error(ErrorCode::kInGap,
                  "{2}\nnothing was changed: {0}@latest is not the present. To go back to the last proven "
                  "moment, add `--or-earlier`, or name it: varve rollback {0}@{1}",
                  op.group, format_time(time), fmt::join(caveats.warnings, "\n"));
    }
    if (caveats.is_held_back) {
      plan.losses.push_back(
          fmt::format("This takes {} back to {}, the last exact point before the one that was asked for.",
                      op.group, format_time(time)));
    }
    const LogStatus log = co_await source.status();
    const RollbackScope scope = co_await scope_of_rollback(*moment);
    if (!scope.retired.empty()) {
      plan.losses.push_back(
          fmt::format("Only part of that point will go back. {} left the group since, and only `varve "
                      "restore` brings that back.",
                      fmt::join(scope.retired, ", ")));
    }
    for (const std::string& name : scope.added)
      context.warnings.push_back(fmt::format("{} was added after that point, and stays as it is", name));
    plan.basis = {log.group.id,
                  time,
                  log.state.last_rollback,
                  checksum(encode(scope)),
                  caveats.is_unproven,
                  caveats.is_held_back,
                  caveats.warnings};
  });
  co_return plan;
}

Task<JobRecord> act(Context& context, RollBackGroup op, RollbackBasis basis) {
  JobRecord job{.who = context.who, .group = op.group};
  job.rollback = RollbackJob{std::move(basis), op.accepts_unproven, op.skips_undo_check};
  return context.node.jobs.start(op.ticket, std::move(job));
}

Task<Done> act(Context& context, HoldMoment op, Timestamp time) {
  co_await with_history(context, op.group, {.leaves_pin = true}, [&](Source& source) -> Task<> {
    co_await source.catalogue();
    co_await source.hold(time);
  });
  co_return Done{};
}

// The splitters finish a decided rollback whenever they can, so their silence is no failure.
Task<> run_rollback(Context& context, RunningJob& job) {
  JobRecord& record = job.record();
  for (;; co_await sleep_for(1s)) {
    try {
      co_await try_to_finish(context, job);
      co_return record.message.clear();
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable || !record.is_decided) throw;
      record.message = error.what();
      job.show("Waiting for a splitter or the leader of " + record.group, record.done, record.total);
    }
  }
}

// If it fails, the promises lapse within a minute, and the bookmark stays pinned.
Task<> clean_up_rollback(Context& context, JobRecord job, uint32_t attempt) {
  try {
    co_await give_back(context, job, token_of(job, attempt));
  } catch (const Error& error) {
    spdlog::warn("a rollback of {} that never began may have left a pinned bookmark: {}", job.group,
                 error.what());
  }
}

}  // namespace varve::control
