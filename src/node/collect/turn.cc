#include "node/collect/turn.h"

namespace varve {
namespace {

constexpr Duration kRenewEvery = 1s;

}  // namespace

Task<bool> Turn::try_to_take(Duration lapses) {
  // While etcd does not answer nobody can renew, so a failure starts the count again.
  const Revision before = std::exchange(seen_, {});
  const Instant asked = now();
  const auto turn = co_await load<NodeName>(kv_, key_);
  seen_ = turn.revision;
  if (seen_ != before || now() - asked > kRenewEvery) seen_since_ = now();
  if (turn.exists() && turn.value != self_ && now() - seen_since_ < lapses) co_return false;
  co_return (co_await replace(kv_, key_, turn.revision, self_)).has_value();
}

Task<> Turn::take(Duration lapses) {
  while (!co_await try_to_take(lapses)) co_await sleep_for(250ms);
}

Task<> Turn::renew() {
  const auto turn = co_await load<NodeName>(kv_, key_);
  if (turn.value == self_) {
    co_await replace(kv_, key_, turn.revision, self_);
  } else {
    lost_.notify();
  }
}

Task<> Turn::use(std::function<Task<>()> work) {
  const Promise<> outcome;
  {
    Scope renewals;
    renewals.spawn(repeat("renewing " + key_, kRenewEvery, [this] { return renew(); }));
    co_await deliver(work(), outcome);
  }
  try {
    for (auto turn = co_await load<NodeName>(kv_, key_); turn.value == self_;
         turn = co_await load<NodeName>(kv_, key_))
      co_await kv_.commit({.expect = {{key_, turn.revision}}, .changes = {{key_, std::nullopt}}});
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the turn lapses by itself.
  }
  co_await outcome.get();
}

Task<bool> Turn::use_until_lost(std::function<Task<>()> work) {
  bool is_lost = false;
  const auto loss = [&]() -> Task<> {
    co_await lost_.wait();
    is_lost = true;
  };
  co_await use([&] { return race(work(), loss()); });
  co_return !is_lost;
}

}  // namespace varve
