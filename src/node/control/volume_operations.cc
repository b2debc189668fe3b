#include "node/control/volume_operations.h"

#include "base/util/names.h"
#include "base/util/units.h"
#include "history/lasting.h"
#include "history/pack_order.h"
#include "history/point.h"
#include "node/access/rights.h"
#include "node/control/context.h"
#include "node/control/job_board.h"
#include "protocol/orders.h"
#include "protocol/ship_messages.h"

namespace varve::control {
namespace {

constexpr Duration kReportPatience = 2s;
constexpr Duration kLongestHandover = 30s;
constexpr Duration kShippingPatience = 2min;
constexpr const char* kDangerOfShrinking = "no point may have what would be cut off";

struct Found {
  GroupId group;
  VolumeId id;
  VolumeState state;
};

Task<Found> find_volume(ClusterClient& cluster, std::string group, std::string volume) {
  const LogStatus log = co_await cluster.call_leader(group, LogStatusRequest{}, kStepPatience);
  const std::optional<VolumeId> id = log.state.find_volume(volume);
  if (!id) throw Error(ErrorCode::kNotFound, "{} has no volume {}", group, volume);
  co_return Found{log.group.id, *id, log.state.volumes.at(*id)};
}

Task<Found> find_attached(Context& context, std::string group, std::string volume) {
  Found found = co_await find_volume(context.node.own, group, volume);
  if (!found.state.attached)
    throw Error(ErrorCode::kUnavailable, "start the splitter of {}/{} on {} first", group, volume,
                found.state.host);
  co_return found;
}

// Damage in the store may have gone unnoticed, and the primary then has the only copy of what is cut off.
Task<> read_back(Context& context, RunningJob& job) {
  const std::string group = job.record().group;
  const ShrinkJob& shrink = *job.record().shrink;
  const auto read = [&](Source& source) -> Task<> {
    const Timestamp time = co_await resolve_point(source, Latest{});
    co_await source.hold(time);
    const std::unique_ptr<Moment> moment = co_await Moment::open(source, {time});
    if (!moment->volumes().contains(shrink.basis.volume))
      throw Error(ErrorCode::kNotFound, "{}@latest has no volume {}", group, shrink.volume);
    const auto count = [&](std::vector<Filled> parts) -> Task<> {
      for (const Filled& part : parts) job.record().done += part.content.size();
      co_return;
    };
    const SpotRange cut = range_of(shrink.basis.volume, shrink.size, shrink.basis.size);
    co_await moment->scan_all(cut, [&](Extents extents) -> Task<> {
      std::erase_if(extents, [](const Extent& extent) { return extent.is_zeros(); });
      for (const Extent& extent : extents) job.record().total += extent.length;
      std::ranges::sort(extents, {}, &Extent::piece);
      co_await fetch_sorted(*moment, std::move(extents), Fetching::kLeastBytes, count);
    });
  };
  job.show("Waiting for this node's other jobs");
  const auto turn = co_await context.node.long_reads.acquire();
  job.show("Reading back what is cut off");
  try {
    const WaitShippedRequest shipping{.patience = kShippingPatience};
    co_await context.node.own.call_leader(group, shipping, kShippingPatience + kStepPatience);
    co_await with_history(context, group, {.is_patient = true}, read);
  } catch (const Error& error) {
    throw Error(error.code(),
                "nothing was changed: what would be cut off cannot be read back from the store: {}\n{}",
                error.what(),
                error.code() == ErrorCode::kDamaged
                    ? fmt::format("`varve verify {} --repair` stores that again.", group)
                    : fmt::format("Try again after `varve wait {} --shipped`.", group));
  }
}

// The primary may have the only copy of what another program has written.
Task<> await_comparison(Context& context, RunningJob& job, uint64_t token) {
  const std::string group = job.record().group;
  const std::string volume = job.record().shrink->volume;
  const auto show = [&](const OrderStatus& status) {
    if (status.total == 0) return;
    job.note(fmt::format("another program may have written {}/{}, so it is first compared with its history",
                         group, volume));
    job.show("Comparing", status.progress, status.total);
  };
  co_await give_order(context.cluster, group, volume, {.kind = OrderKind::kSettle, .token = token},
                      kOrderPatience, show);
}

// Returns false if it has the new size already.
Task<bool> needs_shrinking(Context& context, const JobRecord& job) {
  const ShrinkJob& shrink = *job.shrink;
  const Found found = co_await find_attached(context, job.group, shrink.volume);
  const bool is_same = found.group == shrink.basis.group && found.id == shrink.basis.volume;
  if (is_same && found.state.size == shrink.size) co_return false;
  if (is_same && found.state.size == shrink.basis.size) co_return true;
  throw Error(ErrorCode::kFailed,
              "nothing was changed: {}/{} has been resized or replaced since this was planned", job.group,
              shrink.volume);
}

struct Presence {
  VolumeState volume;
  bool is_running = false;
};

// A splitter that runs is heard in the log each second, even while it waits for orders from a leader that has
// hung. Silence counts only under one leader, and a handover is waited out.
Task<Presence> find_splitter(ClusterClient& cluster, const ReassignVolume& op) {
  const Instant deadline = now() + kLongestHandover;
  for (;; co_await sleep_for(100ms)) {
    const Epoch epoch = (co_await cluster.locate(op.group, kStepPatience)).epoch;
    const VolumeState before = co_await describe_volume(cluster, op.group, op.volume);
    if (before.is_replaced && now() < deadline) continue;
    if (!before.attached) co_return Presence{before};
    if (co_await ask_splitter(cluster, op.group, before)) co_return Presence{before, true};
    const VolumeState after = co_await describe_volume(cluster, op.group, op.volume);
    if (!after.attached || after.session != before.session) continue;
    if (after.last_write != before.last_write) co_return Presence{after, true};
    if ((co_await cluster.locate(op.group, kStepPatience)).epoch == epoch) co_return Presence{after};
  }
}

// Returns whether it has. If not, nobody knows what it has written since its last vouch.
Task<bool> have_it_vouch(ClusterClient& cluster, const ReassignVolume& op) {
  try {
    co_await give_order(cluster, op.group, op.volume, {.kind = OrderKind::kVouch}, kStepPatience);
    co_return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable && error.code() != ErrorCode::kFailed) throw;
  }
  co_return false;
}

std::string warning_of_withholding(const ReassignVolume& op, const VolumeState& volume) {
  return fmt::format(
      "the splitter on {0} has not vouched for {1}/{2} since {3}. The group's moments from then until now "
      "stay "
      "refused unless a command has --unproven, and listed among the gaps until `varve give-up {0}`",
      volume.awaited_host(), op.group, op.volume, format_time(volume.settled_until(Timestamp::max())));
}

// A mistyped name would stop the volume, with no host to take it over. So would a host of other groups, and
// the caller may not learn that there is one.
Task<> require_enrolled(ClusterClient& cluster, std::string host, std::string group) {
  for (const Credential& credential : co_await cluster.call_any(ListCredentialsRequest{}, kStepPatience)) {
    if (credential.kind == CredentialKind::kCertificate && credential.holder.role == Role::kHost &&
        credential.holder.name == host && !credential.revoked &&
        has_right(credential.holder, Right::kProtect, group))
      co_return;
  }
  throw Error(
      ErrorCode::kNotFound,
      "nothing was changed: no host {0} is enrolled for {1}. `varve credentials list` shows the hosts, and "
      "`varve invite {0} --groups {1}` adds one",
      host, group);
}

}  // namespace

