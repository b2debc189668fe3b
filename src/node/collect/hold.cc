#include "node/collect/hold.h"

#include "clients/etcd/table.h"

namespace varve {
namespace {

// Stored: fields may only be appended.
struct Hold {
  ObjectSet::Encoded lost;
  ObjectSet::Encoded held;
  Duration unused_age{};  // These two ended a hold, up to release 0.2.0.
  Timestamp unused_time;
  ObjectSet::Encoded given_up;
};

}  // namespace

Task<ObjectSet> renew_hold(Kv& kv, HoldRequest request) {
  const std::string key(kHoldKey);
  while (true) {
    const auto [hold, revision] = co_await load<Hold>(kv, key);
    if (request.lost.size() == 0) {
      if (revision != Revision{} && !request.dry_run)
        co_await kv.commit({.expect = {{key, revision}}, .changes = {{key, std::nullopt}}});
      co_return ObjectSet();
    }
    ObjectSet given_up = request.accepted_losses;
    given_up += ObjectSet(hold.given_up);
    given_up &= request.lost;
    ObjectSet awaited = request.lost;
    awaited -= given_up;
    ObjectSet held;
    if (awaited.size() > 0) (held += ObjectSet(hold.held)) += request.always;
    if ((ObjectSet(awaited) -= ObjectSet(hold.lost)).size() > 0) {
      for (const uint64_t writer : request.drawn.writers())
        held.add_before({writer, request.drawn.last_serial(writer) + 1});
    }
    const Hold next{.lost = awaited.encode(), .held = held.encode(), .given_up = given_up.encode()};
    if (request.dry_run || co_await replace(kv, key, revision, next)) co_return held;
  }
}

// What a held object refers to is older than itself, and so is held too.
Task<std::optional<ObjectSet>> load_hold(Kv& kv, ObjectSet unread) {
  const Hold hold = (co_await load<Hold>(kv, std::string(kHoldKey))).value;
  for (const ObjectSet::Encoded* known : {&hold.lost, &hold.given_up, &hold.held})
    unread -= ObjectSet(*known);
  co_return unread.size() == 0 ? std::optional(ObjectSet(hold.held)) : std::nullopt;
}

Task<ObjectSet> load_given_up(Kv& kv) {
  co_return ObjectSet((co_await load<Hold>(kv, std::string(kHoldKey))).value.given_up);
}

}  // namespace varve
