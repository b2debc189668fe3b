#include "node/log/log_notes.h"

#include "node/log/noted_vouches.h"
#include "node/log/supervisor.h"
#include "stored/format/clock_readings.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr Duration kLookEvery = 20ms;
constexpr Duration kBetweenNotes = 200ms;
constexpr Duration kBetweenAllNodesNotes = 10ms;  // So that a large cluster does not load etcd more.
constexpr Duration kPatience = 5s;
constexpr size_t kMostNotedGaps = 16;
constexpr size_t kMostNotedWarnings = 4;

// Past the limit the last one grows, which only warns of more moments.
std::vector<Outage> warnings_since(const std::vector<Outage>& released, const std::vector<Outage>& committed,
                                   Timestamp until) {
  std::vector<Outage> news;
  for (const Outage& stretch : committed) {
    const auto known = std::ranges::lower_bound(released, stretch.from, {}, &Outage::from);
    if ((known != released.end() && *known == stretch) || stretch.from >= until) continue;
    if (news.size() < kMostNotedWarnings) news.push_back(stretch);
    news.back().to = stretch.to.value_or(until + 1ns);
  }
  return news;
}

std::vector<Outage> doubtful_times(const GroupState& state) {
  std::vector<Outage> times = unconfirmed_times(state);
  for (const Outage& stretch : unplaced_times(state)) insert_stretch(times, stretch);
  return times;
}

// Releases up to 0.3.0 kept it in three keys, and without hashes.
Task<LogNote> load_older_note(Kv& kv, GroupId group, NodeName leader) {
  const Served served = (co_await load<Served>(kv, served_key(group))).value;
  const Timestamp shipped = (co_await load<Timestamp>(kv, shipped_key(group))).value;
  auto reached = (co_await load<Reached>(kv, reached_key(leader))).value;
  const LogMark news{std::max(served.news, reached[group])};
  co_return LogNote{.last = news, .news = news, .time = std::max(served.time, shipped)};
}

const LogNote* find_note(const std::map<GroupId, LogNote>& notes, GroupId group) {
  const auto found = notes.find(group);
  return found == notes.end() ? nullptr : &found->second;
}

}  // namespace

NewRefusals refusals_since(const GroupState& released, const GroupState& committed) {
  NewRefusals news{.as_of = committed.position};
  const auto first = std::ranges::mismatch(committed.gaps, released.gaps).in1;
  for (auto gap = first; gap != committed.gaps.end() && news.gaps.size() < kMostNotedGaps; ++gap) {
    const Outage* known = find_outage(released.gaps, gap->from + 1ns);
    if (known == nullptr || *known != *gap) news.gaps.push_back(*gap);
  }
  if (committed.withheld != released.withheld) news.withheld = committed.withheld;
  return news;
}

LogNote make_note(Epoch epoch, const GroupState& committed, const GroupState& released) {
  return {epoch,
          committed.mark(),
          {committed.last_news, committed.news_hash},
          committed.time,
          refusals_since(released, committed),
          warnings_since(released.unproven_stretches(), committed.unproven_stretches(), committed.time),
          warnings_since(released.suspect, committed.suspect, committed.time),
          warnings_since(doubtful_times(released), doubtful_times(committed), committed.time)};
}

void add_verdicts(GroupState& state, const LogNote& note, const GroupState& released) {
  for (const Outage& stretch : note.unproven) insert_stretch(state.unproven, stretch);
  for (const Outage& stretch : note.suspect) insert_stretch(state.suspect, stretch);
  for (const Outage& stretch : note.unconfirmed) insert_stretch(state.unconfirmed, stretch);
  const std::vector<Outage>& gaps = note.refusals.gaps;
  for (const Outage& gap : gaps) insert_stretch(state.gaps, gap);
  if (gaps.size() == kMostNotedGaps)  // Any later moment may have been in one that it had no room for.
    insert_stretch(state.gaps, {std::max(gaps.back().from, released.time)});
  if (!note.refusals.withheld) return;
  for (const auto& [host, stretches] : *note.refusals.withheld) {
    for (const Outage& stretch : stretches) insert_stretch(state.withheld[host], stretch);
  }
}

Task<Versioned<LogNote>> load_note(Kv& kv, GroupId group, Placement placement) {
  if (placement.open.epoch == Epoch{}) co_return Versioned<LogNote>{};
  const auto [notes, revision] = co_await load<std::map<GroupId, LogNote>>(kv, notes_key(placement.leader()));
  if (const LogNote* note = find_note(notes, group); note != nullptr && note->epoch == placement.open.epoch)
    co_return Versioned<LogNote>{*note, revision};
  if (placement.opened.epoch == placement.open.epoch)
    co_return Versioned<LogNote>{placement.opened, revision};
  co_return Versioned<LogNote>{co_await load_older_note(kv, group, placement.leader()), revision};
}

LogNotes::LogNotes(LogContext& context, const Supervisor& supervisor)
    : context_(context), supervisor_(supervisor) {
  context.notes = this;
  tasks_.spawn(repeat("noting the logs' progress", kBetweenNotes, [this] { return run(); }));
}

