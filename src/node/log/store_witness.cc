#include "node/log/store_witness.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "stored/catalogue/envelope.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr Duration kStorePatience = 10s;

std::string note_key(GroupId group, Epoch epoch, uint64_t number) {
  return fmt::format("{}-{:016x}-{:08x}", served_key(group), epoch, number);
}

std::array<std::string, 2> with_copy(const std::string& key) { return {key, key + "-copy"}; }

}  // namespace

const Bucket& StoreWitness::bucket() const {
  if (!context_.bucket) throw Error(ErrorCode::kUnavailable, "this node has no store");
  return *context_.bucket;
}

Task<std::optional<Bytes>> StoreWitness::get(std::string key) {
  return with_timeout(kStorePatience, "asking the store",
                      bucket().store.get(std::move(key), Urgency::kMetadata));
}

Task<> StoreWitness::note_served(Timestamp time) {
  const auto turn = co_await turn_.acquire();
  while (noted_until_ < time) {
    if (const Epoch open = leader_->placement().open.epoch; std::exchange(epoch_, open) != open) {
      stored_ = 0;
      pending_.reset();
    }
    co_await store_pending();
    noted_until_ = std::exchange(pending_, std::nullopt).value().time;
    ++stored_;
  }
}

Task<> StoreWitness::store_pending() {
  const auto keys = with_copy(note_key(leader_->group().id, epoch_, stored_));
  const bool was_sent = pending_.has_value();
  if (!was_sent) pending_ = Served{leader_->committed().last_news, leader_->committed().time};
  co_await parallel_for(keys.size(), keys.size(), [&](size_t index) -> Task<> {
    const std::string& key = keys.at(index);
    if (was_sent && co_await get(key)) co_return;  // The bucket may refuse to have it overwritten.
    const Chain note{wrap(bucket().key, key, encode(pending_.value()))};
    co_await with_timeout(kStorePatience, "writing to the store",
                          bucket().store.put(key, note, Urgency::kMetadata));
  });
}

std::vector<Outage> StoreWitness::unchecked() const {
  std::vector<Outage> stretches;
  for (const Restart& restart : leader_->placement().unchecked) {
    if (restart.resumed > checked_) insert_stretch(stretches, restart.when);
  }
  return stretches;
}

Task<> StoreWitness::check_restarts() {
  if (leader_->placement().unchecked.empty()) co_return;
  co_await compare_with_notes();
  co_await leader_->update_placement([this](Placement& placement) {
    return std::erase_if(placement.unchecked, [&](const Restart& one) { return one.resumed <= checked_; }) >
           0;
  });
}

Task<bool> StoreWitness::has_note(std::string key) {
  for (const std::string& copy : with_copy(key)) {
    if (co_await get(copy)) co_return true;
  }
  co_return false;
}

Task<Served> StoreWitness::load_note(std::string key) {
  std::optional<Error> damage;
  for (const std::string& copy : with_copy(key)) {
    try {
      if (const auto stored = co_await get(copy))
        co_return decode<Served>(unwrap(bucket().key, copy, *stored));
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
      damage = error;
    }
  }
  if (damage) throw Error(*damage);
  co_return Served{};
}

Task<Served> StoreWitness::load_last_note(Epoch epoch) {
  const auto key = std::bind_front(note_key, leader_->group().id, epoch);
  uint64_t least = 0;  // There are at least so many, and at most `most`.
  uint64_t most = 0;
  for (; co_await has_note(key(most)); most = 2 * least) least = most + 1;
  while (least < most) {
    const uint64_t middle = std::midpoint(least, most);
    if (co_await has_note(key(middle))) {
      least = middle + 1;
    } else {
      most = middle;
    }
  }
  co_return least == 0 ? Served{} : co_await load_note(key(least - 1));
}

Task<Served> StoreWitness::load_notes_before(Restart restart) {
  // Earlier releases kept one note for the group, which may be from after the restart.
  Served served = co_await load_note(served_key(leader_->group().id));
  if (served.news >= restart.resumed) served = {};
  for (const Epoch epoch : restart.epochs) {
    const Served last = co_await load_last_note(epoch);
    served = {std::max(served.news, last.news), std::max(served.time, last.time)};
  }
  co_return served;
}

Task<> StoreWitness::compare_with_notes() {
  const std::vector<Restart> restarts = leader_->placement().unchecked;
  for (const Restart& restart : restarts) {
    if (restart.resumed <= checked_) continue;
    std::optional<Served> served;  // A damaged note may have said anything.
    try {
      served = co_await load_notes_before(restart);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
    }
    Outage gap = restart.when;
    if (served) {
      // If the clocks are behind, times that were served have been used again.
      gap.to = std::max(*gap.to, served->time + 1ns);
      if (served->news <= restart.last && gap == restart.when) continue;
    }
    spdlog::error("{}: the journals have lost what a reader was given, so that is a gap",
                  leader_->group().name);
    co_await leader_->skip_to(*gap.to);
    co_await leader_->amend([&](GroupState& state) {
      insert_stretch(state.gaps, gap);
      return true;
    });
  }
  checked_ = restarts.back().resumed;
}

}  // namespace varve
