#include "host/splitter/intents.h"

#include "base/util/range_set.h"
#include "host/splitter/slot.h"

namespace varve::splitter {
namespace {

constexpr SealedKind kIntents{"varve intents", 1};

// The file has two slots, so that a torn write leaves the one before. Most lists take only their first page.
constexpr size_t kMostWrites = 512;
constexpr uint64_t kRoom = 4 * kSlotSize;

// A database's log is written in order. So a run of writes lists what lies ahead, and needs no sync there.
constexpr uint64_t kLeastRun = 8;
constexpr uint64_t kReserved = 4 * kMiB;
constexpr WriteId kAnyWrite{UINT64_MAX};

// A start waits while it sends these, and a trim that never reached the primary may cover all of it.
constexpr uint64_t kMostFollowed = 16 * kMiB;

}  // namespace

Task<> Intents::open(Disk& disk, std::string name, Session session) {
  file_ = co_await disk.open(std::move(name));
  for (const uint64_t offset : {uint64_t{0}, kRoom}) {
    const auto list = read_slot<IntentList>(kIntents, co_await file_->read(offset, kRoom));
    if (!list) continue;
    // A later session may have used these numbers again, and died before it had followed the primary.
    const bool is_last = list->session == session;
    for (const auto& [id, range] : list->writes) left_.push_back({is_last ? id : kAnyWrite, range});
    if (is_last) left_acknowledged_ = std::max(left_acknowledged_, list->acknowledged);
  }
  syncer_.spawn(keep_syncing());
}

std::vector<Range> Intents::left_beyond(WriteId last) {
  shortest_log_ = std::min(shortest_log_, last);  // An earlier attempt may have lengthened it.
  std::vector<Range> ranges;
  RangeSet taken;
  uint64_t bytes = 0;
  std::ranges::stable_sort(left_, {}, [](const Unacknowledged::Write& write) { return write.range.length; });
  for (const auto& [id, range] : left_) {
    if (id <= shortest_log_ || bytes + range.length > kMostFollowed) continue;
    for (const Range& part : taken.gaps_in(range)) bytes += ranges.emplace_back(part).length;
    taken.add(range);
  }
  return ranges;
}

void Intents::begin(Session session) {
  session_ = session;
  acknowledged_ = {};
  writes_.clear();
  reserved_ = {};
  tried_ = added_;
  changed_.notify();
}

uint64_t Intents::add(WriteId write, Range range) {
  writes_.push_back({write, range});
  const bool goes_on = range.offset >= newest_.offset && range.offset <= newest_.end();
  run_ = goes_on ? run_ + 1 : 0;
  newest_ = range;
  if (tried_ == added_ && range.within(reserved_) == range) return tried_ = ++added_;
  changed_.notify();
  return ++added_;
}

void Intents::note_acknowledged(WriteId write) {
  while (!writes_.empty() && writes_.front().id <= write) acknowledged_ = writes_.take_front().id;
  changed_.notify();
}

Task<> Intents::wait_for(uint64_t number) {
  for (const Instant end = now() + kPatienceWithState; is_due(number) && now() < end;)
    co_await changed_.wait_for(end - now());
  is_hanging_ = is_hanging_ || is_due(number);
}

Task<> Intents::keep_syncing() {
  static const Bytes zeros{std::vector<uint8_t>(kSlotSize)};
  while (true) {
    const auto listed = writes_.all().first(std::min(writes_.size(), kMostWrites));
    const uint64_t last = added_ - (writes_.size() - listed.size());
    if (last <= tried_) {
      co_await changed_.wait();
      continue;
    }
    IntentList list{session_, acknowledged_, {listed.begin(), listed.end()}};
    reserved_ = run_ >= kLeastRun ? Range{newest_.offset, kReserved} : Range{};
    if (!reserved_.empty()) list.writes.push_back({kAnyWrite, reserved_});
    const Bytes slot = fill_slot(kIntents, list);
    Chain pages{slot, zeros.slice(0, -slot.size() % kSlotSize)};
    try {
      co_await file_->write_synced(next_slot_, std::move(pages));
      next_slot_ = kRoom - next_slot_;
    } catch (const Error&) {  // The tally's sync reports it.
      reserved_ = {};
    }
    tried_ = std::max(tried_, last);
    is_hanging_ = false;
    changed_.notify();
  }
}

}  // namespace varve::splitter
