#include "node/admin/admin_service.h"

#include "base/util/names.h"
#include "base/util/units.h"
#include "node/access/revocation_archive.h"
#include "node/admin/groups_file.h"
#include "node/admin/host_register.h"
#include "node/admin/membership.h"
#include "node/catalogue/ownership.h"
#include "node/catalogue/stored_bookmarks.h"
#include "node/catalogue/stray_list.h"
#include "node/collect/burial.h"
#include "node/history/origins.h"
#include "protocol/origin_messages.h"
#include "stored/timeline/calendar.h"

namespace varve {
namespace {

template <class T>
std::vector<T> values_of(const Mirror<T>& mirror) {
  std::vector<T> values;
  for (const auto& [name, value] : mirror.all()) values.push_back(value);
  return values;
}

// A group could ship nothing to another cluster's bucket, and would keep this one from adopting it. A store
// that is down is no obstacle.
Task<> require_no_adoption_due(Bucket bucket, Owner owner, bool has_groups) {
  if (owner.adopting && !owner.is_starting_over) {
    require_not_superseded(owner);
    throw Error(
        ErrorCode::kFailed,
        "no group is made while the bucket is being adopted. If that was cut short, run `varve adopt` again");
  }
  if (owner.has_had_bucket() || has_groups) co_return;
  std::optional<Label> first;
  try {
    first = co_await with_timeout(3s, "asking the store", read_label(bucket, 0));
  } catch (const Error&) {
    co_return;
  }
  if (!first || first->cluster == owner.cluster) co_return;
  throw Error(
      ErrorCode::kFailed,
      "no group is made, since the bucket belongs to another cluster, or to this one before it lost "
      "etcd. Run `varve adopt` first, which brings its groups back, or use an empty bucket or prefix");
}

}  // namespace

void check_policy(const GroupPolicy& policy) {
  constexpr uint32_t kMostCopies = 5;
  constexpr size_t kMostTiers = 8;
  constexpr size_t kLongestZone = 64;
  constexpr const char* kLettersOfZones =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789/_+-";
  constexpr int64_t kMostPoints = 1'000'000;
  constexpr Duration kLongest = std::chrono::years(100);
  const auto require = [](bool holds, const std::string& rule) {
    if (!holds) throw Error(ErrorCode::kUsage, "{}", rule);
  };
  require(policy.copies >= 2 && policy.copies <= kMostCopies, "--copies must be from 2 to 5");
  require(policy.on_overload <= OverloadPolicy::kGap, "--on-overload must be slow or gap");
  require(policy.keep_all >= 0s && policy.keep_all <= kLongest, "--keep-all must be at most 100 years");
  require(policy.max_stall > 0s && policy.max_stall <= 24h, "--max-stall must be above 0, and at most 24h");
  require(policy.bookmark_every == 0s || (policy.bookmark_every >= 1s && policy.bookmark_every <= kLongest),
          "--bookmark-every must be 0, or from 1s to 100 years");
  require(!policy.time_zone.empty() && policy.time_zone.size() <= kLongestZone &&
              policy.time_zone.find_first_not_of(kLettersOfZones) == std::string::npos,
          "--time-zone must be a name such as Europe/Berlin, or UTC");
  require(policy.keep.size() <= kMostTiers, "--keep may be given at most 8 times");
  for (const RetentionTier& tier : policy.keep) {
    require(!tier.by_calendar || !calendar_unit_of(tier).empty(),
            "a calendar has days, weeks, months and years");
    const std::string flag = "--keep " + format_tier(tier);
    require(tier.every > 0s && tier.every <= tier.span,
            flag + " keeps nothing: write EVERY:FOR, such as 1h:30d");
    require(tier.span <= kLongest && tier.span / tier.every <= kMostPoints,
            flag + " is over the limit of 100 years or a million points");
  }
}

AdminService::AdminService(Parts parts, RpcServer& server) : parts_(parts) {
  serve_host_register(parts_.kv, server);
  serve_fill_pins(parts_.kv, server);
  const Roles admins = {Role::kAdmin};
  server.handle<SilentEtcdMembersRequest>(kViewersAndUp,
                                          [this](auto, auto) { return parts_.kv.silent_members(); });
  server.handle<InventoryRequest>(kViewersAndUp,
                                  [this](auto, auto request) { return inventory(request.group); });
  server.handle<StoredHistoryRequest>(kViewersAndUp,
                                      [this](auto, auto request) { return stored_history(request.group); });
  server.handle<TakeWarrantRequest>(kOperatorsAndUp, [this](const Identity& caller, auto request) {
    if (caller.role == Role::kOperator && !is_open_to_operators(request.subject))
      throw Error(ErrorCode::kDenied, "this needs an administrator's credentials, and {} is an operator",
                  caller.name);
    return take_warrant(parts_.kv, request.subject);
  });
  server.handle<CreateGroupRequest>(
      admins, [this](auto, auto request) { return create_group(request.group, request.warrant); });
  server.handle<SetPolicyRequest>(admins, [this](auto, auto request) {
    return set_policy(request.seen, request.policy, request.warrant);
  });
  server.handle<DeleteGroupRequest>(admins, [this](auto, auto request) { return delete_group(request); });
  server.handle<ChangeNodeRequest>(admins, [this](Identity, ChangeNodeRequest request) -> Task<Done> {
    co_await change_node(parts_.kv, request.node, request.change, request.warrant);
    co_return Done{};
  });
}

Task<Inventory> AdminService::inventory(std::string only_group) {
  Inventory inventory{values_of(parts_.directory.nodes()), values_of(parts_.directory.groups())};
  try {
    inventory.nodes = co_await with_timeout(2s, "asking etcd", load_all<NodeInfo>(parts_.kv, node_key("")));
    if (only_group.empty()) inventory.groups = co_await load_all<GroupInfo>(parts_.kv, group_key(""));
    inventory.bucket_trouble = trouble_of((co_await load<Owner>(parts_.kv, std::string(kOwnerKey))).value);
    if (only_group.empty()) {
      inventory.doubt_of_revocations = co_await load_doubt_of_revocations(parts_.kv);
      inventory.expiries = co_await load_expiries(parts_.kv, parts_.directory, parts_.credentials);
      inventory.webhook_fails_since = co_await parts_.load_webhook_failure();
    }
    inventory.failed_volumes = co_await load_failed_volumes(parts_.kv);
    if (!only_group.empty())
      std::erase_if(inventory.failed_volumes,
                    [&](const FailedVolume& each) { return !each.name.starts_with(only_group + "/"); });
    inventory.strays = (co_await load_strays(parts_.kv, std::string(kStraysFolder))).kept;
    inventory.etcd_answered = true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
  }
  if (!only_group.empty()) inventory.groups = {co_await parts_.directory.find_group(only_group)};
  co_return inventory;
}

Task<StoredHistory> AdminService::stored_history(std::string group) {
  const Catalogue catalogue = co_await parts_.catalogues.get(group);
  StoredHistory history{catalogue.state, {.all_since = catalogue.timeline.all_since}};
  history.calendar = catalogue.calendar;
  try {
    history.retention =
        co_await with_timeout(2s, "reading the store", load_retention(parts_.bucket, catalogue.timeline));
  } catch (const Error&) {
    history.complete = false;
  }
  for (const auto& [key, record] : damage_.all()) {
    const Damage& damage = record.second;
    history.has_unchecked_damage = history.has_unchecked_damage || !damage.is_checked;
    std::ranges::copy(spoiled_stretches(damage, group), std::back_inserter(history.spoiled));
  }
  co_return history;
}

Task<> AdminService::require_nodes_for(uint32_t copies) {
  const auto nodes = co_await load_all<NodeInfo>(parts_.kv, node_key(""));
  const size_t usable = std::ranges::count(nodes, false, &NodeInfo::draining);
  if (usable < copies) {
    throw Error(ErrorCode::kFailed, "{} copies need as many nodes, and the cluster has {}", copies, usable);
  }
}

Task<Done> AdminService::create_group(GroupInfo group, Warrant warrant) {
  check_name("group", group.name);
  check_policy(group.policy);
  co_await require_nodes_for(group.policy.copies);
  while (true) {
    const auto [owner, revision] = co_await load_owner(parts_.kv);
    co_await require_no_adoption_due(parts_.bucket, owner, !parts_.directory.groups().all().empty());
    KvTransaction also = co_await free_name(parts_.kv, parts_.bucket, group.name);
    expect_warrant(also, warrant);
    also.expect.emplace_back(std::string(kOwnerKey), revision);
    GroupState start;
    // The name has a past, or may have had one before the bucket was adopted.
    if (co_await parts_.kv.get(catalogue_key(group.name)) || owner.era > 0) start.time = Timestamp(1ns);
    std::exception_ptr failure;
    try {
      co_await parts_.logs.continue_group(group, start, 0, also);
      co_return Done{};
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kExists) throw;
      failure = std::current_exception();
    }
    co_await require_warrant(parts_.kv, warrant);
    if ((co_await load_owner(parts_.kv)).revision == revision) std::rethrow_exception(failure);
  }
}

