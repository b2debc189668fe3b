#include "cli/group_changes.h"

#include "base/util/units.h"
#include "cli/invocation.h"
#include "node/admin/admin_service.h"
#include "node/admin/report_json.h"

namespace varve::cli {
namespace {

constexpr size_t kWarrantsAtOnce = 64;
constexpr size_t kMostNamed = 20;

Task<Done> send(ClusterClient& cluster, const GroupChange& change, Warrant warrant) {
  if (!change.before) return cluster.call_any(CreateGroupRequest{change.after, warrant}, kPatience);
  return cluster.call_any(SetPolicyRequest{*change.before, change.after.policy, warrant}, kPatience);
}

// Removes those that succeed from `undone`, and notes why another has failed.
Task<> send_each(ClusterClient& cluster, const std::vector<const GroupChange*>& changes, Warrant warrant,
                 std::set<std::string>& undone, std::optional<Error>& failure) {
  for (const GroupChange* change : changes) {
    if (!undone.contains(change->after.name)) continue;
    try {
      co_await send(cluster, *change, warrant);
      undone.erase(change->after.name);
    } catch (const Error& error) {
      const ErrorCode code = error.code();
      if (code == ErrorCode::kFenced || code == ErrorCode::kUnavailable || code == ErrorCode::kDenied) throw;
      if (!failure) failure = error;
    }
  }
}

}  // namespace

bool keeps_less(const GroupPolicy& next, const GroupPolicy& before) {
  const auto is_covered = [&](const RetentionTier& old) {
    const Duration oldest = old.span + old.every;  // A point stays until its whole period is too old.
    return oldest <= next.keep_all || std::ranges::any_of(next.keep, [&](const RetentionTier& tier) {
             return tier.span + tier.every >= oldest && old.every % tier.every == 0s;
           });
  };
  return next.keep_all < before.keep_all || !std::ranges::all_of(before.keep, is_covered);
}

void require_new_tiers_to_keep_points(const GroupPolicy& next, const GroupPolicy& before) {
  for (const RetentionTier& tier : next.keep) {
    if (tier.span + tier.every > next.keep_all || std::ranges::count(before.keep, tier) > 0) continue;
    throw Error(
        ErrorCode::kUsage,
        "the tier {}:{} would keep nothing, since every write is kept for longer ({}). Leave it out, or "
        "lengthen it. `m` means minutes: monthly for seven years is 30d:2557d",
        format_duration(tier.every), format_duration(tier.span), format_duration(next.keep_all));
  }
}

std::string describe_loss(const GroupReport& report, const GroupPolicy& next) {
  std::string text = fmt::format("This shortens the retention of {}.\n  Now:   {}\n  After: {}",
                                 report.group.name, format_policy(report.group.policy), format_policy(next));
  if (!report.log || !report.stored) return text;
  const Retention& kept = report.stored->retention;
  const Retention left = plan_retention(next, report.state(), kept, report.state().time, {});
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

Task<> carry_out(ClusterClient& cluster, const std::vector<GroupChange>& changes) {
  // Groups that share a slot share a warrant, or each would end the other's.
  std::map<uint16_t, std::vector<const GroupChange*>> slots;
  std::set<std::string> undone;
  for (const GroupChange& change : changes) {
    slots[warrant_slot(change.after.name)].push_back(&change);
    undone.insert(change.after.name);
  }
  std::optional<Error> failure;
  bool is_hopeless = false;
  co_await parallel_for(slots.size(), kWarrantsAtOnce, [&](size_t i) -> Task<> {
    if (is_hopeless) co_return;
    const auto& together = std::next(slots.begin(), static_cast<ptrdiff_t>(i))->second;
    try {
      co_await with_warrant(cluster, together[0]->after.name, kPatience, [&](Warrant warrant) {
        return send_each(cluster, together, warrant, undone, failure);
      });
    } catch (const Error& error) {
      if (!is_hopeless) failure = error;
      is_hopeless = is_hopeless || error.code() != ErrorCode::kFenced;
    }
  });
  if (!failure) co_return;
  if (changes.size() == 1 || undone.empty()) throw Error(*failure);
  std::vector<std::string> named(undone.begin(), undone.end());
  if (named.size() > kMostNamed) {
    named.resize(kMostNamed);
    named.push_back(fmt::format("and {} more", undone.size() - kMostNamed));
  }
  throw Error(failure->code(), "{} of {} groups were changed, but {}not {}: {}",
              changes.size() - undone.size(), changes.size(),
              failure->code() == ErrorCode::kUnavailable ? "perhaps " : "", fmt::join(named, ", "),
              failure->what());
}

}  // namespace varve::cli
