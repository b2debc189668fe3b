#include "node/reduce/segments.h"

#include <algorithm>

namespace varve {
namespace {

constexpr int kCandidates = 64;

// All known segments are looked at so often in a turnover. What was learned halves in about ten.
constexpr size_t kRoundsInTurnover = 32;
constexpr float kKeptInRound = 0.998F;

// Where the past says nothing, the segment that has been idle for longest leaves.
constexpr float kBenefitOfDoubt = 0.01F;
constexpr float kYoung = 0.25F;

constexpr float kHarmlessMisses = 0.01F;

}  // namespace

// The same rows in another order keep about two thirds of their marks.
uint32_t Segments::Segment::quarters() const { return std::max<uint64_t>(4ULL * seen, 6ULL * lost) / marks; }

Segments::Segments(size_t slots)
    : known_(slots * kTurnoversKnown), occupants_(slots, kNone), random_(slots) {}

std::optional<uint32_t> Segments::slot_of(uint64_t number) const {
  const uint32_t slot = known_[number % known_.size()].slot;
  if (slot >= slots() || occupants_[slot] != number) return std::nullopt;
  return slot;
}

void Segments::restore(uint64_t number, uint32_t slot) {
  next_ = std::max(next_, number + 1);
  if (number < oldest_known()) return;
  entry(number) = {number, slot};
  occupants_[slot] = number;
}

void Segments::restored() {
  for (uint32_t slot = slots(); slot-- > 0;) {
    uint64_t& number = occupants_[slot];
    if (number != kNone && number >= oldest_known() && slot_of(number) == slot) continue;
    number = kNone;
    free_.push_back(slot);
  }
}

uint32_t Segments::add(uint64_t number) {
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

void Segments::describe(uint64_t number, SliceKind kind, uint32_t marks) {
  if (entry(number).number != number) return;
  entry(number).kind = kind;
  entry(number).marks = std::clamp<uint32_t>(marks, 1, UINT16_MAX);
}

void Segments::shrink_to(size_t slots) {
  occupants_.resize(slots);
  std::erase_if(free_, [&](uint32_t slot) { return slot >= slots; });
}

float Segments::turnovers(uint64_t segments) const {
  return static_cast<float>(segments) / static_cast<float>(slots());
}

Reuse::State Segments::state_of(const Segment& segment) const {
  return Reuse::state_of(segment.quarters(), turnovers(next_ - segment.number - segment.since));
}

float Segments::worth_of(const Segment& segment) {
  return reuse_[segment.kind].worth(state_of(segment)) +
         kBenefitOfDoubt / (kYoung + turnovers(next_ - segment.number - segment.since));
}

uint32_t Segments::least_worthy_slot() {
  std::array<std::pair<float, uint32_t>, kCandidates> candidates;
  for (auto& [worth, slot] : candidates) {
    slot = random_() % slots();
    worth = worth_of(entry(occupants_[slot]));
  }
  return std::ranges::min(candidates).second;
}

void Segments::watch() {
  for (size_t i = 0; i < kTurnoversKnown * kRoundsInTurnover; ++i) {
    if (const Segment& segment = known_[watched_]; segment.number != kNone)
      reuse_[segment.kind].waited(state_of(segment), 1.F / kRoundsInTurnover);
    if (++watched_ < known_.size()) continue;
    watched_ = 0;
    for (auto& [kind, reuse] : reuse_) reuse.learn(kKeptInRound);
    gained_ *= kKeptInRound;
    missed_ *= kKeptInRound;
  }
}

void Segments::used(uint64_t number, Use use) {
  Segment& segment = entry(number);
  if (segment.number != number) return;
  Reuse& reuse = reuse_[segment.kind];
  const Reuse::State state = state_of(segment);
  const float gain = static_cast<float>(use.needed) / static_cast<float>(segment.marks);
  (slot_of(number) ? gained_ : missed_) += gain;
  reuse.gained(state, gain);
  // A file that is rewritten comes back over several batches. The wait before the first earned them all.
  if (segment.longest_wait && segment.longest_wait->age > state.age && segment.seen < segment.marks)
    reuse.gained(*segment.longest_wait, gain);
  const uint32_t quarters = segment.quarters();
  segment.seen += use.seen;
  segment.lost += use.lost;
  if (segment.quarters() == quarters) return;
  reuse.left(state);
  segment.since = next_ - number;
  if (!segment.longest_wait || state.age >= segment.longest_wait->age) segment.longest_wait = state;
}

bool Segments::is_short() const {
  return free_slots() <= slots() / 2 && (next_ < known_.size() || missed_ > kHarmlessMisses * gained_);
}

}  // namespace varve
