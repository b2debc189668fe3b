#include "node/reduce/zones.h"

#include <algorithm>

namespace varve {
namespace {

constexpr int kCandidates = 64;

// All known zones are looked at so often in a turnover. What was learned halves in about ten.
constexpr size_t kRoundsInTurnover = 32;
constexpr float kKeptInRound = 0.998F;

// Where the past says nothing, the zone that has been idle for longest leaves.
constexpr float kBenefitOfDoubt = 0.01F;
constexpr float kYoung = 0.25F;

constexpr float kHarmlessMisses = 0.01F;

constexpr float kFarLess = 0.5F;
constexpr float kWeightOfSample = 1.F / 32;

}  // namespace

// Of the same rows in another order, most first marks are marks again.
uint32_t Zones::Zone::quarters() const { return std::max<uint64_t>(4ULL * seen, 5ULL * lost) / marks; }

Zones::Zones(size_t slots) : known_(slots * kTurnoversKnown), occupants_(slots, kNone), random_(slots) {}

std::optional<uint32_t> Zones::slot_of(uint64_t number) const {
  const uint32_t slot = known_[number % known_.size()].slot;
  if (slot >= slots() || occupants_[slot] != number) return std::nullopt;
  return slot;
}

void Zones::restore(uint64_t number, uint32_t slot) {
  next_ = std::max(next_, number + 1);
  if (number < oldest_known()) return;
  entry(number) = {number, slot};
  occupants_[slot] = number;
}

void Zones::restored() {
  for (uint32_t slot = slots(); slot-- > 0;) {
    uint64_t& number = occupants_[slot];
    if (number != kNone && number >= oldest_known() && slot_of(number) == slot) continue;
    number = kNone;
    free_.push_back(slot);
  }
}

uint32_t Zones::add(uint64_t number) {
  next_ = number + 1;
  watch();
  std::optional<uint32_t> slot = entry(number).number == kNone ? std::nullopt : slot_of(entry(number).number);
  if (!slot && free_.empty()) slot = least_worthy_slot();
  if (!slot) {
    slot = free_.back();
    free_.pop_back();
  }
  restore(number, *slot);
  return *slot;
}

void Zones::describe(uint64_t number, SliceKind kind, uint32_t marks) {
  if (entry(number).number != number) return;
  entry(number).kind = kind;
  entry(number).marks = std::clamp<uint32_t>(marks, 1, UINT16_MAX);
}

void Zones::shrink_to(size_t slots) {
  occupants_.resize(slots);
  std::erase_if(free_, [&](uint32_t slot) { return slot >= slots; });
}

float Zones::turnovers(uint64_t zones) const {
  return static_cast<float>(zones) / static_cast<float>(slots());
}

Reuse::State Zones::state_of(const Zone& zone) const {
  return Reuse::state_of(zone.quarters(), turnovers(next_ - zone.number - zone.since));
}

float Zones::worth_of(const Zone& zone) {
  return reuse_[zone.kind].worth(state_of(zone)) +
         kBenefitOfDoubt / (kYoung + turnovers(next_ - zone.number - zone.since));
}

uint32_t Zones::least_worthy_slot() {
  std::array<std::pair<float, uint32_t>, kCandidates> candidates;
  for (auto& [worth, slot] : candidates) {
    slot = random_() % slots();
    worth = worth_of(entry(occupants_[slot]));
  }
  std::ranges::sort(candidates);
  low_worth_ += (candidates[kCandidates / 4].first - low_worth_) * kWeightOfSample;
  return candidates.front().second;
}

std::set<SliceKind> Zones::unwanted_kinds() const {
  std::set<SliceKind> kinds;
  for (const auto& [kind, reuse] : reuse_) {
    if (reuse.worth({}) + (kBenefitOfDoubt / kYoung) < kFarLess * low_worth_) kinds.insert(kind);
  }
  return kinds;
}

void Zones::watch() {
  for (size_t i = 0; i < kTurnoversKnown * kRoundsInTurnover; ++i) {
    if (const Zone& zone = known_[watched_]; zone.number != kNone)
      reuse_[zone.kind].waited(state_of(zone), 1.F / kRoundsInTurnover);
    if (++watched_ < known_.size()) continue;
    watched_ = 0;
    for (auto& [kind, reuse] : reuse_) reuse.learn(kKeptInRound);
    gained_ *= kKeptInRound;
    missed_ *= kKeptInRound;
  }
}

void Zones::used(uint64_t number, Use use) {
  Zone& zone = entry(number);
  if (zone.number != number) return;
  Reuse& reuse = reuse_[zone.kind];
  const Reuse::State state = state_of(zone);
  const float gain = static_cast<float>(use.needed) / static_cast<float>(zone.marks);
  (slot_of(number) ? gained_ : missed_) += gain;
  reuse.gained(state, gain);
  // A file that is rewritten comes back over several batches. The wait before the first earned them all.
  if (zone.longest_wait && zone.longest_wait->age > state.age && zone.seen < zone.marks)
    reuse.gained(*zone.longest_wait, gain);
  const uint32_t quarters = zone.quarters();
  zone.seen += use.seen;
  zone.lost += use.lost;
  if (zone.quarters() == quarters) return;
  reuse.left(state);
  zone.since = next_ - number;
  if (!zone.longest_wait || state.age >= zone.longest_wait->age) zone.longest_wait = state;
}

bool Zones::misses() const { return missed_ > kHarmlessMisses * gained_; }

bool Zones::is_short() const { return free_slots() <= slots() / 2 && (next_ < known_.size() || misses()); }

}  // namespace varve
