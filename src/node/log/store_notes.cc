#include "node/log/store_notes.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "node/log/leader.h"
#include "node/log/log_notes.h"
#include "stored/catalogue/envelope.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr size_t kEpochsAtOnce = 8;

std::array<std::string, 2> with_copy(const std::string& key) { return {key, key + "-copy"}; }

}  // namespace

std::string StoreNotes::key_of(Epoch epoch, uint64_t number) const {
  return fmt::format("{}/{:016x}-{:08x}", served_key(leader_.group().id), epoch, number);
}

void StoreNotes::doubt_every_epoch() {
  doubted_epoch_ = leader_.placement().open.epoch;
  ++doubts_;
}

void StoreNotes::follow_epoch() {
  if (std::exchange(epoch_, leader_.placement().open.epoch) == leader_.placement().open.epoch) return;
  count_ = 0;
  noted_news_ = {};
  sent_.reset();
}

// Its count is zero if there is no such note.
Task<StoreNotes::Newest> StoreNotes::load(Epoch epoch, uint64_t number) const {
  const Bucket& bucket = context_.bucket.value();
  const auto keys = with_copy(key_of(epoch, number));
  Newest found;
  co_await parallel_for(keys.size(), keys.size(), [&](size_t index) -> Task<> {
    const std::optional<Bytes> stored = co_await bucket.store.get(keys.at(index), Urgency::kMetadata);
    if (!stored) co_return;
    found.count = number + 1;
    try {
      found.note = decode<LogNote>(unwrap(bucket.key, keys.at(index), *stored));
    } catch (const Error& error) {
      spdlog::warn("{}: {}", keys.at(index), error.what());
    }
  });
  co_return found;
}

Task<StoreNotes::Newest> StoreNotes::find_newest(Epoch epoch) const {
  Newest newest;
  for (std::optional<uint64_t> absent; newest.count != absent;) {
    const uint64_t number = absent ? std::midpoint(newest.count, *absent) : 2 * newest.count;
    Newest found = co_await load(epoch, number);
    if (found.count == 0) absent = number;
    newest.count = std::max(newest.count, found.count);
    if (found.note) newest.note = std::move(found.note);
  }
  co_return newest;
}

Task<std::optional<Record>> StoreNotes::first_record_from(Position position) {
  std::vector<Record> records = co_await leader_.read(position, 1);
  if (records.empty()) co_return std::nullopt;
  co_return std::move(records.front());
}

// The hosts' word decides the moments after the gap, as after any recovery.
Task<> StoreNotes::refuse_if_lost(LogNote note) {
  Position kept = leader_.released().position;
  Outage gap{leader_.released().time, note.time + 1ns};
  if (note.news.position <= kept || note.time <= gap.from) co_return;  // It was compared before that shipped.
  std::optional<Record> after = co_await first_record_from(note.news.position);
  if (after && LogMark{after->position, after->hash} == note.news) co_return;

  // A log that went back with its memory has used the lost positions again, at later times.
  for (Position end = note.news.position; kept + 1 < end;) {
    const Position middle{std::midpoint(kept.value + 1, end.value - 1)};
    std::optional<Record> record = co_await first_record_from(middle);
    if (record && record->position < end && record->time <= note.time) {
      std::tie(kept, gap.from) = std::tie(record->position, record->time);
    } else {
      end = middle;
      after = std::move(record);
    }
  }
  if (after) gap.to = std::max(gap.to.value(), after->time);
  spdlog::error("{}: the journals have lost what a reader was given, so that is a gap", leader_.group().name);
  co_await leader_.skip_to(gap.to.value());
  co_await leader_.amend([&](GroupState& state) {
    insert_stretch(state.gaps, gap);
    return true;
  });
}

Task<> StoreNotes::compare() {
  if (!context_.bucket || compared_doubts_ == doubts_) co_return;
  const auto turn = co_await turn_.acquire();
  while (compared_doubts_ != doubts_) {
    const uint64_t doubts = doubts_;
    follow_epoch();
    std::vector<Epoch> epochs;
    for (const auto& [epoch, end] : leader_.placement().ends) {
      if (end.last.position >= leader_.released().position) epochs.push_back(epoch);
    }
    if (doubted_epoch_ == epoch_) epochs.push_back(epoch_);
    co_await parallel_for(epochs.size(), kEpochsAtOnce, [&](size_t index) -> Task<> {
      const Newest newest = co_await find_newest(epochs[index]);
      if (newest.note) co_await refuse_if_lost(*newest.note);
      if (epochs[index] != epoch_ || newest.count <= count_) co_return;
      count_ = newest.count;
      sent_.reset();
    });
    compared_doubts_ = doubts;
  }
}

Task<> StoreNotes::note() {
  if (!context_.bucket) co_return;
  co_await compare();
  const Bucket& bucket = *context_.bucket;
  const Position wanted = leader_.committed().last_news;
  const auto turn = co_await turn_.acquire();
  for (follow_epoch(); std::max(noted_news_, leader_.released().position) < wanted; follow_epoch()) {
    const bool is_repeated = sent_.has_value();
    const LogNote note = sent_.value_or(make_note(epoch_, leader_.committed(), leader_.released()));
    sent_ = note;
    const auto keys = with_copy(key_of(epoch_, count_));
    co_await parallel_for(keys.size(), keys.size(), [&](size_t index) -> Task<> {
      const std::string& key = keys.at(index);
      // The bucket may refuse to have it overwritten.
      if (is_repeated && co_await bucket.store.get(key, Urgency::kMetadata)) co_return;
      co_await bucket.store.put(key, {wrap(bucket.key, key, encode(note))}, Urgency::kMetadata);
    });
    ++count_;
    noted_news_ = note.news.position;
    sent_.reset();
  }
}

}  // namespace varve