Task<VolumeState> describe_volume(ClusterClient& cluster, std::string group, std::string volume) {
  co_return (co_await find_volume(cluster, std::move(group), std::move(volume))).state;
}

Task<std::optional<OrderStatus>> ask_splitter(ClusterClient& cluster, std::string group, VolumeState volume) {
  try {
    if (volume.attached) co_return co_await give_order(cluster, group, volume.name, {}, kReportPatience);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
  }
  co_return std::nullopt;
}

Task<Done> act(Context& context, GrowVolume op, Done) {
  if (op.size < (co_await find_attached(context, op.group, op.volume)).state.size)
    throw Error(ErrorCode::kFailed, "nothing was changed: {}/{} is larger than that by now", op.group,
                op.volume);
  // No kSettle has this token, so the order cuts nothing off if it comes late.
  const Order order{.kind = OrderKind::kResize, .size = op.size, .token = runtime().random() | 1};
  co_await give_order(context.cluster, op.group, op.volume, order);
  co_return Done{};
}

Task<Plan<ShrinkVolume>> plan(Context& context, ShrinkVolume op) {
  const Found found = co_await find_attached(context, op.group, op.volume);
  if (op.size >= found.state.size)
    throw Error(ErrorCode::kFailed, "nothing was changed: {}/{} is no larger than that by now", op.group,
                op.volume);
  co_await require_lasting_present(context.node.own, op.group, kDangerOfShrinking);
  Plan<ShrinkVolume> plan{.basis = {found.group, found.id, found.state.size}};
  plan.losses.push_back(fmt::format("The last {} of {}/{} will be cut off. Earlier points keep them.",
                                    format_size(found.state.size - op.size), op.group, op.volume));
  co_return plan;
}