Task<Done> AdminService::set_policy(GroupInfo seen, GroupPolicy policy, Warrant warrant) {
  check_name("group", seen.name);
  check_policy(policy);
  if (policy.copies > seen.policy.copies) co_await require_nodes_for(policy.copies);
  auto [group, revision] = co_await load<GroupInfo>(parts_.kv, group_key(seen.name));
  if (group.id == seen.id && group.policy == policy) co_return Done{};
  if (group.id == seen.id && std::exchange(group.policy, policy) == seen.policy &&
      co_await commit_under(parts_.kv, warrant,
                            {.expect = {{group_key(seen.name), revision}},
                             .changes = {{group_key(seen.name), encode(group)}}})) {
    co_return Done{};
  }
  throw Error(ErrorCode::kFailed, "someone else has just changed {}: look at it again", seen.name);
}

Task<Done> AdminService::delete_group(DeleteGroupRequest request) {
  const GroupInfo& group = request.group;
  check_name("group", group.name);
  const auto listed = co_await load<GroupInfo>(parts_.kv, group_key(group.name));
  if (listed.value.id != group.id) co_return Done{};
  const StoredBookmarks stored = co_await load_bookmarks(parts_.kv, group.id);
  for (const Bookmark& bookmark : stored.value.bookmarks) {
    if (!bookmark.pinned || !bookmark.name.starts_with(kFillPinBegins)) continue;
    throw Error(
        ErrorCode::kFailed,
        "{0} is not deleted, since a disk is being filled from it. Wait for that, or abandon that disk "
        "with `varve bookmark unpin {0} {1}`",
        group.name, bookmark.name);
  }
  KvTransaction removal;
  removal.expect.emplace_back(bookmarks_key(group.id), stored.revision);
  co_await parts_.logs.delete_group(listed.value, request.hosts, std::move(removal));
  // If this fails, collections drop them once no gap can open over their points.
  co_await deliver(drop_pins_of_clone(parts_.kv, group.name, request.hosts), Promise<>());
  co_return Done{};
}

}  // namespace varve
