#include "node/history/drills.h"

#include "clients/etcd/table.h"

namespace varve {
namespace {

constexpr std::string_view kPrefix = "drills/";
constexpr size_t kLongestMessage = 1000;

}  // namespace

DrillService::DrillService(Kv& kv, Directory& directory, RpcServer& server,
                           std::function<Timestamp()> cluster_time)
    : kv_(kv), directory_(directory), cluster_time_(std::move(cluster_time)) {
  server.handle<RecordDrillRequest>(
      {Role::kAdmin, Role::kOperator},
      [this](const Identity&, RecordDrillRequest request) { return record(std::move(request)); });
  server.handle<DrillsRequest>(kViewersAndUp, [this](const Identity&, DrillsRequest) { return list(); });
}

Task<Done> DrillService::record(RecordDrillRequest request) {
  Drill& drill = request.drill;
  const GroupId present = (co_await directory_.find_group(request.group)).id;
  if (drill.group != GroupId{} && drill.group != present)
    throw Error(ErrorCode::kNotFound, "the {} that was drilled has been deleted, so no result is kept",
                request.group);
  drill.group = present;
  drill.ended = cluster_time_();
  drill.message.resize(std::min(drill.message.size(), kLongestMessage));
  const std::string key = fmt::format("{}{}", kPrefix, request.group);
  if (drill.every == 0s && !request.ends_schedule) {
    const Drill last = (co_await load<Drill>(kv_, key)).value;
    if (last.group == drill.group && last.every > 0s) {
      drill.every = last.every;
      drill.took = last.took;
    }
  }
  KvTransaction put{.changes = {{key, encode(drill)}}};
  co_await commit_under(kv_, request.warrant, std::move(put));
  co_return Done{};
}

Task<DrillsRequest::Reply> DrillService::list() {
  DrillsRequest::Reply drills;
  for (const KvEntry& entry : (co_await kv_.list(std::string(kPrefix))).entries) {
    const std::string name = entry.key.substr(kPrefix.size());
    const GroupInfo* group = directory_.groups().find(name);
    if (auto drill = decode<Drill>(entry.value); group != nullptr && group->id == drill.group)
      drills[name] = std::move(drill);
  }
  co_return drills;
}

}  // namespace varve
