#include "node/ship/batcher.h"

#include "base/runtime/offload.h"
#include "base/util/mistakes.h"
#include "node/ship/backlog_parts.h"
#include "node/ship/recipe_check.h"

namespace varve {
namespace {

// One is scanned while one is matched and another is compressed. More cores need more, since each stage has
// moments in which it uses only one.
size_t batches_in_memory(size_t cores) { return std::clamp<size_t>((cores / 2) + 1, 3, 6); }

constexpr uint64_t kMaxWindowMemory = 192 * kMiB;

// A log that is slower to read than this joins a later batch.
constexpr Duration kReadPatience = 2s;

// From here on batches do not wait to fill, since hosts are slowed at about twice this.
constexpr double kPressing = 0.25;

// Of the 30 s that lag may reach, this leaves time for the uploads that are under way to end.
constexpr Duration kNearlyLate = 20s;

constexpr double kJournalLedInAPeriod = 0.03;

// While a batch waits for another node to store the same data.
constexpr double kJournalLedInAWait = 0.1;

// A group's long turn delays the release of at most one such part of the journal.
constexpr uint64_t kTurnsInJournal = 16;

// Positions that a log has jumped over count as records, and no part of so large a backlog would fit a batch.
constexpr uint64_t kMostRecords = uint64_t{1} << 32;

uint64_t untaken_size(const GroupShipper& group) {
  return group.queue().untaken_bytes() +
         std::min(group.queue().untaken_records(), kMostRecords) * kRecordMemory;
}

// More is being written.
uint64_t with_slack(uint64_t bytes) { return bytes + (bytes / 8) + (64 * kKiB); }

// Gives each write its recipe in place of its bytes. Returns whether each is the recipe of what the host
// wrote.
bool hand_out(std::vector<Recipe>& recipes, const std::vector<std::shared_ptr<Window>>& windows,
              const std::set<PackId>& packs) {
  size_t wrong = 0;
  auto recipe = recipes.begin();
  for (const auto& window : windows) {
    for (Record& record : window->records) {
      if (record.kind != RecordKind::kWrite) continue;
      wrong += is_recipe_of(record, *recipe, packs) ? 0 : 1;
      window->recipes.push_back(std::move(*recipe++));
      record = slim(std::move(record));
    }
  }
  if (wrong > 0) report_mistake(fmt::format("the pieces of {} writes are not what their hosts wrote", wrong));
  return wrong == 0;
}

}  // namespace

Batcher::Batcher(GroupShipper::Shared& shared, const GroupShippers& groups, const ShipOptions& options)
    : shared_(shared),
      groups_(groups),
      most_batches_(batches_in_memory(options.cores)),
      batch_bytes_(std::min(options.batch_bytes, options.journal_size / 12)),
      batch_age_(options.batch_age),
      journal_size_(options.journal_size) {
  tasks_.spawn(run());
}

double Batcher::seconds_to_fill_journal() const {
  double rate = 1;
  for (const auto& [id, group] : groups_) rate += group->write_rate();
  return std::min(static_cast<double>(journal_size_) / rate, to_seconds(24h));
}

Duration Batcher::commit_period() const {
  size_t busy = 0;
  uint64_t memory = 0;
  for (const auto& [id, group] : groups_) {
    busy += group->backlog_bytes() > 0 ? 1 : 0;
    memory += group->queue().memory();
  }
  if (memory >= kMaxWindowMemory / 2) return {};
  const auto everywhere = static_cast<double>(busy * shared_.directory.nodes().all().size());
  return from_seconds(std::min({everywhere / kCommitsPerSecond, to_seconds(kLongestCommitPeriod),
                                kJournalLedInAPeriod * seconds_to_fill_journal()}));
}

bool Batcher::has_room() const {
  uint64_t memory = 0;
  for (const auto& [id, group] : groups_) memory += group->queue().memory();
  return reducing_ < most_batches_ && reading_bytes_ <= 2 * batch_bytes_ && memory < kMaxWindowMemory &&
         shared_.uploader.has_room(reducing_bytes_);
}

bool Batcher::is_behind() const {
  const LedLogs& logs = shared_.catalogue.logs;
  return logs.journal_pressure() >= kPressing || std::ranges::any_of(groups_, [&](const auto& entry) {
           const std::optional<Timestamp> oldest = entry.second->queue().oldest_change();
           return oldest && logs.cluster_time() - *oldest >= kNearlyLate;
         });
}

// Batches that wait for cores count as under way too. That says nothing of the link.
bool Batcher::fills_uplink() const {
  const Uploader& uploader = shared_.uploader;
  const bool is_mostly_packs = uploader.under_way(0) >= uploader.under_way(reducing_bytes_) / 2;
  return uploader.is_full() || (is_mostly_packs && !uploader.has_room(reducing_bytes_));
}

UplinkNeed Batcher::need() const {
  uint64_t begun = reading_bytes_ + reducing_bytes_;
  for (const auto& window : shared_.taken) begun += window->write_bytes;
  const Uplink& uplink = shared_.uploader.uplink();
  UplinkNeed need{.under_way = shared_.uploader.under_way(begun)};
  for (const auto& [id, group] : groups_)
    need.flow.add({group->backlog_bytes(), group->write_rate(), group->drain_rate()});
  if (gathering_ || !has_room()) return need;
  const Timestamp time = shared_.catalogue.logs.cluster_time();
  for (const Share& share : choose(true)) {
    need.waiting += uplink.expected_pack_bytes(share.group->queue().untaken_bytes());
    need.waited = std::max(need.waited, time - share.group->queue().untaken_since());
  }
  return need;
}

std::vector<Batcher::Share> Batcher::choose(bool backlogs) const {
  const LedLogs& logs = shared_.catalogue.logs;
  const Timestamp time = logs.cluster_time();
  const bool is_pressing = logs.journal_pressure() >= kPressing;
  const Duration patience = is_pressing ? batch_age_ / 16 : batch_age_;
  const auto age = [&](const Share& share) {
    return std::chrono::abs(time - share.group->queue().untaken_since());
  };
  std::vector<Share> shares;
  uint64_t offered = 0;
  for (const auto& [id, group] : groups_) {
    if (!group->offers_writes() || reading_.contains(id)) continue;
    offered += shares.emplace_back(group, untaken_size(*group)).bytes;
  }
  const uint64_t size = shared_.uploader.uplink().batch_bytes(batch_bytes_);
  const auto backlogs_of = [&](std::span<const Share> some) {
    std::vector<GroupBacklog> all;
    for (const Share& share : some)
      all.push_back({share.bytes, age(share), last_taken_.contains(share.group->log().group().id)});
    return all;
  };
  const uint64_t most_ahead = journal_size_ / kTurnsInJournal;
  const bool is_full =
      offered >= size && (is_pressing || !should_grow(backlogs_of(shares), size, most_ahead));
  const auto is_due = [&](const Share& share) {
    return is_full || share.group->is_hurried() || age(share) >= patience;
  };
  if (std::ranges::none_of(shares, is_due)) return {};

  // Someone who waits for a quiet group need not wait for a loud one.
  uint64_t left = size;
  std::vector<Share> chosen;
  std::erase_if(shares, [&](const Share& share) {
    if (!share.group->is_hurried() || share.bytes > std::min(left, size / 8)) return false;
    left -= share.bytes;
    chosen.push_back({share.group, with_slack(share.bytes)});
    return true;
  });
  if (!backlogs) return chosen;

  // A group that is nearly due goes along.
  std::erase_if(shares, [&](const Share& share) { return !is_due(share) && age(share) < patience / 2; });
  const std::vector<uint64_t> parts = next_parts(backlogs_of(shares), left, most_ahead);
  for (size_t i = 0; i < shares.size(); ++i) {
    if (parts[i] > 0)
      chosen.push_back({shares[i].group, parts[i] == shares[i].bytes ? with_slack(parts[i]) : parts[i]});
  }
  return chosen;
}

Task<> Batcher::run() {
  while (true) {
    if (has_room()) {
      const size_t stragglers = reading_.size();
      Uplink& uplink = shared_.uploader.uplink();
      for (Share& share : choose(uplink.may_ship_backlogs())) {
        uplink.begin_batch();
        tasks_.spawn(take(std::move(share)));
      }
      gathering_ = true;
      for (const Instant deadline = now() + kReadPatience; reading_.size() > stragglers && now() < deadline;)
        co_await shared_.wake_batcher.wait_for(deadline - now());
      gathering_ = false;
      if (!shared_.taken.empty()) {
        last_taken_.clear();
        for (const auto& window : shared_.taken) last_taken_.insert(window->group);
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
  uint64_t starving_bytes = 0;
  for (const auto& window : windows) {
    host_bytes += window->write_bytes;
    if (window->is_starving) starving_bytes += window->write_bytes;
  }
  ++reducing_;
  reducing_bytes_ += host_bytes;
  const auto batch = std::make_shared<Shipment>(Shipment{.hold = shared_.uploader.hold()});
  std::vector<HostWrite> writes;
  co_await offload(Pool::kCompute, [&] {
    for (const auto& window : windows) {
      for (const Record& record : window->records) {
        if (record.kind != RecordKind::kWrite) continue;
        writes.push_back({window->group, record.volume, record.offset, record.payload,
                          window->refreshes.contains(record.position), record.is_copy});
      }
    }
  });
  const Timestamp oldest = std::ranges::min(windows, {}, &Window::since)->since;
  const Duration lag = std::max(shared_.catalogue.logs.cluster_time() - oldest, Duration{});
  Reduced reduced = co_await shared_.reducer.reduce(
      std::move(writes), lag,
      std::min(kLongestReservationWait, from_seconds(kJournalLedInAWait * seconds_to_fill_journal())),
      starving_bytes > host_bytes / 2 ? Reducer::Search::kThisNode : Reducer::Search::kCluster);

  for (const NewPack& pack : reduced.packs) batch->packs.insert(pack.id);
  batch->needs = std::move(reduced.leans_on);
  batch->needs.insert(batch->packs.begin(), batch->packs.end());
  batch->is_wrong =
      !co_await offload(Pool::kCompute, [&] { return hand_out(reduced.recipes, windows, batch->packs); }) ||
      reduced.is_wrong;
  uint64_t pack_bytes = 0;
  for (NewPack& pack : reduced.packs) {
    ++shared_.counters.packs;
    pack_bytes += size_of(pack.content);
    if (batch->is_wrong) {
      shared_.reducer.forget(pack.id);
      shared_.uploader.drop(pack.id);
    } else {
      shared_.uploader.upload(std::move(pack));
    }
  }
  if (batch->is_wrong) {
    shared_.reducer.store_plainly();
  } else {
    tasks_.spawn(announce(batch->needs, std::move(reduced.announcement)));
  }
  for (const auto& window : windows) {
    window->batch = batch;
    if (const auto group = groups_.find(window->group); group != groups_.end()) group->second->wake();
  }
  shared_.counters.host_bytes += host_bytes;
  shared_.counters.pack_bytes += pack_bytes;
  shared_.uploader.uplink().reduced(host_bytes, pack_bytes, now() - began);
  --reducing_;
  reducing_bytes_ -= host_bytes;
  shared_.wake_batcher.notify();
}

Task<> Batcher::announce(std::set<PackId> needs, Announcement announcement) {
  for (const PackId pack : needs) {
    while (!shared_.uploader.is_stored(pack)) co_await shared_.wake_batcher.wait();
  }
  shared_.reducer.announce(std::move(announcement));
}

}  // namespace varve