Task<JobRecord> act(Context& context, ShrinkVolume op, ShrinkBasis basis) {
  check_name("volume", op.volume);
  if (op.size >= basis.size) throw Error(ErrorCode::kUsage, "that size is no smaller");
  JobRecord job{.who = context.who, .group = op.group};
  job.shrink = ShrinkJob{basis, op.volume, op.size};
  return context.node.jobs.start(op.ticket, std::move(job));
}

Task<> run_shrink(Context& context, RunningJob& job) {
  const JobRecord& record = job.record();
  if (!co_await needs_shrinking(context, record)) co_return;
  // The first comparison voids the order of an earlier attempt, whose node may only be paused.
  const Order order{.kind = OrderKind::kResize, .size = record.shrink->size, .token = runtime().random() | 1};
  co_await await_comparison(context, job, order.token);
  co_await read_back(context, job);
  while (true) {
    co_await await_comparison(context, job, order.token);
    co_await require_lasting_present(context.node.own, record.group,
                                     kDangerOfShrinking);  // Those may take long.
    if (!co_await needs_shrinking(context, record)) co_return;
    co_await job.decide();
    job.show("Shrinking");
    try {
      co_await give_order(context.cluster, record.group, record.shrink->volume, order);
      co_return;
    } catch (const Error& error) {  // A splitter that has restarted has forgotten the token.
      if (error.code() != ErrorCode::kFenced) throw;
    }
  }
}

Task<Plan<ReassignVolume>> plan(Context& context, ReassignVolume op) {
  if (op.host) check_name("host", *op.host);
  const auto [volume, is_running] = co_await find_splitter(context.cluster, op);
  const std::string name = op.group + "/" + op.volume;
  const bool leaves = op.host != volume.host;
  if (op.host && leaves && is_running) co_await require_enrolled(context.node.own, *op.host, op.group);
  if (leaves && volume.is_awaited() && !is_running)
    context.warnings.push_back(warning_of_withholding(op, volume));
  if (!op.host && volume.is_filling)
    context.warnings.push_back(
        fmt::format("the disk of {} is only half filled, and lacks part of the volume", name));
  Plan<ReassignVolume> plan{.basis = {volume.session, volume.last_write, is_running}};
  if (!op.host && is_running) {
    plan.losses.push_back(
        fmt::format("The splitter on {} will go on serving {} without protection: no later write is saved.",
                    volume.host, name));
  } else if (volume.attached && leaves) {
    plan.losses.push_back(
        fmt::format("The splitter on {} has not stopped{}. Once it hears of this it stops serving {}, and "
                    "its clients get "
                    "I/O errors.",
                    volume.host, is_running ? "" : ", and does not answer", name));
  }
  co_return plan;
}

Task<Done> act(Context& context, ReassignVolume op, ReassignVolume::Basis basis) {
  if (op.host) check_name("host", *op.host);
  try {
    const VolumeState volume = co_await describe_volume(context.node.own, op.group, op.volume);
    const bool may_vouch = op.host != volume.host && basis.is_running && volume.session == basis.session;
    if (may_vouch && volume.is_awaited() && !co_await have_it_vouch(context.cluster, op))
      context.warnings.push_back(warning_of_withholding(op, volume));
    const ReassignVolumeRequest request{
        .volume = op.volume,
        .host = op.host,
        .keeps_serving = !op.host && basis.is_running ? basis.session : Session{},
        .session = basis.session,
        .last_write = basis.is_running ? std::nullopt : std::optional(basis.last_write)};
    co_await context.cluster.call_leader(op.group, request, kStepPatience);
  } catch (const Error& error) {
    // A request that was sent twice finds the volume retired already.
    if (op.host || error.code() != ErrorCode::kNotFound) throw;
  }
  co_return Done{};
}

Task<Plan<DismissAlert>> plan(Context& context, DismissAlert op) {
  const LogStatus log = co_await context.node.own.call_leader(op.group, LogStatusRequest{}, kStepPatience);
  const auto alerts = log.state.live_alerts();
  if (!alerts.contains(op.volume))
    throw Error(ErrorCode::kNotFound, "{}/{} is not suspected of being encrypted", op.group, op.volume);
  const EncryptionAlert& alert = alerts.at(op.volume);
  Plan<DismissAlert> plan{.basis = {alert.raised, alert.last_clean}};
  plan.losses.push_back(
      fmt::format("The last clean moment of {}/{}, {}, will no longer be pinned, and may expire.", op.group,
                  op.volume, format_time(alert.last_clean)));
  co_return plan;
}

Task<Done> act(Context& context, DismissAlert op, DismissAlert::Basis basis) {
  const DismissAlertRequest request{.volume = op.volume, .raised = basis.raised};
  co_await context.cluster.call_leader(op.group, request, kStepPatience);
  co_return Done{};
}

}  // namespace varve::control
