#include "host/splitter/tally.h"

#include <spdlog/spdlog.h>

#include "host/splitter/slot.h"

namespace varve::splitter {
namespace {

constexpr SealedKind kTally{"varve tally", 2};
constexpr Duration kBetweenSyncs = 200ms;

// As it was before 0.4.0, behind one byte of length.
struct OlderTally {
  struct Count {
    Session session;
    WriteId acknowledged;
    Position flushed;
  };
  Count count;
  uint64_t checksum = 0;
};

Tally::Count read_count(const Bytes& slot) {
  if (const auto count = read_slot<Tally::Count>(kTally, slot)) return *count;
  try {
    if (slot.empty() || slot.data()[0] >= slot.size()) return {};
    const auto [count, sum] = decode<OlderTally>(slot.slice(1, slot.data()[0]));
    if (sum == checksum(encode(count), 1)) return {count.session, count.acknowledged};
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a power cut may leave anything.
  }
  return {};
}

}  // namespace

Task<Tally::Count> Tally::open(Disk& disk, std::string name, Session session) {
  written_ = co_await disk.open(name);
  synced_ = co_await disk.open(name + "-synced");
  Count last;
  using Slot = std::pair<File*, uint64_t>;
  for (const auto& [file, offset] :
       {Slot(written_.get(), 0), Slot(synced_.get(), 0), Slot(synced_.get(), kSlotSize)}) {
    const Count count = read_count(co_await file->read(offset, kSlotSize));
    if (count.session != session) continue;
    last.acknowledged = std::max(last.acknowledged, count.acknowledged);
    if (count.sighting.at.write > last.sighting.at.write) last.sighting = count.sighting;
  }
  syncer_.spawn(keep_syncing());
  co_return last;
}

std::function<void()> Tally::write_of(SharedCount count) const {
  return [file = written_, count = std::move(count)] {
    try {
      file->write_now(0, fill_slot(kTally, *count));
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next sync reports it.
    }
  };
}

void Tally::record(SharedCount count) {
  ++recorded_;
  if (!std::exchange(unsynced_, std::move(count))) changed_.notify();
}

Task<> Tally::hurry(Duration patience) {
  const uint64_t wanted = hurried_ = recorded_;
  changed_.notify();
  for (const Instant end = now() + patience; tried_ < wanted && now() < end;)
    co_await changed_.wait_for(end - now());
}

// The file has two slots, so that a torn write leaves the one before.
Task<> Tally::keep_syncing() {
  bool has_failed = false;
  for (uint64_t slot = 0;;) {
    while (!unsynced_) co_await changed_.wait();
    for (const Instant due = now() + kBetweenSyncs; hurried_ <= tried_ && now() < due;)
      co_await changed_.wait_for(due - now());
    const uint64_t recorded = recorded_;
    const SharedCount count = std::exchange(unsynced_, nullptr);
    try {
      Chain content{fill_slot(kTally, *count)};
      co_await synced_->write_synced(slot, std::move(content));
      slot = kSlotSize - slot;
      durable_ = count;
    } catch (const Error& error) {
      if (!std::exchange(has_failed, true)) spdlog::warn("cannot sync the state directory: {}", error.what());
    }
    tried_ = recorded;
    changed_.notify();
  }
}

}  // namespace varve::splitter
