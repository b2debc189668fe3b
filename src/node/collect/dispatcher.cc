#include "node/collect/dispatcher.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/runtime/scope.h"

namespace varve {
namespace {

constexpr Duration kNodePatience = 10s;
constexpr Duration kUplinkPatience = 10s;
constexpr Duration kAskEvery = 100ms;
constexpr Duration kLongestPause = 2s;

}  // namespace

Task<> PackDispatcher::exchange(std::vector<PackQueueRequest> requests) {
  requests.resize(nodes_.size());
  pending_ = {};
  left_to_scrub_ = 0;
  is_any_at_work_ = false;
  co_await parallel_for(nodes_.size(), nodes_.size(), [&](size_t index) -> Task<> {
    try {
      PackQueueState state =
          co_await rpc_.call(nodes_[index], std::move(requests[index]), kNodePatience, Lane::kBulk);
      const ObjectSet pending(state.pending);
      pending_ += pending;
      is_any_at_work_ = is_any_at_work_ || (pending.size() > 0 && !state.waits_for_uplink);
      left_to_scrub_ += state.left_to_scrub;
      scrubbed_ += state.scrubbed;
      damaged_.merge(state.damaged);
      for (const Hollowed& result : state.hollowed) note(result);
    } catch (const Error& error) {
      spdlog::debug("{} takes no packs: {}", nodes_[index], error.what());
    }
  });
}

void PackDispatcher::note(const Hollowed& result) {
  report_.downloaded_bytes += result.downloaded_bytes;
  if (result.freed_bytes > 0) {
    ++report_.hollowed_packs;
    report_.hollowed_bytes += result.freed_bytes;
    report_.uploaded_bytes += result.size;
  }
  PackFacts* facts = table_.find(result.pack);
  if (facts == nullptr) return;
  if (!result.problem.empty()) {
    report_.problems.push_back(result.problem);
  } else if (result.is_outdated) {
    outdated_.add(result.pack);
  } else if (result.version >= facts->version) {
    facts->version = static_cast<uint8_t>(result.version);
    facts->size = static_cast<uint32_t>(result.size);
    facts->held = result.held;
    facts->pays = false;
    facts->examined = kNotExamined;  // More may have died while it waited.
  }
}

// A pack goes to the same node each time, where a later job takes the place of one that still waits.
Task<> PackDispatcher::hand_out(std::vector<HollowJob> jobs) {
  if (jobs.empty() || nodes_.empty()) co_return;
  std::vector<PackQueueRequest> requests(nodes_.size());
  for (HollowJob& job : jobs)
    requests[checksum(encode(job.pack)) % nodes_.size()].hollow.push_back(std::move(job));
  co_await exchange(std::move(requests));
}

Task<> PackDispatcher::wait_until_hollowed() {
  Instant at_work = now();
  for (Duration pause = kAskEvery; pending_.size() > 0; pause = std::min(pause + pause / 8, kLongestPause)) {
    if (is_any_at_work_) at_work = now();
    if (now() > at_work + kUplinkPatience) {
      report_.problems.push_back(
          fmt::format("{} half-dead packs wait until the uplink has room", pending_.size()));
      co_return;
    }
    co_await sleep_for(pause);
    co_await hear_news();
  }
}

Task<> PackDispatcher::scrub(double share, PackId& until, const std::map<PackId, Damage>& known) {
  const ObjectSet& packs = table_.packs();
  auto left = static_cast<uint64_t>(std::ceil(share * static_cast<double>(packs.size())));
  if (nodes_.empty() || left_to_scrub_ > left) co_return;
  std::vector<PackQueueRequest> requests(nodes_.size());
  size_t turn = runtime().random() % nodes_.size();
  for (const uint64_t writer : packs.writers()) {
    if (writer < until.writer || left == 0) continue;
    for (const PackId pack : packs.of_writer(writer)) {
      if (pack <= until || known.contains(pack) || left == 0) continue;
      const PackFacts& facts = *table_.find(until = pack);
      requests[turn++ % nodes_.size()].scrub.push_back({pack, facts.version, facts.size});
      --left;
    }
  }
  if (left > 0) until = {};
  co_await exchange(std::move(requests));
}

}  // namespace varve
