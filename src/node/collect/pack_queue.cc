#include "node/collect/pack_queue.h"

#include "node/catalogue/ownership.h"
#include "node/collect/hollow.h"
#include "node/collect/versions.h"

namespace varve {
namespace {

constexpr size_t kPacksAtOnce = 24;
constexpr size_t kRewritesAtOnce = 2;
constexpr size_t kUploadsAtOnce = 2;
constexpr uint64_t kBytesInHand = 96 * kMiB;  // A larger pack is hollowed alone.
constexpr size_t kMostWaitingMemory = 64 * kMiB;
constexpr size_t kJobOverhead = 256;
constexpr size_t kMostResults = 100'000;
constexpr size_t kMostToScrub = 100'000;

// The dead bytes may have been cheap copies, and the live ones literals. Only hollowing can tell.
constexpr double kWorthUploading = 0.9;

}  // namespace

PackQueue::PackQueue(const Collector::Parts& parts, Condemned& condemned)
    : parts_(parts),
      condemned_(condemned),
      slots_(kPacksAtOnce),
      memory_(kBytesInHand),
      rewrites_(kRewritesAtOnce),
      uploads_(kUploadsAtOnce) {
  tasks_.spawn(hollow_for_ever());
  tasks_.spawn(repeat("scrubbing", 1s, [this] { return scrub_next(); }));
}

PackQueueState PackQueue::answer(PackQueueRequest request) {
  for (HollowJob& job : request.hollow) queue(std::move(job));
  for (const PackId pack : request.scrub) {
    if (to_scrub_.size() < kMostToScrub) to_scrub_.push_back(pack);
  }
  changed_.notify();
  PackQueueState state = std::exchange(news_, {});
  ObjectSet pending;
  for (const auto& [pack, job] : waiting_) pending.add(pack);
  for (const PackId pack : in_hand_) pending.add(pack);
  state.pending = pending.encode();
  state.left_to_scrub = to_scrub_.size();
  state.waits_for_uplink = !parts_.link.uplink_has_room();
  return state;
}

void PackQueue::queue(HollowJob job) {
  if (in_hand_.contains(job.pack)) return;
  if (waiting_.contains(job.pack)) unqueue(job.pack);
  order_.emplace(job.share, job.pack);
  waiting_memory_ += job.cells.size() + kJobOverhead;
  job.cells = Bytes::copy_of(job.cells);
  waiting_.emplace(job.pack, std::move(job));
  while (waiting_memory_ > kMostWaitingMemory) unqueue(order_.rbegin()->second);
}

HollowJob PackQueue::unqueue(PackId pack) {
  HollowJob job = std::move(waiting_.extract(pack).mapped());
  order_.erase({job.share, pack});
  waiting_memory_ -= job.cells.size() + kJobOverhead;
  return job;
}

Task<> PackQueue::hollow_for_ever() {
  while (true) {
    auto slot = co_await slots_.acquire();
    while (order_.empty()) co_await changed_.wait();
    co_await parts_.link.wait_for_uplink_room();
    HollowJob job = unqueue(order_.begin()->second);
    in_hand_.insert(job.pack);
    auto memory = co_await memory_.acquire(job.size);
    tasks_.spawn(hollow_and_note(std::move(job), std::move(slot), std::move(memory)));
  }
}

Task<> PackQueue::hollow_and_note(HollowJob job, Semaphore::Permit slot, Semaphore::Permit memory) {
  Hollowed result{.pack = job.pack};
  try {
    result = co_await hollow(job, {std::move(slot), std::move(memory)});
  } catch (const Error& error) {
    result.problem = fmt::format("{} was not hollowed: {}", job.pack, error.what());
    if (error.code() == ErrorCode::kDamaged && news_.damaged.size() < kMostResults)
      news_.damaged.insert(job.pack);
  }
  in_hand_.erase(job.pack);
  if (news_.hollowed.size() < kMostResults) news_.hollowed.push_back(std::move(result));
}

// A cluster that adopts the bucket after this finds the note.
Task<> PackQueue::confirm_right_to_hollow(const HollowJob& job) {
  co_await condemned_.refresh();
  if (!condemned_.objects().contains(job.pack)) throw Error(ErrorCode::kFailed, "it is not condemned");
  if (job.version == 0) co_await parts_.bucket.store.put(hollow_note_key(job.pack), {}, Urgency::kBackground);
  co_await confirm_ownership(parts_.kv, parts_.bucket);
}

Task<Hollowed> PackQueue::hollow(const HollowJob& job, Room room) {
  ObjectStore& store = parts_.bucket.store;
  Allotment allotment = co_await allot_version(parts_.kv, job.pack, job.version);
  const Cells wanted(decode_bitmap(job.cells));
  Hollowed result{job.pack, job.version, job.size, wanted.count()};
  bool is_sent = false;
  const auto attempt = [&]() -> Task<> {
    if (allotment.version > kMaxPackVersion) co_return;
    std::optional<HollowPack> fetched;
    co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
      if (part == 0) fetched = co_await HollowPack::fetch(parts_.bucket, job.pack, job.version);
      if (part == 1) co_await confirm_right_to_hollow(job);
    });
    result.is_outdated = !fetched;
    if (!fetched) co_return;
    result.downloaded_bytes = fetched->size();
    Semaphore::Permit threads = co_await rewrites_.acquire();
    Chain hollowed = co_await fetched->hollow(wanted);
    threads = {};
    const uint64_t size = size_of(hollowed);
    if (static_cast<double>(size) > kWorthUploading * static_cast<double>(fetched->size())) co_return;
    {
      const auto turn = co_await uploads_.acquire();
      co_await parts_.link.wait_for_uplink_room();
      result.is_outdated = !co_await claim_version(parts_.kv, allotment);
      if (result.is_outdated) co_return;
      is_sent = true;
      co_await store.put(pack_key(job.pack, allotment.version), std::move(hollowed), Urgency::kBackground);
    }
    fetched.reset();
    room = {};  // A listing may be late, and the next pack need not wait for it.
    result.is_outdated = !co_await delete_replaced(parts_.bucket, job.pack, job.version, allotment.version);
    if (result.is_outdated) co_return;
    result.version = allotment.version;
    result.size = size;
    result.freed_bytes = result.downloaded_bytes - size;
  };
  const Promise<> outcome;
  co_await deliver(attempt(), outcome);
  if (!is_sent || result.freed_bytes > 0) co_await release_version(parts_.kv, allotment, is_sent);
  co_await outcome.get();
  co_return result;
}

Task<> PackQueue::scrub_next() {
  while (!to_scrub_.empty()) {
    const PackId pack = to_scrub_.front();
    try {
      co_await verify_pack(parts_.bucket, pack, Urgency::kBackground);
    } catch (const PackError&) {
      if (news_.damaged.size() < kMostResults) news_.damaged.insert(pack);
    }
    to_scrub_.pop_front();
  }
}

}  // namespace varve
