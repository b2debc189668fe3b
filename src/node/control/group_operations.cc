#include "node/control/group_operations.h"

#include "base/util/units.h"
#include "node/admin/admin_service.h"
#include "node/admin/groups_file.h"
#include "node/admin/report_json.h"
#include "node/collect/burial.h"
#include "node/control/context.h"
#include "stored/timeline/calendar.h"

namespace varve::control {
namespace {

Task<GroupReport> survey_group(Context& context, std::string group, bool with_history) {
  const ClusterReport report = co_await survey(
      context.node.own, {.group = group, .with_history = with_history, .patience = kStepPatience});
  co_return report.groups.at(0);
}

std::string describe_loss(const GroupReport& report, const GroupPolicy& next) {
  std::string text = fmt::format("This shortens the retention of {}.\n  Now:   {}\n  After: {}",
                                 report.group.name, format_policy(report.group.policy), format_policy(next));
  if (!report.log || !report.stored) return text;
  const Retention& kept = report.stored->retention;
  const Retention left =
      plan_retention(next, report.state(), kept, report.state().time, {}, {}, report.stored->calendar);
  const auto first = point_at_or_after(kept.all_since, report.state(), kept);
  const size_t points_lost =
      std::ranges::count_if(kept.points, [&](Timestamp point) { return !left.keeps(point); });
  if (first && *first < left.all_since) {
    text += fmt::format("\nThe moments from {} to {} are thinned out for good.", format_time(*first),
                        format_time(left.all_since));
  }
  if (points_lost > 0) text += fmt::format("\n{} older points are lost for good.", points_lost);
  return text + "\nPinned bookmarks stay.";
}

// Acting checks it again, in the transaction's own time.
Task<> require_nodes_for(Context& context, uint32_t copies, std::string of_group) {
  const Inventory inventory = co_await context.node.own.call_any(InventoryRequest{of_group}, kStepPatience);
  const size_t usable = std::ranges::count(inventory.nodes, false, &NodeInfo::draining);
  if (usable < copies)
    throw Error(ErrorCode::kFailed, "{} copies need as many nodes, and the cluster has {}", copies, usable);
}

// Its history is all that could finish the rollback, or undo it.
void require_no_rollback(const GroupReport& group) {
  if (!group.log) return;
  for (const auto& [id, volume] : group.state().volumes) {
    if (!volume.rollback || volume.rollback->is_done) continue;
    throw Error(
        ErrorCode::kFailed,
        "{0} is not deleted, since the primary of {1} is half rolled back. Run `varve wait {0} --protected` "
        "first, or stop its splitter and retire that volume",
        group.group.name, volume.name);
  }
}

std::optional<uint64_t> sum_of_volumes(const GroupReport& group) {
  if (!group.log) return std::nullopt;
  std::set<std::string> names;
  for (const auto& [id, volume] : group.state().volumes) names.insert(volume.name);
  return checksum(encode(names));
}

// Nothing if it has gone, also if its name is in use again.
Task<std::optional<GroupReport>> find_group(Context& context, std::string name, std::optional<GroupId> id) {
  try {
    GroupReport group = co_await survey_group(context, name, false);
    if (group.group.id == id.value_or(group.group.id)) co_return group;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
  }
  co_return std::nullopt;
}

}  // namespace

bool keeps_less(const GroupPolicy& next, const GroupPolicy& before) {
  const auto is_covered = [&](const RetentionTier& old) {
    return greatest_age(old) <= next.keep_all ||
           std::ranges::any_of(next.keep, [&](const RetentionTier& tier) { return covers(tier, old); });
  };
  return next.keep_all < before.keep_all || !std::ranges::all_of(before.keep, is_covered);
}

void check_policy_change(const GroupPolicy& next, const GroupPolicy& before) {
  check_policy(next);
  if (next.time_zone != before.time_zone) check_time_zone(next.time_zone);
  for (const RetentionTier& tier : next.keep) {
    const Duration lasts = tier.span + (tier.by_calendar ? 0s : tier.every);
    if (lasts > next.keep_all || std::ranges::count(before.keep, tier) > 0) continue;
    throw Error(ErrorCode::kUsage,
                "the tier {} would keep nothing, since every write is kept for longer ({}). Leave it out, or "
                "lengthen it. `m` means minutes: monthly for seven years is month:7y",
                format_tier(tier), format_duration(next.keep_all));
  }
}

Task<Plan<CreateGroup>> plan(Context& context, CreateGroup op) {
  check_policy_change(op.policy, {});
  if (co_await find_group(context, op.group, std::nullopt))
    throw Error(ErrorCode::kExists, "there is already a group {}", op.group);
  co_await require_nodes_for(context, op.policy.copies, "");
  co_return {};
}

Task<Done> act(Context& context, CreateGroup op, Done) {
  check_policy_change(op.policy, {});
  const CreateGroupRequest request{{op.id, op.group, op.policy}, op.warrant};
  co_return co_await context.cluster.call_any(request, kStepPatience);
}

Task<Plan<SetPolicy>> plan(Context& context, SetPolicy op) {
  check_policy_change(op.policy, op.was);
  if (op.policy.copies > op.was.copies) co_await require_nodes_for(context, op.policy.copies, op.group);
  Plan<SetPolicy> plan;
  if (!keeps_less(op.policy, op.was)) co_return plan;
  const GroupReport report = co_await survey_group(context, op.group, true);
  if (report.group.id != op.id || report.group.policy != op.was)
    throw Error(ErrorCode::kFailed, "someone else has just changed {}: look at it again", op.group);
  plan.losses.push_back(describe_loss(report, op.policy));
  co_return plan;
}

Task<Done> act(Context& context, SetPolicy op, Done) {
  check_policy_change(op.policy, op.was);
  const SetPolicyRequest request{{op.id, op.group, op.was}, op.policy, op.warrant};
  co_return co_await context.cluster.call_any(request, kStepPatience);
}

Task<Plan<DeleteGroup>> plan(Context& context, DeleteGroup op) {
  const GroupReport group = co_await survey_group(context, op.group, false);
  require_no_rollback(group);
  Plan<DeleteGroup> plan{.basis = {group.group.id, sum_of_volumes(group)}};
  plan.losses.push_back(
      fmt::format("This deletes {} with all of its history and bookmarks, for good. Its splitters go on "
                  "serving its volumes without protection: no later write is saved.",
                  op.group));
  co_return plan;
}

Task<Done> act(Context& context, DeleteGroup op, DeleteGroup::Basis basis) {
  if (const auto group = co_await find_group(context, op.group, basis.group)) {
    require_no_rollback(*group);
    if (basis.volumes && group->log && basis.volumes != sum_of_volumes(*group)) {
      throw Error(ErrorCode::kFailed, "{} is not deleted, since its volumes have changed: look at it again",
                  op.group);
    }
    DeleteGroupRequest request{group->group};
    if (group->log) {
      for (const auto& [id, volume] : group->state().volumes) request.hosts[volume.name] = volume.host;
    }
    co_await context.cluster.call_any(request, kStepPatience);
  } else if (co_await find_group(context, op.group, std::nullopt)) {
    throw Error(ErrorCode::kFailed, "nothing was changed: {} has been deleted and made again", op.group);
  }
  try {
    co_await context.cluster.call_any(BuryGroupRequest{op.group}, kStepPatience);
  } catch (const Error& error) {
    throw Error(error.code(),
                "{} is deleted, but would come back if the bucket were adopted now: run `varve gc` once the "
                "store takes uploads: {}",
                op.group, error.what());
  }
  co_return Done{};
}

}  // namespace varve::control
