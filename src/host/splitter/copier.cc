#include "host/splitter/copier.h"

#include <bit>

namespace varve::splitter {
namespace {

constexpr uint64_t kPiece = 256 * kKiB;
constexpr uint64_t kZeroUnit = 4 * kKiB;
constexpr uint64_t kLeastZeros = 16 * kKiB;  // Fewer stay in a write, since each record has a cost.
constexpr uint64_t kAllWindows = 16 * kMiB;
constexpr Duration kBurst = 20ms;
constexpr Duration kBetweenSweeps = 1s;

// While journals are filling, a copy only trickles, so that it never gets live writes slowed.
constexpr uint64_t kCrowdedRate = 1'000'000;

Duration time_for(uint64_t bytes, uint64_t rate) {
  return from_seconds(static_cast<double>(bytes) / static_cast<double>(rate));
}

void require_whole(const WritePath::Watch& watch) {
  if (watch.overflowed()) throw Error(ErrorCode::kFailed, "the primary is too slow to be read");
}

// The parts of `content` that are sent as writes.
std::vector<Range> data_in(ByteView content) {
  std::vector<Range> data;
  const Range whole{0, content.size()};
  for (Range unit; !(unit = whole.within({unit.end(), kZeroUnit})).empty();) {
    if (is_all_zero(content.subspan(unit.offset, unit.length))) continue;
    const uint64_t done = data.empty() ? 0 : data.back().end();
    const Range more = unit.offset - done < kLeastZeros ? Range::between(done, unit.end()) : unit;
    if (!data.empty() && more.offset == done && data.back().length + more.length <= kPiece) {
      data.back().length += more.length;
    } else {
      data.push_back(more);
    }
  }
  if (!data.empty() && whole.end() - data.back().end() < kLeastZeros)
    data.back() = Range::between(data.back().offset, whole.end());
  return data;
}

}  // namespace

CopyThrottle::CopyThrottle(uint64_t bytes_per_second, uint64_t head_start, size_t volumes)
    : rate_(bytes_per_second),
      head_start_(head_start),
      volumes_(volumes),
      allowance_(static_cast<double>(rate_), static_cast<double>(rate_) * to_seconds(kBurst)) {}

Task<> CopyThrottle::admit(uint64_t bytes) {
  if (rate_ == 0) co_return;
  allowance_.refill(now());
  allowance_.take(static_cast<double>(bytes));
  if (allowance_.balance() < 0) co_await sleep_for(allowance_.time_to_reach(0));
}

uint64_t CopyThrottle::window() const { return std::min(kAllWindows / volumes_, 4 * kMiB); }

Task<> Copier::run() {
  const auto running = throttle_.enter();
  is_long_ = throttle_.is_long(ledger_.dirty().dirty_bytes());
  while (ledger_.dirty().any()) {
    begin_pass();
    Scope sweeping;
    sweeping.spawn(deliver(pass_over_replaced(), Promise<>()));
    for (auto run = ledger_.dirty().next(0); run && !is_outdated();)
      run = ledger_.dirty().next(co_await copy_run(*run));
    co_await wait_for_room(0);
    if (unreadable_) throw Error(*unreadable_);
  }
}

Task<> Copier::resend(const std::vector<Range>& ranges) {
  cleans_ = false;
  for (const Range& range : ranges) {
    do {
      begin_pass();
      co_await copy_run(range.within({0, primary_.size()}));
      if (unreadable_) throw Error(*unreadable_);
    } while (is_outdated());
  }
  co_await wait_for_room(0);
}

void Copier::begin_pass() {
  generation_ = ledger_.generation();
  if (is_outdated()) throw Error(ErrorCode::kUnavailable, "writes are not being logged");
}

// What the host trims or overwrites is in the log, and need not be read. Small changes are left to the copy,
// whose reads they would only cut up.
Task<> Copier::pass_over_replaced() {
  const Range volume{0, primary_.size()};
  std::optional<WritePath::Watch> watch(std::in_place, path_, volume);
  while (true) {
    co_await sleep_for(kBetweenSweeps);
    std::vector<Range> replaced;
    if (!watch->overflowed()) replaced = gaps_between(watch->untouched_parts(volume), volume);
    watch.emplace(path_, volume);
    co_await log_.wait_until_saved(log_.last_appended());
    if (is_outdated()) co_return;
    for (const Range& range : replaced) {
      if (range.length >= kPiece) mark_copied(range);
    }
  }
}

// Returns where to go on. A piece that cannot be read stays dirty, and holds up no other.
Task<uint64_t> Copier::copy_run(Range run) {
  uint64_t data_until = run.length <= kPiece ? run.end() : 0;
  bool is_in_zeros = false;
  for (uint64_t reached = run.offset; reached < run.end() && !is_outdated();) {
    co_await wait_for_room(path_.is_idle() ? throttle_.window() : kPiece - 1);
    if (cleans_ && !ledger_.dirty().touches({reached, 1})) co_return reached;
    uint64_t bytes = kKiB;
    if (reached < data_until) {
      // A device does not tell its holes. They are crossed in long reads, unless a write would wait behind
      // one.
      const uint64_t stride = is_in_zeros && path_.is_idle() ? std::bit_floor(throttle_.window()) : 0;
      const Range piece = Range{reached, std::max(kPiece, stride)}.within({0, data_until});
      const std::optional<uint64_t> sent = co_await copy_piece(piece);
      is_in_zeros = sent == 0;
      if (!sent && piece.length > kPiece) continue;
      if (!sent) co_return piece.end();
      reached = piece.end();
      bytes = std::max(bytes, *sent);
    } else {
      co_await copy_holes(Range::between(reached, run.end()), reached, data_until);
    }
    // What was left out is in live changes, which a crash can lose too until they are saved.
    unsaved_.push_back({log_.last_appended(), Range::between(run.offset, reached), bytes});
    unsaved_bytes_ += bytes;
    co_await throttle_.admit(bytes);
    co_await wait_for_uplink();
    if (log_.progress().journal_pressure > kCrowded) co_await sleep_for(time_for(bytes, kCrowdedRate));
  }
  co_return run.end();
}

// History may hold another primary's data in a hole, so holes are sent too: each as one small record.
Task<> Copier::copy_holes(Range rest, uint64_t& reached, uint64_t& data_until) {
  const WritePath::Watch watch(path_, rest);
  const std::vector<nbd::Extent> extents = co_await primary_.extents(rest, 3);
  require_whole(watch);
  for (auto extent = extents.begin(); extent != extents.end(); ++extent) {
    if (!extent->is_hole) {
      // Extents that lie close together share a read.
      const auto next = extent + 1;
      const bool is_alone = next != extents.end() && next->is_hole && extent->length + next->length >= kPiece;
      data_until = std::min(rest.end(), reached + std::max(extent->length, is_alone ? 0 : kPiece));
      co_return;
    }
    append_zeros(watch, {reached, extent->length});
    reached += extent->length;
  }
}

// Returns the bytes of data that it sent, or nothing if it cannot be read. A long one is then tried in parts.
Task<std::optional<uint64_t>> Copier::copy_piece(Range piece) {
  const WritePath::Watch watch(path_, piece);
  Bytes content;
  try {
    content = co_await primary_.scan(piece.offset, piece.length);
  } catch (const Error& error) {
    if (!unreadable_ && piece.length <= kPiece) {
      unreadable_ = Error(ErrorCode::kDamaged, "some of the {} bytes at offset {} cannot be read: {}",
                          piece.length, piece.offset, error.what());
    }
    co_return std::nullopt;
  }
  require_whole(watch);
  uint64_t sent = 0;
  uint64_t done = piece.offset;
  for (Range found : data_in(content)) {
    found.offset += piece.offset;
    append_zeros(watch, Range::between(std::exchange(done, found.end()), found.offset));
    for (const Range& part : watch.untouched_parts(found)) {
      const Bytes data = content.slice(part.offset - piece.offset, part.length);
      // A slice would keep all that was read in memory until it is saved.
      append(make_write(part.offset, 2 * part.length < piece.length ? Bytes::copy_of(data) : data));
      sent += part.length;
    }
  }
  append_zeros(watch, Range::between(done, piece.end()));
  co_return sent;
}

void Copier::append_zeros(const WritePath::Watch& watch, Range range) {
  for (const Range& part : watch.untouched_parts(range)) append(make_zero(part.offset, part.length));
}

void Copier::append(Record record) {
  if (is_outdated()) return;
  record.is_copy = true;
  log_.append(std::move(record));
}

// A note that no longer has the range must know how far the log had come, or it would trust a log that has
// lost the copy.
void Copier::mark_copied(Range range) {
  WriteId& acknowledged = ledger_.note().acknowledged;
  acknowledged = std::max(acknowledged, log_.progress().saved);
  ledger_.mark_copied(range);
}

Task<> Copier::wait_for_room(uint64_t allowed) {
  Range copied;
  while (!unsaved_.empty() && (unsaved_bytes_ > allowed || unsaved_.front().last <= log_.progress().saved)) {
    co_await log_.wait_until_saved(unsaved_.front().last);
    copied = unsaved_.front().covered;
    // Most of the run has been cleared before, so only its part that is still dirty is looked at.
    if (const auto dirty = ledger_.dirty().next(copied.offset); dirty && cleans_ && !is_outdated())
      mark_copied(Range::between(dirty->offset, copied.end()));
    const uint64_t bytes = unsaved_.front().bytes;
    unsaved_bytes_ -= bytes;
    unsaved_.pop_front();
    if (!is_long_ && !log_.progress().in_first_copy) continue;
    unshipped_.push_back({log_.progress().position, bytes});
    unshipped_bytes_ += bytes;
  }
}

// What is shipped makes room for as much again, so a first copy takes what live writes leave of the uplink.
Task<> Copier::wait_for_uplink() {
  while (!is_outdated() && !log_.failure()) {
    for (; !unshipped_.empty() && unshipped_.front().by <= log_.progress().released; unshipped_.pop_front()) {
      shipped_.add(unshipped_.front().bytes);
      unshipped_bytes_ -= unshipped_.front().bytes;
    }
    const auto drains_in_time = static_cast<uint64_t>(shipped_.rate() * to_seconds(kFirstCopyLag));
    const uint64_t allowed = std::max(throttle_.head_start(), drains_in_time);
    if (unshipped_.empty() || unshipped_bytes_ + unsaved_bytes_ <= allowed) co_return;
    co_await log_.changed().wait_for(1s);
  }
}

}  // namespace varve::splitter
