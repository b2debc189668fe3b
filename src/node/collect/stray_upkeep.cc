#include "node/collect/stray_upkeep.h"

#include "node/catalogue/ownership.h"
#include "node/catalogue/stray_list.h"
#include "node/log/placement.h"

namespace varve {
namespace {

constexpr uint64_t kReadBytes = 8 * kMiB;
constexpr Duration kPatience = 30s;

// What etcd says of a group. Of one that it does not know, every moment is inexact.
struct Verdict {
  bool is_deleted = false;
  std::vector<Outage> inexact;
};

Task<Verdict> load_verdict(Kv& kv, GroupId group) {
  const auto released = co_await load<GroupState>(kv, released_key(group));
  const auto placement = co_await load<Placement>(kv, placement_key(group));
  co_return Verdict{placement.value.deleted, inexact_stretches(released.value)};
}

}  // namespace

Task<> collect_strays(Kv& kv, Bucket bucket) {
  const StrayList list = co_await find_strays(kv, bucket, std::string(kStraysFolder));
  std::vector<StrayName> names = list.dropped;
  for (const ListedObject& object : list.kept) names.push_back(StrayName::parse(object.key).value());
  if (names.empty()) co_return;
  const std::vector<ListedObject> listed = co_await list_strays(bucket, std::string(kStraysFolder));
  std::vector<std::string> needless;
  std::vector<std::string> objects;
  std::map<GroupId, Verdict> verdicts;
  for (size_t index = 0; index < names.size(); ++index) {
    const StrayName& name = names[index];
    if (!verdicts.contains(name.group)) verdicts.emplace(name.group, co_await load_verdict(kv, name.group));
    const Verdict& verdict = verdicts.at(name.group);
    const bool is_needless = verdict.is_deleted || !name.meets(verdict.inexact);
    const bool is_left =
        index < list.dropped.size() && std::ranges::count(listed, name.key(), &ListedObject::key) > 0;
    if (is_needless) needless.push_back(name.key());
    if (is_needless || is_left) objects.push_back(name.key());
  }
  if (objects.empty()) co_return;
  co_await confirm_ownership(kv, bucket);
  co_await bucket.store.remove(std::move(objects));
  for (const std::string& key : needless) co_await kv.commit({.changes = {{key, std::nullopt}}});
}

Task<> set_aside_unreleased(Kv& kv, Bucket bucket, ClusterClient& cluster, GroupInfo group, Position last) {
  const GroupState released = (co_await load<GroupState>(kv, released_key(group.id))).value;
  StrayWriter writer(bucket, group.id);
  writer.see(released);
  for (Position next = released.position + 1; next <= last;) {
    const ReadLogRequest request{.from = next, .max_bytes = kReadBytes};
    std::vector<Record> records = co_await cluster.call_leader(group.name, request, kPatience, Lane::kBulk);
    if (records.empty()) throw Error(ErrorCode::kUnavailable, "the log of {} has gone back", group.name);
    next = records.back().position + 1;
    for (Record& record : records) {
      writer.see(record);
      if (record.position > last || !is_of_application(record)) continue;
      if (!writer.has_room_for(record)) co_await enter_strays(kv, co_await writer.store());
      writer.add(std::move(record));
    }
  }
  if (!writer.empty()) co_await enter_strays(kv, co_await writer.store());
}

}  // namespace varve
