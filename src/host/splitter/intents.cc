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

// Every list has each early write that is under way, and every start after a crash sends them all.
constexpr size_t kMostBeforeEarly = 64;
constexpr uint64_t kLongestEarly = kMiB;
constexpr uint64_t kMostEarlyBytes = 4 * kMiB;
static_assert(kMostBeforeEarly < kMostWrites);

constexpr Range kEverything{0, UINT64_MAX};

}  // namespace

Task<> Intents::open(Disk& disk, std::string name, Session session) {
  file_ = co_await disk.open(std::move(name));
  for (const uint64_t offset : {uint64_t{0}, kRoom}) {
    const auto list = read_slot<IntentList>(kIntents, co_await file_->read(offset, kRoom));
    if (!list) continue;
    // A later session may have used these numbers again, and died before it had followed the primary.
    const bool is_last = list->session == session;
    for (const auto& [id, range] : list->writes) left_.push_back({is_last ? id : kAnyWrite, range});
    for (const auto& [id, range] : list->early) left_early_.push_back({is_last ? id : kAnyWrite, range});
    if (is_last) left_acknowledged_ = std::max(left_acknowledged_, list->acknowledged);
  }
  if (!left_early_.empty()) slots_with_early_ = 2;
  syncer_.spawn(keep_syncing());
  syncer_.spawn(keep_withdrawing());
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

std::vector<Range> Intents::left_early(WriteId last) {
  shortest_log_ = std::min(shortest_log_, last);
  RangeSet ranges;
  for (const auto& [id, range] : left_early_) {
    if (id > shortest_log_) ranges.add(range);
  }
  return ranges.parts_in(kEverything);
}

void Intents::begin(Session session) {
  session_ = session;
  acknowledged_ = {};
  writes_.clear();
  reserved_ = {};
  tried_ = added_;
  is_outdated_ = lists_early_writes();
  changed_.notify();
}

uint64_t Intents::add(WriteId write, Range range, bool may_go_early) {
  const bool is_early = may_go_early && has_room_for_early(range);
  const bool is_listed_early = is_early && listed_hot_.contains(range);
  writes_.push_back({{write, range}, is_early, is_listed_early});
  const bool goes_on = range.offset >= newest_.offset && range.offset <= newest_.end();
  run_ = goes_on ? run_ + 1 : 0;
  newest_ = range;
  if (is_early && hot_.note(range, run_ >= kLeastRun)) outdate();
  const bool is_listed = is_early ? is_listed_early : range.within(reserved_) == range;
  if (tried_ == added_ && is_listed) return tried_ = ++added_;
  changed_.notify();
  return ++added_;
}

bool Intents::has_room_for_early(Range range) const {
  if (writes_.size() > kMostBeforeEarly || range.length > kLongestEarly) return false;
  uint64_t bytes = range.length;
  for (const Intent& intent : writes_.all()) bytes += intent.is_early ? intent.write.range.length : 0;
  return bytes <= kMostEarlyBytes;
}

void Intents::note_acknowledged(WriteId write) {
  while (!writes_.empty() && writes_.front().write.id <= write) acknowledged_ = writes_.take_front().write.id;
  changed_.notify();
}

Task<> Intents::wait_for(uint64_t number) {
  for (const Instant end = now() + kPatienceWithState; is_due(number) && now() < end;)
    co_await changed_.wait_for(end - now());
  is_hanging_ = is_hanging_ || is_due(number);
}

Task<> Intents::keep_syncing() {
  while (true) {
    while (tried_ < added_ && added_ - tried_ <= writes_.size() && allows_early(tried_ + 1)) ++tried_;
    const uint64_t last = added_ - (writes_.size() - std::min(writes_.size(), kMostWrites));
    if (!std::exchange(is_outdated_, false) && last <= tried_) {
      co_await changed_.wait();
      continue;
    }
    const bool is_synced = co_await sync_list(last);
    tried_ = std::max(tried_, last);
    is_hanging_ = false;
    if (is_synced && slots_with_early_ == 1) is_outdated_ = true;
    if (lists_early_writes()) listed_early_.notify();
    changed_.notify();
  }
}

Task<bool> Intents::sync_list(uint64_t last) {
  static const Bytes zeros{std::vector<uint8_t>(kSlotSize)};
  IntentList list{session_, acknowledged_};
  for (const Intent& intent : writes_.all().first(writes_.size() - (added_ - last)))
    (intent.is_early ? list.early : list.writes).push_back(intent.write);
  const Range reserved = run_ >= kLeastRun ? Range{newest_.offset, kReserved} : Range{};
  if (!reserved.empty()) list.writes.push_back({kAnyWrite, reserved});
  reserved_ = reserved_.within(reserved);
  RangeSet hot = hot_.current();
  for (const Range& range : hot.parts_in(kEverything)) list.early.push_back({kAnyWrite, range});
  for (const Range& range : hot.gaps_in(kEverything)) listed_hot_.remove(range);
  if (!list.early.empty()) slots_with_early_ = 2;
  const Bytes slot = fill_slot(kIntents, list);
  Chain pages{slot, zeros.slice(0, -slot.size() % kSlotSize)};
  try {
    co_await file_->write_synced(next_slot_, std::move(pages));
  } catch (const Error&) {  // The tally's sync reports it.
    reserved_ = {};
    listed_hot_ = {};
    co_return false;
  }
  next_slot_ = kRoom - next_slot_;
  if (list.session == session_) reserved_ = reserved;
  listed_hot_ = std::move(hot);
  if (list.early.empty()) {
    slots_with_early_ = std::max(slots_with_early_ - 1, 0);
    co_return true;
  }
  for (uint64_t number = added_ - writes_.size(); Intent & intent : writes_.all()) {
    const bool is_listed = ++number <= last || listed_hot_.contains(intent.write.range);
    if (intent.is_early && is_listed) intent.is_listed_early = true;
  }
  on_allowed_early();
  co_return true;
}

// Where writes may be early, a start cannot tell another program's. So no range stays listed for long.
Task<> Intents::keep_withdrawing() {
  while (true) {
    co_await listed_early_.wait();
    co_await sleep_for(kStaysHot);
    if (lists_early_writes()) outdate();
  }
}

void Intents::outdate() {
  is_outdated_ = true;
  changed_.notify();
}

}  // namespace varve::splitter
