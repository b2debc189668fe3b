#include "node/collect/burial.h"

#include "base/util/names.h"
#include "node/collect/roots.h"

namespace varve {
namespace {

Task<Done> bury_group(Kv& kv, Bucket bucket, std::string group) {
  check_name("group", group);
  // A bucket that is lost to this cluster has nothing of its own to bury.
  if (!co_await kv.get(catalogue_key(group)) || trouble_of((co_await load_owner(kv)).value)) co_return Done{};
  co_await bury_deleted_groups(kv, bucket, co_await confirm_ownership(kv, bucket), false);
  co_await mend_catalogue(kv, bucket, group);  // An earlier try may have got no further than etcd.
  co_await confirm_ownership(kv, bucket);      // A cluster that adopts the bucket after this finds it.
  co_return Done{};
}

}  // namespace

void serve_burials(Kv& kv, Bucket bucket, RpcServer& server) {
  server.handle<BuryGroupRequest>({Role::kAdmin}, [&kv, bucket](auto, BuryGroupRequest request) {
    return bury_group(kv, bucket, std::move(request.group));
  });
}

}  // namespace varve
