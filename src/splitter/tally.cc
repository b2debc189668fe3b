#include "splitter/tally.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kVersion = 1;
constexpr Duration kBetweenWrites = 5ms;
constexpr Duration kBetweenSyncs = 200ms;

// A page each, so that a slow sync does not hold the writes up.
constexpr uint64_t kWrittenSlot = 0;
constexpr uint64_t kSyncedSlot = 4 * kKiB;
constexpr size_t kSlotSize = 64;

struct Stored {
  Tally::Count count;
  uint64_t checksum = 0;
};

Bytes seal(const Tally::Count& count) {
  const Bytes body = encode(Stored{count, checksum(encode(count), kVersion)});
  return Bytes(std::string(1, static_cast<char>(body.size())).append(body.text()));
}

Tally::Count unseal(const Bytes& slot) {
  try {
    if (slot.empty() || slot.data()[0] >= slot.size()) return {};
    const auto stored = decode<Stored>(slot.slice(1, slot.data()[0]));
    if (stored.checksum == checksum(encode(stored.count), kVersion)) return stored.count;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a power cut may leave anything.
  }
  return {};
}

}  // namespace

Task<Tally::Count> Tally::open(Disk& disk, std::string name, Session session) {
  file_ = co_await disk.open(std::move(name));
  Count last;
  for (const uint64_t slot : {kWrittenSlot, kSyncedSlot}) {
    const Count count = unseal(co_await file_->read(slot, kSlotSize));
    if (count.session != session) continue;
    last = {session, std::max(last.acknowledged, count.acknowledged), std::max(last.flushed, count.flushed)};
  }
  writers_.spawn(repeat("noting the last write", 1s, [this] { return keep_writing(); }));
  writers_.spawn(keep_syncing());
  co_return last;
}

void Tally::record(const Count& count) {
  newest_ = count;
  changed_.notify();
}

Task<> Tally::record_flush(Count count) {
  if (count.session != last_flush_.session || count.acknowledged != last_flush_.acknowledged) {
    record(last_flush_ = count);
    ++flushes_;
    flush_waits_.notify();
  }
  for (const uint64_t wanted = flushes_; flushes_synced_ < wanted;) co_await sync_ended_.wait();
}

Task<> Tally::keep_writing() {
  for (Count written;; co_await sleep_for(kBetweenWrites)) {
    while (written == newest_) co_await changed_.wait();
    written = newest_;
    co_await file_->write(kWrittenSlot, {seal(written)});
  }
}

// A failure here must not fail the application's flush, which its primary has carried out.
Task<> Tally::keep_syncing() {
  bool has_failed = false;
  for (Count synced;; sync_ended_.notify()) {
    while (synced == newest_ && flushes_synced_ == flushes_) co_await changed_.wait();
    if (flushes_synced_ == flushes_) co_await flush_waits_.wait_for(kBetweenSyncs);
    const uint64_t covered = flushes_;
    synced = newest_;
    try {
      co_await file_->write_synced(kSyncedSlot, {seal(synced)});
    } catch (const Error& error) {
      if (!std::exchange(has_failed, true)) spdlog::warn("cannot sync the state directory: {}", error.what());
    }
    flushes_synced_ = covered;
  }
}

}  // namespace varve::splitter
