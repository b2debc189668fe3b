#include "node/log/leftovers.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "node/catalogue/continuity.h"
#include "node/catalogue/ownership.h"
#include "node/catalogue/stray_list.h"
#include "node/log/epoch_ends.h"
#include "node/log/log_notes.h"
#include "stored/format/lz4_record.h"

namespace varve {
namespace {

constexpr size_t kReadBytes = kMiB;

// A record that its disk cannot read keeps all later ones in the journal, so in the end it counts as lost.
constexpr Duration kLongestRestFromUnreadable = 1min;
constexpr Duration kUnreadableIsLostAfter = 10min;

class Sweep {
 public:
  Sweep(LogContext& context, StreamId stream, Placement placement, GroupState released,
        Leftovers::Progress& progress)
      : context_(context),
        stream_(stream),
        placement_(std::move(placement)),
        released_(std::move(released)),
        end_(find_end(placement_, stream.epoch)),
        progress_(progress) {}

  Task<> run() {
    const Position taken = co_await last_taken();
    trim(std::min(taken, released_.position));
    const auto is_needed = [&](const LogSpan& span) {
      return span.epoch == stream_.epoch && span.last > released_.position;
    };
    const auto held = context_.journal.streams().find(stream_);
    if (held == context_.journal.streams().end() || std::ranges::any_of(placement_.closed, is_needed))
      co_return;
    const StreamExtent extent = held->second;
    if (context_.bucket && !co_await store_strays(std::max(extent.first, taken + 1), extent.last)) co_return;
    trim(extent.last);
  }

 private:
  Task<Position> last_taken() {
    if (!end_) co_return Position{};
    const HoldsRequest has_last{stream_, end_->last.position, end_->last};
    if (end_->last.position > end_->shared && co_await context_.copies.handle(has_last))
      co_return end_->last.position;
    co_return end_->shared;
  }

  // False if some of them cannot be judged yet.
  Task<bool> store_strays(Position next, Position last) {
    StrayWriter writer(context_.bucket.value(), stream_.group);
    writer.see(released_);
    while (next <= last) {
      std::vector<Record> records = co_await read(next);
      next = next + std::max<size_t>(records.size(), 1);
      for (Record& record : records) {
        writer.see(record);
        if (!is_of_application(record) || was_sent_again(record)) continue;
        record.time = date_of(record);
        if (!co_await can_judge(record)) co_return false;
        if (!may_be_lost(record.time) || (record.expanded_checksum && !expand_payload(record))) continue;
        if (!writer.has_room_for(record)) {
          co_await store(writer);
          trim(record.position - 1);
        }
        writer.add(std::move(record));
      }
    }
    if (!writer.empty()) co_await store(writer);
    co_return true;
  }

  // None at a hole.
  Task<std::vector<Record>> read(Position from) {
    try {
      co_return co_await context_.journal.read(stream_, from, kReadBytes);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kFailed) note_unreadable(from);
    }
    co_await yield();
    co_return std::vector<Record>();
  }

  void note_unreadable(Position position) {
    if (!progress_.unreadable_since) progress_.unreadable_since = now();
    const Duration failing_for = now() - *progress_.unreadable_since;
    if (failing_for >= kUnreadableIsLostAfter) return;
    progress_.rests_until = now() + std::min(failing_for, kLongestRestFromUnreadable);
    first_unread_ = std::min(first_unread_, position);
  }

  // A session's records enter the log in order and once each, and a loss ends the session.
  bool was_sent_again(const Record& write) const {
    const auto found = released_.volumes.find(write.volume);
    if (!end_ || found == released_.volumes.end()) return false;
    const VolumeState& volume = found->second;
    return volume.session != Session{} && volume.session_began <= end_->shared &&
           write.write <= volume.last_write;
  }

  // Its leader's clock may have been ahead, and the reading that said so lost with it. But no write of an
  // epoch is saved after the next has opened, so one that the log has lost is missing from that moment.
  Timestamp date_of(const Record& write) const {
    const Timestamp ended = ended_by(placement_, stream_.epoch, write.position);
    return ended < write.time && find_outage(inexact_, ended) != nullptr ? ended : write.time;
  }

  // The released state must have all that the leader has found out about this epoch. A label from the future
  // is not waited for.
  Task<bool> can_judge(const Record& write) {
    if (!progress_.awaited) {
      const Position news = (co_await load_note(context_.kv, stream_.group, placement_)).value.news.position;
      progress_.awaited = std::max(news, end_.value_or(EpochEnd{}).last.position + 1);
    }
    if (released_.position < *progress_.awaited) co_return false;
    if (released_.time < write.time && write.time <= context_.clock.time()) co_return false;
    if (!dropped_) dropped_ = (co_await load_strays(context_.kv, strays_folder(stream_.group))).dropped;
    co_return true;
  }

  bool may_be_lost(Timestamp time) const {
    const Outage* stretch = find_outage(inexact_, time);
    const auto covers = [&](const StrayName& name) { return name.first <= time && time <= name.last; };
    if (stretch == nullptr || std::ranges::any_of(dropped_.value(), covers)) return false;
    if (end_) return true;
    // Most of an unknown epoch was shipped, so a first copy alone is no sign of a loss.
    const auto began_before = [&](const Outage& doubt) {
      return stretch->from <= doubt.from && doubt.from < time;
    };
    return time > released_.time || std::ranges::any_of(lost_, began_before) ||
           std::ranges::any_of(unproven_, began_before);
  }

  // The store may have been running without its disk, so the object must show beside the cluster's stamps.
  Task<> store(StrayWriter& writer) {
    const Bucket bucket = context_.bucket.value();
    co_await confirm_ownership(context_.kv, bucket);
    const ListedObject object = co_await writer.store();
    co_await confirm_ownership(context_.kv, bucket);
    if (!co_await has_object(bucket, object.key))
      throw Error(ErrorCode::kUnavailable, "the store has not kept {}", object.key);
    co_await enter_strays(context_.kv, object);
    spdlog::warn("{}: {} of writes that history may lack are kept for `varve rescue`", placement_.group,
                 format_size(object.size));
  }

  void trim(Position through) { context_.journal.trim(stream_, std::min(through, first_unread_ - 1)); }

  LogContext& context_;
  StreamId stream_;
  Placement placement_;
  GroupState released_;
  std::optional<EpochEnd> end_;
  Leftovers::Progress& progress_;
  std::vector<Outage> inexact_ = inexact_stretches(released_);
  std::vector<Outage> lost_ = released_.gaps_and_withheld();
  std::vector<Outage> unproven_ = released_.unproven_stretches();
  std::optional<std::vector<StrayName>> dropped_;
  Position first_unread_ = kEveryPosition;
};

}  // namespace

void Leftovers::sweep(StreamId stream, Placement placement, GroupState released) {
  Progress& progress = streams_[stream];
  if (now() < progress.rests_until || std::exchange(progress.is_running, true)) return;
  tasks_.spawn(run(stream, std::move(placement), std::move(released)));
}

Task<> Leftovers::run(StreamId stream, Placement placement, GroupState released) {
  const auto turn = co_await turn_.acquire();
  Progress& progress = streams_.at(stream);
  const std::string group = placement.group;
  try {
    Sweep sweep(context_, stream, std::move(placement), std::move(released), progress);
    co_await sweep.run();
  } catch (const Error& error) {
    if (std::exchange(progress.trouble, error.what()) != error.what())
      spdlog::warn("{}: writes that history may lack stay in the journal: {}", group, error.what());
  }
  progress.is_running = false;
  if (!context_.journal.streams().contains(stream)) streams_.erase(stream);
}

}  // namespace varve
