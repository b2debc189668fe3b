#include "node/log/change_slots.h"

namespace varve {
namespace {

// By kind. The client of etcd makes 16 reads at a time, so more urgent changes would only queue there.
constexpr std::array<size_t, 4> kSlots = {16, 8, 8, 4};

// If all slots are held by stuck changes, only one more can show that. Timeouts bound how many pile up so.
constexpr Duration kBetweenExtraSlots = 250ms;

constexpr int kTimesLongerIfStuck = 4;
constexpr Duration kLeastLongerIfStuck = 100ms;

}  // namespace

ChangeSlots::Slot::~Slot() {
  if (of_ == nullptr) return;
  if (!taken_->is_stuck) --of_->line(taken_->kind).in_use;
  of_->taken_.erase(taken_);
  of_->freed_.notify();
}

void ChangeSlots::Slot::note_success() const {
  const Duration too_long = kLeastLongerIfStuck + (kTimesLongerIfStuck * (now() - taken_->at));
  for (Taken& other : of_->taken_) {
    if (now() - other.at < too_long) break;
    // A retry is known to be stuck, and its slot is what keeps all of them from running at once.
    if (other.kind == Kind::kUrgent && !std::exchange(other.is_stuck, true)) --of_->line(other.kind).in_use;
  }
}

bool ChangeSlots::has_room(Kind kind) {
  // While this node has many urgent changes, so have the others. It would only be their rival.
  const bool is_busy = 2 * line(Kind::kUrgent).in_use >= kSlots.front();
  if (is_busy && (kind == Kind::kHearsay || kind == Kind::kOptional)) return false;
  return line(kind).in_use < kSlots.at(static_cast<size_t>(kind)) ||
         now() - line(kind).last_taken >= kBetweenExtraSlots;
}

std::optional<ChangeSlots::Slot> ChangeSlots::take(GroupId group, Kind kind) {
  Line& own = line(kind);
  if (!has_room(kind) || (!own.order.empty() && offered_ != std::pair(group, kind))) {
    if (own.members.insert(group).second) own.order.push_back(group);
    return std::nullopt;
  }
  ++own.in_use;
  own.last_taken = now();
  return Slot(*this, taken_.insert(taken_.end(), {kind, now()}));
}

void ChangeSlots::serve_lines(const std::function<void(GroupId)>& offer) {
  for (const Kind kind : {Kind::kUrgent, Kind::kRetry, Kind::kHearsay, Kind::kOptional}) {
    for (Line& own = line(kind); !own.order.empty() && has_room(kind);) {
      const GroupId group = own.order.front();
      own.order.pop_front();
      own.members.erase(group);
      offered_ = {group, kind};
      offer(group);
    }
  }
  offered_.reset();
}

}  // namespace varve
