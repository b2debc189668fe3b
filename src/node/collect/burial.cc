#include "node/collect/burial.h"

#include "base/util/names.h"
#include "node/collect/roots.h"

namespace varve {
namespace {

Task<> store_burial(Kv& kv, Bucket bucket, std::string group) {
  co_await bury_deleted_groups(kv, bucket, co_await confirm_ownership(kv, bucket), false);
  co_await mend_catalogue(kv, bucket, group);  // An earlier try may have got no further than etcd.
}

Task<Done> bury_group(Kv& kv, Bucket bucket, std::string group) {
  check_name("group", group);
  // A bucket that is lost to this cluster has nothing of its own to bury.
  if (!co_await kv.get(catalogue_key(group)) || trouble_of((co_await load_owner(kv)).value)) co_return Done{};
  co_await store_burial(kv, bucket, group);
  co_await confirm_ownership(kv, bucket);  // A cluster that adopts the bucket after this finds it.
  co_return Done{};
}

}  // namespace

Task<KvTransaction> free_name(Kv& kv, Bucket bucket, std::string name) {
  constexpr Duration kStorePatience = 10s;  // Less than a command's, so that it hears why.
  while (true) {
    const auto listed = co_await load<GroupInfo>(kv, group_key(name));
    const auto record = co_await load<CatalogueRecord>(kv, catalogue_key(name));
    if (record.exists() && !listed.exists()) {
      try {
        co_await with_timeout(kStorePatience, "telling the store", store_burial(kv, bucket, name));
      } catch (const Error& error) {
        throw Error(error.code(),
                    "the name {} is free only once the store shows that its last group is deleted: {}", name,
                    error.what());
      }
      if (!record.value.catalogue.deleted) continue;
    }
    co_return KvTransaction{
        .expect = {{group_key(name), listed.revision}, {catalogue_key(name), record.revision}}};
  }
}

void serve_burials(Kv& kv, Bucket bucket, RpcServer& server) {
  server.handle<BuryGroupRequest>({Role::kAdmin}, [&kv, bucket](auto, BuryGroupRequest request) {
    return bury_group(kv, bucket, std::move(request.group));
  });
}

}  // namespace varve
