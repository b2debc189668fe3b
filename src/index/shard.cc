#include "index/shard.h"

#include "base/defer.h"

namespace varve {
namespace {

constexpr Duration kClaimLife = 15s;
constexpr size_t kMaxClaims = 100'000;
constexpr size_t kMaxWaitingAdds = 4096;

}  // namespace

bool Shard::claim(Hook hook, Ticket ticket) {
  const Instant moment = now();
  if (moment >= next_purge_) {
    std::erase_if(claims_, [&](const auto& entry) { return entry.second.lapses <= moment; });
    next_purge_ = moment + 1s;
  }
  const auto held = claims_.find(hook);
  if (held != claims_.end() && held->second.ticket <= ticket) return held->second.ticket.node == ticket.node;
  if (claims_.size() < kMaxClaims) claims_[hook] = {ticket, moment + kClaimLife};
  return true;
}

Task<FoundHooks> Shard::serve(FindHooksRequest request) {
  FoundHooks found;
  std::vector<Hook> older;
  for (const Hook hook : request.hooks) {
    if (const auto frame = recent_.find(hook)) {
      found.hits.push_back({*frame, kBytesPerHook});
    } else if (is_sampled(hook)) {
      older.push_back(hook);
    }
  }
  const auto frames = co_await sampled_.find(older);
  for (size_t i = 0; i < older.size(); ++i) {
    if (const std::optional<FrameId> frame = frames[i]) {
      found.hits.push_back({*frame, kBytesPerSampledHook});
    } else if (!claim(older[i], request.ticket)) {
      ++found.claimed;
    }
  }
  co_return found;
}

Task<Done> Shard::serve(AddHooksRequest request) {
  for (const HookEntry& entry : request.entries) {
    recent_.add(entry.hook, {request.pack, entry.frame});
    claims_.erase(entry.hook);
  }
  std::erase_if(request.entries, [](const HookEntry& entry) { return !is_sampled(entry.hook); });
  if (adding_ < kMaxWaitingAdds) {
    ++adding_;
    const Defer end([&] { --adding_; });
    co_await sampled_.add({&request, 1});
  }
  co_return Done{};
}

}  // namespace varve
