#include "node/collect/dispatcher.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "node/collect/scrub_pass.h"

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
  left_to_scrub_ = {};
  is_any_at_work_ = false;
  co_await parallel_for(nodes_.size(), nodes_.size(), [&](size_t index) -> Task<> {
    try {
      PackQueueState state =
          co_await rpc_.call(nodes_[index], std::move(requests[index]), kNodePatience, Lane::kBulk);
      const ObjectSet pending(state.pending);
      pending_ += pending;
      is_any_at_work_ = is_any_at_work_ || (pending.size() > 0 && !state.waits_for_uplink);
      left_to_scrub_ += ObjectSet(state.left_to_scrub);
      for (const PackId pack : state.verdicts) verdicts_.add(pack);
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

void PackDispatcher::note_scrubbed(CollectorStatus& status) {
  for (const PackId pack : std::exchange(damaged_, {})) {
    if (status.suspects.size() >= CollectorStatus::kMostSuspects) {
      verdicts_.remove(pack);
    } else if (table_.packs().contains(pack)) {
      status.suspects.insert(pack);
    }
  }
  status.scrubbed += std::exchange(scrubbed_, {});
  if (ScrubPass(status, table_.packs()).hear(std::exchange(verdicts_, {})))
    status.last_whole_scrub = runtime().wall_time();
}

Task<> PackDispatcher::scrub(double share, CollectorStatus& status) {
  if (nodes_.empty()) co_return;
  note_scrubbed(status);
  ScrubPass pass(status, table_.packs());
  const auto count = static_cast<uint64_t>(std::ceil(share * static_cast<double>(table_.packs().size())));
  if (left_to_scrub_.size() <= count) co_await offload(Pool::kCompute, [&] { pass.take(count); });
  ObjectSet packs = pass.awaited();
  packs -= left_to_scrub_;
  if (packs.size() > 0 && !status.scrubbing_since) status.scrubbing_since = runtime().wall_time();
  std::vector<PackQueueRequest> requests(nodes_.size());
  size_t turn = runtime().random() % nodes_.size();
  for (const uint64_t writer : packs.writers()) {
    for (const PackId pack : packs.of_writer(writer)) {
      const PackFacts& facts = *table_.find(pack);
      requests[turn++ % nodes_.size()].scrub.push_back({pack, facts.version, facts.size});
    }
  }
  co_await exchange(std::move(requests));
}

}  // namespace varve
