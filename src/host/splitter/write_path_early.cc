// WritePath's part that gives the primary a batch while the log is still saving it, so that a commit waits
// for one sync and not for two in a row. See journal/primary-beside-the-journals.md.
#include "host/splitter/write_path.h"

namespace varve::splitter {

// After the whole site has lost power, an early write looks like one that every journal has dropped, so the
// host's downtime stays unproven. That is so anyway if it could have gone on alone. A recheck must first sum
// what a write replaces.
bool WritePath::is_time_for_early() const {
  const Note& note = ledger_.note();
  return rhythm_.is_steady() && (note.may_bypass || note.max_stall) && !note.recheck && is_note_fresh() &&
         primary_.takes_early_writes();
}

bool WritePath::may_go_early(const Change& change) const {
  return log_ != nullptr && ledger_.intents().allows_early(change.intent) && is_time_for_early();
}

std::span<WritePath::Change> WritePath::changes_of(const Flight& flight) {
  return queue_.all().subspan(flight.first - ended_, flight.edits.size());
}

Task<> WritePath::apply_early(Flight& flight) {
  unsaved_->add(flight.place, flight.edits);
  const Promise<> made;
  applier_.spawn(deliver(primary_.apply({flight.edits, line_, flight.place}), made));
  return finally(answer_once_saved(flight), made.get());
}

// Meanwhile the batch may be appended to another attachment, or its splitter may go alone.
Task<> WritePath::answer_once_saved(Flight& flight) {
  while (!is_ready(changes_of(flight).back())) co_await ready_.wait();
  co_await note_what_is_alone(changes_of(flight));
  const Change& last = changes_of(flight).back();
  if (!flight.count || last.state == State::kAlone) flight.count = count_after(last, /*with_pages=*/false);
  unsaved_->remove(flight.place);
  advanced_.notify();
  if (line_->note_saved(flight.place, prelude_of(flight))) co_await primary_.apply({{}, line_, flight.place});
}

// Such a batch never ends, as no unsaved change does. Its intents stay listed for the next start.
void WritePath::abandon_early(const Error& reason) {
  for (const Flight& flight : flights_) {
    if (is_ready(changes_of(flight).back())) continue;
    for (Change& change : changes_of(flight)) change.state = State::kUnsaved;
    std::vector<nbd::Ticket> tickets = line_->take_tickets(flight.place);
    answer_all(tickets, &reason);
  }
  unsaved_->abandon(reason);
}

Task<Bytes> WritePath::read(Range range) {
  const Bytes content = co_await primary_.read(range.offset, range.length);
  for (auto awaited = unsaved_->awaited_by(range); awaited; awaited = unsaved_->awaited_by(range, *awaited))
    co_await advanced_.wait();
  co_return content;
}

std::shared_ptr<const nbd::Source> WritePath::source() {
  std::shared_ptr<const nbd::Source> disk = primary_.source();
  if (!disk) return nullptr;
  std::shared_ptr<const nbd::Source> saved = source_.lock();
  if (!saved) source_ = saved = without_unsaved(std::move(disk), unsaved_);
  return saved;
}

}  // namespace varve::splitter
