#include "node/collect/pack_queue.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "node/catalogue/ownership.h"
#include "node/collect/damage.h"
#include "node/collect/hollow.h"
#include "node/collect/pace.h"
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
constexpr size_t kScrubbedAtOnce = 16;

// Each upload that fails takes one of a pack's few versions, and without one its dead bytes stay.
constexpr uint32_t kTriesOfUpkeepNode = 2;

}  // namespace

PackQueue::PackQueue(const Collector::Parts& parts, Condemned& condemned, UpkeepClient& upkeep)
    : parts_(parts),
      condemned_(condemned),
      upkeep_(upkeep),
      slots_(kPacksAtOnce),
      memory_(kBytesInHand),
      rewrites_(kRewritesAtOnce),
      uploads_(kUploadsAtOnce) {
  tasks_.spawn(hollow_for_ever());
  tasks_.spawn(repeat("scrubbing", 1s, [this] { return scrub_next(); }));
}

PackQueueState PackQueue::answer(PackQueueRequest request) {
  for (HollowJob& job : request.hollow) queue(std::move(job));
  for (const ScrubJob& job : request.scrub) {
    if (to_scrub_.size() < kMostToScrub) to_scrub_.push_back(job);
  }
  changed_.notify();
  PackQueueState state = std::exchange(news_, {});
  ObjectSet pending;
  for (const auto& [pack, job] : waiting_) pending.add(pack);
  for (const PackId pack : in_hand_) pending.add(pack);
  state.pending = pending.encode();
  ObjectSet left;
  for (const ScrubJob& job : to_scrub_) left.add(job.pack);
  state.left_to_scrub = left.encode();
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
    if (!co_await upkeep_.is_usable()) co_await parts_.link.wait_for_uplink_room();
    HollowJob job = unqueue(order_.begin()->second);
    in_hand_.insert(job.pack);
    auto memory = co_await memory_.acquire(job.size);
    tasks_.spawn(hollow_and_note(std::move(job), std::move(slot), std::move(memory)));
  }
}

Task<> PackQueue::hollow_and_note(HollowJob job, Semaphore::Permit slot, Semaphore::Permit memory) {
  if (job.needs_upkeep_node && !co_await upkeep_.is_usable()) {
    in_hand_.erase(job.pack);  // The next collection weighs it again.
    co_return;
  }
  Hollowed result{.pack = job.pack};
  try {
    result = co_await hollow(job, {std::move(slot), std::move(memory)});
  } catch (const Error& error) {
    result.problem = fmt::format("{} was not hollowed: {}", job.pack, error.what());
    if (error.code() == ErrorCode::kDamaged) tasks_.spawn(note_damage(job.pack, error.what()));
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
  const Cells wanted(decode_bitmap(job.cells));
  Hollowed result{job.pack, job.version, job.size, wanted.count()};
  result.is_outdated = co_await last_forgetting(parts_.kv) != job.forgotten;
  if (result.is_outdated) co_return result;
  const auto allotted = co_await allot_to_hollowing(parts_.kv, job.pack, job.version);
  if (!allotted) co_return result;
  Allotment allotment = *allotted;
  bool is_sent = false;
  const auto attempt = [&]() -> Task<> {
    const bool may_delegate = allotment.version <= job.version + kTriesOfUpkeepNode;
    if (!may_delegate && job.needs_upkeep_node)
      throw Error(ErrorCode::kFailed,
                  "its uploads have failed, so it waits until it pays without the upkeep node");
    std::optional<Rewritten> made;
    Chain content;  // Empty if the upkeep node has it.
    co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
      if (part == 1) co_return co_await confirm_right_to_hollow(job);
      if (may_delegate) made = co_await upkeep_.ask(RewriteRequest{job});
      if (!made && !job.needs_upkeep_node)
        made = co_await rewrite_pack(parts_.bucket, job, rewrites_, content);
    });
    if (!made) throw Error(ErrorCode::kUnavailable, "{}", upkeep_.trouble());
    result.is_outdated = made->is_outdated;
    result.downloaded_bytes = made->downloaded_bytes;
    if (made->freed_bytes == 0) co_return;
    {
      Semaphore::Permit turn;
      if (!content.empty()) {
        turn = co_await uploads_.acquire();
        co_await parts_.link.wait_for_uplink_room();
      }
      result.is_outdated = !co_await claim_version(parts_.kv, allotment, job.forgotten);
      if (result.is_outdated) co_return;
      is_sent = true;
      if (!content.empty()) {
        co_await store.put(pack_key(job.pack, allotment.version), std::move(content), Urgency::kBackground);
      } else if (!co_await upkeep_.ask(StoreRewrittenRequest{job.pack, allotment.version, made->checksum})) {
        throw Error(ErrorCode::kUnavailable, "{}", upkeep_.trouble());
      }
    }
    room = {};  // A listing may be late, and the next pack need not wait for it.
    result.is_outdated =
        !co_await delete_replaced(parts_.bucket, job.pack, job.version, allotment.version, made->size);
    if (result.is_outdated) co_return;
    result.version = allotment.version;
    result.size = made->size;
    result.freed_bytes = made->freed_bytes;
  };
  const Promise<> outcome;
  co_await deliver(attempt(), outcome);
  if (!is_sent || result.freed_bytes > 0) co_await release_version(parts_.kv, allotment, is_sent);
  co_await outcome.get();
  co_return result;
}

