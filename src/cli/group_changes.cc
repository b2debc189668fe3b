#include "cli/group_changes.h"

#include "cli/operating.h"

namespace varve::cli {
namespace {

constexpr size_t kWarrantsAtOnce = 64;
constexpr size_t kPlansAtOnce = 64;
constexpr size_t kMostNamed = 20;

control::SetPolicy operation_for(const GroupChange& change, Warrant warrant) {
  return {change.after.name, change.before->id, change.before->policy, change.after.policy, warrant};
}

Task<> send(ClusterClient& cluster, const GroupChange& change, Warrant warrant) {
  control::Client client = client_of(cluster);
  const GroupInfo& group = change.after;
  if (change.before) {
    co_await client.act_as_it_is(operation_for(change, warrant));
  } else {
    co_await client.act_as_it_is(control::CreateGroup{group.name, group.id, group.policy, warrant});
  }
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

Task<std::string> ask_for_losses(ClusterClient& cluster, const std::vector<GroupChange>& changes) {
  control::Client client = client_of(cluster);
  std::vector<std::vector<std::string>> of_each(changes.size());
  co_await parallel_for(changes.size(), kPlansAtOnce, [&](size_t i) -> Task<> {
    if (changes[i].before) of_each[i] = (co_await client.plan(operation_for(changes[i], {}))).losses;
  });
  std::vector<std::string> losses;
  for (const auto& some : of_each) losses.insert(losses.end(), some.begin(), some.end());
  co_return fmt::to_string(fmt::join(losses, "\n\n"));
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
