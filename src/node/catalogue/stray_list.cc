#include "node/catalogue/stray_list.h"

#include "node/catalogue/continuity.h"
#include "node/catalogue/ownership.h"
#include "protocol/stray_messages.h"

namespace varve {
namespace {

Task<std::vector<ListedObject>> list_kept(Kv& kv, Bucket bucket, GroupId group) {
  co_return (co_await find_strays(kv, bucket, strays_folder(group))).kept;
}

// If it is cut short, the next collection deletes the objects.
Task<Done> drop(Kv& kv, Bucket bucket, DropStraysRequest request) {
  co_await confirm_ownership(kv, bucket);
  for (const std::string& key : request.keys) {
    const std::optional<StrayName> name = StrayName::parse(key);
    if (!name || name->group != request.group)
      throw Error(ErrorCode::kUsage, "that is no batch of this group's strays");
    co_await kv.commit({.changes = {{key, encode(uint64_t{0})}}});
  }
  co_await bucket.store.remove(std::move(request.keys));
  co_return Done{};
}

}  // namespace

Task<StrayList> load_strays(Kv& kv, std::string folder) {
  StrayList list;
  for (const KvEntry& entry : (co_await kv.list(std::move(folder))).entries) {
    const auto size = decode<uint64_t>(entry.value);
    if (size > 0) list.kept.push_back({entry.key, size});
    if (size == 0) list.dropped.push_back(StrayName::parse(entry.key).value());
  }
  co_return list;
}

Task<> enter_strays(Kv& kv, ListedObject object) { co_await replace(kv, object.key, {}, object.size); }

Task<StrayList> find_strays(Kv& kv, Bucket bucket, std::string folder) {
  const std::vector<ListedObject> listed = co_await list_strays(bucket, folder);
  const KvListing known = co_await kv.list(folder);
  for (const ListedObject& object : listed) {
    if (std::ranges::binary_search(known.entries, object.key, {}, &KvEntry::key)) continue;
    if (co_await has_object(bucket, object.key)) co_await enter_strays(kv, object);
  }
  co_return co_await load_strays(kv, std::move(folder));
}

void serve_strays(Kv& kv, Bucket bucket, RpcServer& server) {
  server.handle<ListStraysRequest>(kOperatorsAndUp, [&kv, bucket](auto, ListStraysRequest request) {
    return list_kept(kv, bucket, request.group);
  });
  server.handle<DropStraysRequest>({Role::kAdmin}, [&kv, bucket](auto, DropStraysRequest request) {
    return drop(kv, bucket, std::move(request));
  });
}

}  // namespace varve
