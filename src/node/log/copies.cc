#include "node/log/copies.h"

#include <spdlog/spdlog.h>

#include "node/log/epoch_ends.h"
#include "node/log/successors.h"
#include "stored/format/strays.h"

namespace varve {
namespace {

constexpr double kSpareCopyLimit = 0.86;
constexpr Duration kLostTrimNoticed = 60s;  // Unless the journal is filling.
constexpr Duration kRoomIsKeptFor = 60s;
constexpr Duration kSlowSync = 500ms;

void verify(std::span<const Record> records) {
  for (size_t i = 0; i < records.size(); ++i) {
    if (records[i].position != records[0].position + i || !records[i].is_intact()) {
      throw Error(ErrorCode::kDamaged, "record {} arrived damaged", records[i].position);
    }
  }
}

bool follow_from(LogMark end, std::span<const Record> records) {
  return std::ranges::all_of(
      records, [&](const Record& record) { return record.may_follow(std::exchange(end, record.mark())); });
}

// Whether all that the stream has at those positions is known to be the same.
Task<bool> continues(Copies& copies, const Journal& journal, StreamId stream,
                     std::span<const Record> records) {
  const auto held = journal.streams().find(stream);
  if (held == journal.streams().end() || held->second.last < records.front().position ||
      held->second.first > records.back().position)
    co_return true;
  const Record& last =
      records[std::min(held->second.last, records.back().position) - records.front().position];
  co_return co_await copies.handle(HoldsRequest{stream, last.position, last.mark()});
}

// A leader that has gone back may have ended the epoch with records of its own, where this node has saved
// writes.
Task<std::vector<Record>> displaced_writes(Journal& journal, StreamId stream,
                                           std::span<const Record> records) {
  std::vector<Record> writes;
  for (size_t next = 0; next < records.size();) {
    try {
      for (Record& held : co_await journal.read(stream, records[next].position, kMiB)) {
        if (next == records.size()) break;
        const LogMark other = records[next++].mark();
        if (held.mark().contradicts(other) && is_of_application(held)) writes.push_back(std::move(held));
      }
    } catch (const Error&) {
      ++next;
    }
  }
  co_return writes;
}

}  // namespace

Copies::Copies(Journal& journal) : journal_(journal) {
  journal_.on_synced(std::bind_front(&Copies::note_synced, this));
}

Task<OpenReply> Copies::handle(OpenRequest request) {
  if (live_.contains(request.stream) || journal_.streams().contains(request.stream)) {
    throw Error(ErrorCode::kExists, "this epoch has been opened before");
  }
  std::vector<Record> opening = {request.snapshot};
  verify(opening);
  verify(request.tail);
  // The opening goes first, since it tells a later seal where the tail came from.
  co_await parallel_for(2, 2, [&](size_t part) {
    return part == 1 ? persist_missing({request.stream.group, request.tail_epoch}, std::move(request.tail),
                                       Journal::Room::kEmergency)
                     : persist(request.stream, std::move(opening), Journal::Room::kEmergency);
  });
  Live& live = live_[request.stream];
  live.committed.apply(request.snapshot);
  live.synced = request.snapshot.position;
  co_return OpenReply{journal_.identity(request.stream), life_, fullness(), runtime().wall_time()};
}

Copies::Live& Copies::open_epoch(const AppendFrame& head) {
  const auto found = live_.find({head.group, head.epoch});
  if (found != live_.end() && head.committed > found->second.synced) go_back(found->first);
  if (found == live_.end() || found->second.has_gone_back)
    throw Error(ErrorCode::kNotFound, "this node is no longer in the epoch");
  Live& live = found->second;
  if (live.sealed) throw Error(ErrorCode::kFenced, "the epoch is sealed");
  if (journal_.failed()) throw Error(ErrorCode::kFailed, "this node's journal has failed");
  while (!live.tail.empty() && live.committed.position < head.committed)
    live.committed.apply(live.tail.take_front());
  return live;
}

void Copies::receive(WireLink& link, const WireFrame& frame, std::span<Record> records) {
  const auto& head = std::get<AppendFrame>(frame.body);
  Live& live = open_epoch(head);
  live.leader.update(link, frame);
  verify(records);
  const bool is_asked = live.arriving.add(records, live.end()) || records.empty();
  const Timestamp wall_time = runtime().wall_time();
  const auto ready = live.arriving.ready();
  const auto late = std::ranges::find_if(ready, [&](const Record& record) {
    return record.position > head.confirmed && wall_time - record.time > head.allowance;
  });
  const auto fitting = static_cast<size_t>(late - ready.begin());
  try {
    if (live.arriving.bytes() > kMaxBytesAhead)
      throw Error(ErrorCode::kUnavailable, "earlier records have not arrived");
    if (!follow_from({live.end(), live.hash_at(live.end())}, ready)) {
      live.sealed = true;
      throw Error(ErrorCode::kExists, "this node has another record {}", live.end());
    }
    extend(head, live, ready.first(fitting));
  } catch (const Error& error) {
    live.arriving = {};
    return live.leader.refuse(error);  // Its newest channel may have sent some of those.
  }
  for (size_t i = 0; i < fitting; ++i) {
    const Record record = live.arriving.take_ready();
    if (record.position <= head.confirmed) continue;
    const Duration lateness = std::clamp<Duration>(wall_time - record.time, 0s, kLongestAllowance);
    live.harmless_after = std::max(live.harmless_after, record.time + (2 * lateness));
  }
  if (is_asked || !live.arriving.ready().empty()) answer(live);
}

void Copies::append(const AppendFrame& head, std::span<const Record> records) {
  Live& live = open_epoch(head);
  while (!records.empty() && records.front().position <= live.end()) records = records.subspan(1);
  extend(head, live, records);
}

void Copies::extend(const AppendFrame& head, Live& live, std::span<const Record> records) {
  if (records.empty()) return;
  invariant(records.front().position == live.end() + 1, "a copy grows without holes");
  need_room(records, kAppendLimit);
  journal_.queue({head.group, head.epoch}, records);
  for (const Record& record : records) live.tail.push_back(record);
  const size_t bytes = footprint_of(records);
  if (bytes > kLargeRecord) live.room = 0;
  intake_.add_new(head.group, bytes);
  intake_.add_stored(bytes);
  live.rate = head.rate;
  live.heard = now();
}

void Copies::follow(StreamId stream, std::function<void(LogMark)> on_synced) {
  if (const auto live = live_.find(stream); live != live_.end())
    live->second.own_leader = std::move(on_synced);
}

void Copies::note_synced(StreamId stream, Position through) {
  const auto found = live_.find(stream);
  if (found == live_.end() || through > found->second.end()) return;
  Live& live = found->second;
  live.synced = through;
  live.own_leader ? live.own_leader({through, live.hash_at(through)}) : answer(live);
}

void Copies::answer(const Live& live) {
  const Pressure own = pressure();
  const auto held = live.arriving.ready();
  live.leader.answer(SyncedFrame{live.synced, own.fullness, own.group_limit, live.hash_at(live.synced),
                                 runtime().wall_time(), held.empty() ? Position{} : held.back().position});
}

void Copies::go_back(StreamId stream) {
  const auto live = live_.find(stream);
  if (live == live_.end() || std::exchange(live->second.has_gone_back, true)) return;
  live->second.sealed = true;
  spdlog::error("this node has gone back in time: it has forgotten records of group {:x}", stream.group);
}

bool Copies::has_gone_back(StreamId stream) const {
  const auto live = live_.find(stream);
  return live != live_.end() && live->second.has_gone_back;
}

Task<SealReply> Copies::handle(SealRequest request) {
  SealReply reply{.journal = journal_.identity(request.stream)};
  if (const auto live = live_.find(request.stream); live != live_.end()) {
    live->second.sealed = true;
    const auto tail = live->second.tail.all();
    reply.has_gone_back = live->second.has_gone_back;
    reply.harmless_after = live->second.harmless_after;
    if (!reply.has_gone_back) reply.live = {live->second.committed, {tail.begin(), tail.end()}};
  }
  if (const auto extent = journal_.streams().find(request.stream); extent != journal_.streams().end()) {
    reply.extent = extent->second;
  }
  reply.has_later_try = !tries_after(request.stream).empty();
  reply.later_until = co_await successors_until(journal_, std::move(request));
  co_return reply;
}

// Throws as Journal::read() unless the stream has that very record.
Task<> Copies::require(StreamId stream, LogMark mark) {
  if (mark.hash == 0) co_return;
  if (const auto found = live_.find(stream); found != live_.end()) {
    const Live& live = found->second;
    if (live.committed.position <= mark.position && mark.position <= live.synced &&
        live.hash_at(mark.position) == mark.hash)
      co_return;
  }
  if ((co_await journal_.read(stream, mark.position, 1)).front().mark() != mark)
    throw Error(ErrorCode::kNotFound, "this node has another record {}", mark.position);
}

Task<bool> Copies::handle(IsOpenRequest request) {
  const auto found = live_.find(request.stream);
  co_return found != live_.end() && !found->second.sealed;
}

Task<bool> Copies::handle(KeepRoomRequest request) {
  const auto found = live_.find(request.stream);
  if (found == live_.end()) co_return true;  // The record's refusal will tell its leader why.
  found->second.room = 0;
  uint64_t wanted = request.bytes;
  for (const auto& [stream, live] : live_) {
    if (stream.group != request.stream.group && !live.sealed && now() < live.room_until) wanted += live.room;
  }
  if (!has_room(wanted, kAppendLimit)) co_return false;
  found->second.room = request.bytes;
  found->second.room_until = now() + kRoomIsKeptFor;
  co_return true;
}

Task<std::vector<Record>> Copies::handle(FetchRequest request) {
  co_await require(request.stream, request.end);
  co_return co_await journal_.read(request.stream, request.from, std::min(request.max_bytes, kMaxWriteSize));
}

Task<uint64_t> Copies::handle(StoreRequest request) {
  verify(request.records);
  need_room(request.records, kSpareCopyLimit);
  co_await persist_missing(request.stream, std::move(request.records));
  co_return journal_.identity(request.stream);
}

Task<bool> Copies::handle(HoldsRequest request) {
  if (journal_.failed() || !journal_.holds(request.stream, request.first, request.end.position))
    co_return false;
  try {
    co_await require(request.stream, request.end);
  } catch (const Error&) {
    co_return false;
  }
  co_return true;
}

Task<Done> Copies::handle(TrimRequest request) {
  trim(request);
  last_release_ = now();
  co_return Done{};
}

std::vector<StreamId> Copies::tidy(GroupId group, const Placement& placement, Position released,
                                   const NodeName& self) {
  // An epoch with a later count may be in the making.
  const auto is_over = [&](Epoch epoch) {
    return placement.deleted ||
           (epoch != placement.open.epoch && epoch_count(epoch) <= epoch_count(placement.open.epoch));
  };
  std::erase_if(live_,
                [&](const auto& entry) { return entry.first.group == group && is_over(entry.first.epoch); });
  trim(make_trim(group, placement, released, self));
  const std::set<Epoch> unheard = placement.unheard_epochs(self);
  std::vector<StreamId> left;
  for (const StreamId stream : streams_of(group)) {
    // An etcd that has gone back has forgotten later epochs, and its log has jumped past them.
    const bool is_passed =
        placement.open.epoch != Epoch{} && journal_.streams().at(stream).last < placement.open.first;
    if (placement.deleted) {
      journal_.trim(stream, kEveryPosition);
    } else if ((is_over(stream.epoch) || is_passed) && !unheard.contains(stream.epoch)) {
      left.push_back(stream);
    }
  }
  return left;
}

std::set<StreamId> Copies::tries_after(StreamId open) const {
  std::set<StreamId> tries;
  for (const StreamId stream : streams_of(open.group)) {
    if (epoch_count(stream.epoch) == epoch_count(open.epoch) + 1 &&
        journal_.streams().at(stream).is_only_opened())
      tries.insert(stream);
  }
  return tries;
}

void Copies::drop(const std::set<StreamId>& tries) {
  for (const StreamId stream : tries) {
    journal_.trim(stream, kEveryPosition);
    live_.erase(stream);
  }
}

void Copies::trim(const TrimRequest& request) {
  const GroupId group = request.group;
  for (const StreamId stream : streams_of(group)) {
    if (const auto through = request.through.find(stream.epoch); through != request.through.end()) {
      journal_.trim(stream, through->second);
    } else if (const StreamExtent& held = journal_.streams().at(stream); held.is_only_opened()) {
      journal_.trim(stream, std::min(held.last, request.released));
    }
  }
  for (auto it = live_.lower_bound({group, {}}); it != live_.end() && it->first.group == group; ++it)
    it->second.trimmed = now();
}

std::optional<GroupState> Copies::committed(StreamId stream) const {
  const auto found = live_.find(stream);
  return found == live_.end() ? std::nullopt : std::optional(found->second.committed);
}

std::set<GroupId> Copies::groups() const {
  std::set<GroupId> groups;
  for (const auto& [stream, extent] : journal_.streams()) groups.insert(stream.group);
  for (const auto& [stream, live] : live_) groups.insert(stream.group);
  return groups;
}

std::vector<GroupId> Copies::untidy_groups(const std::function<bool(StreamId)>& is_open) const {
  const Duration patience = fullness() < Intake::kSlowFrom / 2 ? kLostTrimNoticed : kLostTrimNoticed / 12;
  std::set<GroupId> untidy;
  for (const auto& [stream, extent] : journal_.streams()) {
    if (!live_.contains(stream)) untidy.insert(stream.group);
  }
  for (const auto& [stream, live] : live_) {
    if (!is_open(stream) || now() - live.trimmed >= patience) untidy.insert(stream.group);
  }
  return {untidy.begin(), untidy.end()};
}

double Copies::write_rate() const {
  std::map<GroupId, double> rates;  // Of each group's newest epoch.
  for (const auto& [stream, live] : live_)
    rates[stream.group] = live.sealed || now() - live.heard > 1s ? 0 : live.rate;
  double total = 0;
  for (const auto& [group, rate] : rates) total += rate;
  return total;
}

bool Copies::disk_slow() const { return now() - journal_.waiting_since().value_or(now()) > kSlowSync; }

std::vector<StreamId> Copies::streams_of(GroupId group) const {
  std::vector<StreamId> streams;
  const auto& all = journal_.streams();
  for (auto it = all.lower_bound({group, {}}); it != all.end() && it->first.group == group; ++it) {
    streams.push_back(it->first);
  }
  return streams;
}

bool Copies::has_room(uint64_t bytes, double limit) const {
  return static_cast<double>(journal_.used() + bytes) <= limit * static_cast<double>(journal_.capacity());
}

void Copies::need_room(std::span<const Record> records, double limit) const {
  if (!has_room(footprint_of(records), limit)) throw Error(ErrorCode::kNoSpace, "the journal is full");
}

Task<> Copies::persist(StreamId stream, std::vector<Record> records, Journal::Room room) {
  intake_.add_stored(footprint_of(records));
  return journal_.append(stream, std::move(records), room);
}

Task<> Copies::persist_missing(StreamId stream, std::vector<Record> records, Journal::Room room) {
  if (records.empty() ||
      co_await handle(HoldsRequest{stream, records.front().position, records.back().mark()}))
    co_return;
  if (!co_await continues(*this, journal_, stream, records)) {
    // No log has the next tag, so that stream is swept like any that the placement does not know.
    const StreamId aside{stream.group, Epoch{stream.epoch.value + 1}};
    for (Record& write : co_await displaced_writes(journal_, stream, records))
      co_await journal_.fill_in(aside, {std::move(write)}, room);
  }
  intake_.add_stored(footprint_of(records));
  co_await journal_.fill_in(stream, std::move(records), room);
}

}  // namespace varve