// A pack that is absent may have been swept since it was handed out, or may be a base that nothing needs, so
// only a check may put that on record. One begins at once, unless the pack is condemned. A pack whose record
// names points needs no check for the same fault.
Task<> PackQueue::note_damage(PackId pack, std::string why) {
  try {
    if (const std::optional<Damage> known = co_await load_damage(parts_.kv, pack)) {
      if (known->what == why && !known->spoils.empty()) co_return;
    } else if (!co_await is_pack_absent(parts_.bucket, pack)) {
      co_await save_damage(parts_.kv, pack, {pack_key(pack), why}, {});
      needs_check_ = true;
    } else {
      co_await condemned_.refresh();
      needs_check_ = needs_check_ || !condemned_.objects().contains(pack);
    }
  } catch (const Error& error) {
    spdlog::warn("{}, which is not on record yet: {}", why, error.what());
  }
  news_.damaged.insert(pack);
}

// A pack that gets no verdict here is handed out again, perhaps to a node that reaches the store.
Task<> PackQueue::scrub_next() {
  while (!to_scrub_.empty()) {
    const auto count = static_cast<ptrdiff_t>(std::min(to_scrub_.size(), kScrubbedAtOnce));
    const Defer drop([&] { to_scrub_.erase(to_scrub_.begin(), to_scrub_.begin() + count); });
    co_await scrub({to_scrub_.begin(), to_scrub_.begin() + count});
  }
}

// The store could be wrong about itself, so some of what it vouches for is read too.
Task<> PackQueue::scrub(std::vector<ScrubJob> jobs) {
  ObjectSet packs;
  std::vector<std::string> keys;
  for (const ScrubJob& job : jobs) {
    packs.add(job.pack);
    keys.push_back(pack_key(job.pack, job.version));
  }
  if (const auto failures = co_await upkeep_.ask(VerifyPacksRequest{packs.encode()})) {
    for (const auto& [pack, why] : *failures) co_await note_damage(pack, why);
    for (const ScrubJob& job : jobs) {
      news_.scrubbed.read_bytes += job.size;
      news_.verdicts.push_back(job.pack);
    }
    co_return;
  }
  const std::vector<ListedObject> sound = co_await parts_.bucket.store.verify_in_place(std::move(keys));
  for (const ScrubJob& job : jobs) {
    if (std::ranges::count(sound, pack_key(job.pack, job.version), &ListedObject::key) > 0 &&
        runtime().random() % kPacksForOneSampled != 0) {
      news_.scrubbed.in_place_bytes += job.size;
      news_.verdicts.push_back(job.pack);
      continue;
    }
    const Instant began = now();
    co_await download(job);
    const auto of_all_nodes = static_cast<double>(job.size * parts_.directory.nodes().all().size());
    co_await sleep_until(
        began + from_seconds(of_all_nodes / download_budget(parts_.options.uplink, parts_.options.prices)));
  }
}

Task<> PackQueue::download(ScrubJob job) {
  std::string damage;
  try {
    co_await verify_pack(parts_.bucket, job.pack, Urgency::kBackground);
  } catch (const PackError& error) {
    damage = error.what();
  } catch (const Error& error) {
    spdlog::info("{} will be scrubbed later: {}", pack_key(job.pack), error.what());
    co_return;
  }
  if (!damage.empty()) co_await note_damage(job.pack, damage);
  news_.scrubbed.read_bytes += job.size;
  news_.verdicts.push_back(job.pack);
}

}  // namespace varve