// A successor's swap fails if the note has changed since it read it. So it honours each note that came first.
Task<> LogNotes::cover(const Leader& leader, Timestamp time) {
  const GroupId group = leader.group().id;
  for (const Instant deadline = now() + kPatience; now() < deadline;) {
    const Epoch epoch = leader.placement().open.epoch;
    if (leader.deposed() || context_.copies.has_gone_back({group, epoch}))
      throw Error(ErrorCode::kNotLeader, "{} no longer leads {}", context_.self, leader.group().name);
    const LogNote* note = find_note(stored_, group);
    if (note != nullptr && note->epoch == epoch && note->time >= time) {
      const Placement current = (co_await load<Placement>(context_.kv, placement_key(group))).value;
      if (current.open.epoch == epoch && !has_new_vouches(current)) co_return;
      if (current.open.holders.empty() || current.leader() != context_.self)
        throw Error(ErrorCode::kNotLeader, "the log of {} has moved on", leader.group().name);
    } else {
      wanted_[group] = std::max(wanted_[group], time);
      has_news_ = true;
      asked_.notify();
    }
    co_await changed_.wait_for(kLookEvery);
  }
  throw Error(ErrorCode::kUnavailable, "etcd does not take a note of the log of {}", leader.group().name);
}

bool LogNotes::has_made(GroupId group, const LogNote& note) const {
  const auto is_in = [&](const Notes& notes) { return notes.contains(group) && notes.at(group) == note; };
  return is_in(stored_) || (sent_ && is_in(*sent_));
}

Task<> LogNotes::run() {
  while (true) {
    if (!revision_) co_await reload();
    has_news_ = true;
    while (!sent_ && !(has_news_ && is_any_due(false))) {
      has_news_ = false;
      co_await asked_.wait_for(kLookEvery);
    }
    if (!sent_) sent_ = draft();
    const Instant began = now();
    revision_ = co_await replace(context_.kv, notes_key(context_.self), revision_.value(), sent_.value());
    if (!revision_) continue;
    stored_ = std::exchange(sent_, std::nullopt).value();
    changed_.notify();
    co_await rest(now() - began);
  }
}

// However many wait, a successor's swap gets its turn between two notes.
Task<> LogNotes::rest(Duration last_write) {
  const auto nodes = static_cast<int64_t>(context_.directory.nodes().all().size());
  const Instant until = now() + std::max(kBetweenNotes, nodes * kBetweenAllNodesNotes);
  co_await sleep_for(std::min(last_write, kBetweenNotes));
  while (now() < until && !is_any_due(true)) co_await asked_.wait_for(kLookEvery);
}

// Only this process writes the notes of its epochs. So one that it does not remember shows that it has gone
// back to a snapshot.
Task<> LogNotes::reload() {
  auto [notes, revision] = co_await load<Notes>(context_.kv, notes_key(context_.self));
  for (const auto& [group, note] : notes) {
    if (!has_made(group, note)) context_.copies.go_back({group, note.epoch});
  }
  stored_ = std::move(notes);
  revision_ = revision;
  sent_.reset();
  changed_.notify();
}

bool LogNotes::may_note(const Leader& leader) const {
  const StreamId stream{leader.group().id, leader.placement().open.epoch};
  const LogNote* note = find_note(stored_, stream.group);
  return !context_.copies.has_gone_back(stream) &&
         (note == nullptr || epoch_count(note->epoch) <= epoch_count(stream.epoch));
}

bool LogNotes::is_due(const Leader& leader, bool only_if_urgent) const {
  if (!may_note(leader)) return false;
  const LogNote* note = find_note(stored_, leader.group().id);
  const bool is_first = note == nullptr || note->epoch != leader.placement().open.epoch;
  const auto wanted = wanted_.find(leader.group().id);
  if (wanted != wanted_.end() && (is_first || note->time < std::min(wanted->second, leader.committed().time)))
    return true;
  if (is_first) note = &leader.placement().opened;
  if (note->news.position >= leader.committed().last_news) return false;
  if (!only_if_urgent) return true;
  const NewRefusals refusals = refusals_since(leader.released(), leader.committed());
  return refusals.gaps != note->refusals.gaps || refusals.withheld != note->refusals.withheld;
}

bool LogNotes::is_any_due(bool only_if_urgent) const {
  return std::ranges::any_of(supervisor_.leaders(),
                             [&](const auto& leader) { return is_due(*leader, only_if_urgent); });
}

// A note stays until its epoch is over. The placement of the next one has taken it over.
LogNotes::Notes LogNotes::draft() const {
  Notes notes = stored_;
  std::erase_if(notes, [&](const auto& entry) {
    const Placement* placement = supervisor_.placement(entry.first);
    return placement != nullptr &&
           (placement->deleted || epoch_count(placement->open.epoch) > epoch_count(entry.second.epoch));
  });
  for (const auto& leader : supervisor_.leaders()) {
    if (may_note(*leader))
      notes[leader->group().id] =
          make_note(leader->placement().open.epoch, leader->committed(), leader->released());
  }
  return notes;
}

}  // namespace varve
