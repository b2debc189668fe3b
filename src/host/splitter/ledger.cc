#include "host/splitter/ledger.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kCoarseGranules = 1 << 18;
constexpr uint64_t kFineGranules = 1 << 22;
constexpr uint64_t kHostsFineGranules = 1 << 26;

DirtyMap coarse_map(uint64_t size) { return {size, 256 * kKiB, kCoarseGranules}; }

}  // namespace

Ledger::Ledger(Disk& disk, std::string file, size_t volumes)
    : disk_(disk), file_(std::move(file)), volumes_(volumes), dirty_(fine_map(0)), coarse_(coarse_map(0)) {
  saver_.spawn(keep_saving());
}

DirtyMap Ledger::fine_map(uint64_t size) const {
  return {size, 4 * kKiB, std::clamp(kHostsFineGranules / volumes_, kCoarseGranules, kFineGranules)};
}

Task<> Ledger::load(uint64_t size) {
  note_ = co_await stored_.load();
  const Session last = note_.sessions.empty() ? Session{} : note_.sessions.back();
  Tally::Count tallied = co_await tally_.open(disk_, file_ + ".tally", last);
  co_await intents_.open(disk_, file_ + ".intents", last);
  note_.acknowledged = std::max({note_.acknowledged, tallied.acknowledged, intents_.left_acknowledged()});
  if (tallied.sighting.at.write > note_.sighting.at.write) {
    tallied.sighting.traces = note_.sighting.traces;
    note_.sighting = std::move(tallied.sighting);
  }
  if (!note_.recheck) co_await overwritten_.discard();
  dirty_ = fine_map(size);
  dirty_.mark(note_.dirty);
  coarse_ = coarse_map(size);
  coarse_.mark(dirty_);
  saved_max_stall_ = note_.max_stall.has_value();
}

WriteId Ledger::noted() const {
  const Tally::Count& tallied = tally_.synced();
  return std::max(saved_acknowledged_,
                  tallied.session == note_.sessions.back() ? tallied.acknowledged : WriteId{});
}

void Ledger::mark_dirty(Range range) {
  dirty_.mark(range);
  if (coarse_.mark(range)) ++version_;
  ++generation_;
  dirtied_.notify();
}

void Ledger::mark_copied(Range range) {
  dirty_.clear(range);
  coarse_is_stale_ = true;
}

void Ledger::resize(uint64_t size) {
  const DirtyMap before = std::exchange(dirty_, fine_map(size));
  dirty_.mark(before);
  coarse_ = coarse_map(size);
  coarse_.mark(dirty_);
  ++generation_;
  ++version_;
}

Task<> Ledger::save() { co_await wait_until_saved(++version_); }

Task<> Ledger::try_to_save() {
  const uint64_t failures = failures_;
  const uint64_t version = begin_save();
  while (!has_saved(version) && failures_ == failures && saving_for() < kPatienceWithState)
    co_await changed_.wait_for(kPatienceWithState - saving_for());
}

uint64_t Ledger::begin_save() {
  changed_.notify();
  return wanted_ = ++version_;
}

Task<> Ledger::get_ahead() {
  // A bypass is dated, so its gap need not begin where a doubt did.
  const bool found_loss = note_.found_loss || !note_.went_alone || !note_.may_bypass || note_.max_stall;
  if (!note_.ahead || note_.found_loss != found_loss) ++version_;
  note_.ahead = true;
  note_.found_loss = found_loss;
  co_await wait_until_saved(version_);
}

Task<> Ledger::wait_until_saved(uint64_t version) {
  if (saved_ >= version) co_return;
  wanted_ = std::max(wanted_, version);
  changed_.notify();
  for (const uint64_t failures = failures_; saved_ < version; co_await changed_.wait()) {
    if (failures_ != failures) std::rethrow_exception(failure_);
  }
}

Task<> Ledger::keep_saving() {
  while (true) {
    while (wanted_ <= saved_) co_await changed_.wait();
    if (std::exchange(coarse_is_stale_, false)) {
      coarse_ = coarse_map(dirty_.size());
      coarse_.mark(dirty_);
    }
    const uint64_t version = version_;
    note_.dirty = coarse_.store();
    Note saving = note_;
    saving.saved_at = std::max(note_.saved_at, runtime().wall_time());  // The clock may have been set back.
    saved_max_stall_ = saved_max_stall_ || saving.max_stall;
    saving_since_ = now();
    try {
      co_await stored_.save(saving);
      saved_max_stall_ = saving.max_stall.has_value();
      saved_acknowledged_ = saving.acknowledged;
      saved_ = version;
      note_.saved_at = saving.saved_at;
    } catch (const Error&) {
      failure_ = std::current_exception();
      ++failures_;
      wanted_ = saved_;
    }
    saving_since_.reset();
    changed_.notify();
  }
}

void Ledger::note_lost_sum() {
  if (note_.recheck && std::exchange(note_.recheck->has_every_sum, false)) begin_save();
}

}  // namespace varve::splitter
