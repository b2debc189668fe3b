#include "node/log/store_witness.h"

#include <spdlog/spdlog.h>

#include "stored/catalogue/envelope.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr Duration kStorePatience = 10s;

}  // namespace

const Bucket& StoreWitness::bucket() const {
  if (!context_.bucket) throw Error(ErrorCode::kUnavailable, "this node has no store");
  return *context_.bucket;
}

Task<> StoreWitness::note_served(Timestamp time) {
  const auto turn = co_await turn_.acquire();
  if (time <= noted_until_) co_return;
  co_await compare_with_note();  // It is about to be replaced.
  const std::string key = served_key(leader_->group().id);
  const Served served{leader_->committed().last_news, leader_->committed().time};
  const Chain note{wrap(bucket().key, key, encode(served))};
  co_await with_timeout(kStorePatience, "writing to the store",
                        bucket().store.put(key, note, Urgency::kMetadata));
  noted_until_ = served.time;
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
  {
    const auto turn = co_await turn_.acquire();
    co_await compare_with_note();
  }
  co_await leader_->update_placement([this](Placement& placement) {
    return std::erase_if(placement.unchecked, [&](const Restart& one) { return one.resumed <= checked_; }) >
           0;
  });
}

Task<Served> StoreWitness::load_note() {
  const std::string key = served_key(leader_->group().id);
  const std::optional<Bytes> stored =
      co_await with_timeout(kStorePatience, "asking the store", bucket().store.get(key, Urgency::kMetadata));
  co_return stored ? decode<Served>(unwrap(bucket().key, key, *stored)) : Served{};
}

Task<> StoreWitness::compare_with_note() {
  if (unchecked().empty()) co_return;
  const std::vector<Restart> restarts = leader_->placement().unchecked;
  std::optional<Served> served;  // A damaged note may have said anything.
  try {
    served = co_await load_note();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  for (const auto& [last, resumed, when] : restarts) {
    Outage gap = when;
    if (served) {
      // If the clocks are behind, times that were served have been used again.
      gap.to = std::max(*when.to, served->time + 1ns);
      if (served->news >= resumed || (served->news <= last && gap == when)) continue;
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
