#include "ship/batcher.h"

#include "base/offload.h"

namespace varve {
namespace {

// One batch is read while one is matched and another is compressed.
constexpr size_t kBatchesInMemory = 3;
constexpr uint64_t kMaxWindowMemory = 192 * kMiB;

// A log that is slower to read than this joins a later batch.
constexpr Duration kReadPatience = 2s;

// From here on batches do not wait to fill, since hosts are slowed at about twice this.
constexpr double kPressing = 0.25;

uint64_t untaken_size(const GroupShipper& group) {
  return group.queue().untaken_bytes() + group.queue().untaken_records() * kRecordMemory;
}

}  // namespace

Batcher::Batcher(GroupShipper::Shared& shared, const GroupShippers& groups, const ShipOptions& options)
    : shared_(shared),
      groups_(groups),
      batch_bytes_(std::min(options.batch_bytes, options.journal_size / 12)),
      batch_age_(options.batch_age) {
  tasks_.spawn(run());
}

bool Batcher::has_room() const {
  uint64_t memory = 0;
  for (const auto& [id, group] : groups_) memory += group->queue().memory();
  return reducing_ < kBatchesInMemory && reading_bytes_ <= 2 * batch_bytes_ && memory < kMaxWindowMemory &&
         shared_.uploader.has_room(reducing_bytes_);
}

std::vector<Batcher::Share> Batcher::choose() const {
  const LedLogs& logs = shared_.catalogue.logs;
  const Timestamp time = logs.cluster_time();
  const Duration patience = logs.journal_pressure() >= kPressing ? batch_age_ / 16 : batch_age_;
  const auto age = [&](const Share& share) {
    return std::chrono::abs(time - share.group->queue().untaken_since());
  };
  const auto is_due = [&](const Share& share) {
    return share.group->is_hurried() || share.bytes >= batch_bytes_ || age(share) >= patience;
  };
  std::vector<Share> shares;
  for (const auto& [id, group] : groups_) {
    if (group->offers_writes() && !reading_.contains(id)) shares.push_back({group, untaken_size(*group)});
  }
  if (std::ranges::none_of(shares, is_due)) return {};
  const uint64_t size = shared_.uploader.pacing().batch_bytes(batch_bytes_);

  // A group that is nearly due goes along. Someone who waits for a quiet group need not wait for a loud one.
  std::erase_if(shares, [&](const Share& share) { return !is_due(share) && age(share) < patience / 2; });
  std::ranges::stable_sort(shares, {}, [&](const Share& share) {
    return std::pair(!share.group->is_hurried() || share.bytes > size / 8, -age(share));
  });
  uint64_t left = size;
  size_t count = 0;
  for (; count < shares.size() && left > size / 16; ++count) {
    Share& share = shares[count];
    const uint64_t expected = std::min(share.bytes, left);
    share.bytes = std::min(share.bytes + share.bytes / 8 + 64 * kKiB, left);  // More is being written.
    left -= expected;
  }
  shares.resize(count);
  return shares;
}

Task<> Batcher::run() {
  while (true) {
    if (has_room()) {
      const size_t stragglers = reading_.size();
      for (Share& share : choose()) tasks_.spawn(take(std::move(share)));
      for (const Instant deadline = now() + kReadPatience; reading_.size() > stragglers && now() < deadline;)
        co_await shared_.wake_batcher.wait_for(deadline - now());
      if (!shared_.taken.empty()) {
        tasks_.spawn(reduce(std::exchange(shared_.taken, {})));
        continue;
      }
    }
    co_await shared_.wake_batcher.wait();
  }
}

Task<> Batcher::take(Share share) {
  const GroupId id = share.group->log().group().id;
  reading_.insert(id);
  reading_bytes_ += share.bytes;
  co_await share.group->take(share.bytes);
  reading_bytes_ -= share.bytes;
  reading_.erase(id);
  shared_.wake_batcher.notify();
}

Task<> Batcher::reduce(std::vector<std::shared_ptr<Window>> windows) {
  const Instant began = now();
  uint64_t host_bytes = 0;
  for (const auto& window : windows) host_bytes += window->write_bytes;
  ++reducing_;
  reducing_bytes_ += host_bytes;
  const auto batch = std::make_shared<Shipment>(Shipment{.hold = shared_.uploader.hold()});
  std::vector<HostWrite> writes;
  co_await offload(Pool::kCompute, [&] {
    for (const auto& window : windows) {
      for (Record& record : window->records) {
        if (record.kind != RecordKind::kWrite) continue;
        writes.push_back({window->group, record.volume, record.offset, record.payload,
                          window->refreshes.contains(record.position)});
        record = slim(std::move(record));
      }
    }
  });
  const Timestamp oldest = std::ranges::min(windows, {}, &Window::since)->since;
  const Duration lag = std::max(shared_.catalogue.logs.cluster_time() - oldest, Duration{});
  Reduced reduced = co_await shared_.reducer.reduce(std::move(writes), lag);

  batch->needs = std::move(reduced.leans_on);
  uint64_t pack_bytes = 0;
  for (NewPack& pack : reduced.packs) {
    batch->packs.push_back(pack.id);
    batch->needs.insert(pack.id);
    ++shared_.counters.packs;
    pack_bytes += size_of(pack.content);
    shared_.uploader.upload(std::move(pack));
  }
  co_await offload(Pool::kCompute, [&] {
    auto recipe = reduced.recipes.begin();
    for (const auto& window : windows) {
      for (const Record& record : window->records) {
        if (record.kind == RecordKind::kWrite) window->recipes.push_back(std::move(*recipe++));
      }
    }
  });
  for (const auto& window : windows) {
    window->batch = batch;
    if (const auto group = groups_.find(window->group); group != groups_.end()) group->second->wake();
  }
  shared_.counters.host_bytes += host_bytes;
  shared_.counters.pack_bytes += pack_bytes;
  shared_.uploader.pacing().reduced(host_bytes, pack_bytes, now() - began);
  --reducing_;
  reducing_bytes_ -= host_bytes;
  shared_.wake_batcher.notify();
}

}  // namespace varve
