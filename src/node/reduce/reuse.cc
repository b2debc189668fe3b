#include "node/reduce/reuse.h"

#include <algorithm>
#include <cmath>

namespace varve {
namespace {

// Two ages make a doubling of the time.
constexpr float kShortTime = 1.F / 16;
float start_of(int age) { return (std::exp2(static_cast<float>(age) / 2) - 1) * kShortTime; }

// As if so many more zones had waited in vain, so that one lucky zone proves little.
constexpr float kDoubt = 2;

}  // namespace

Reuse::State Reuse::state_of(uint32_t quarters, float turnovers) {
  return {static_cast<uint8_t>(std::min<uint32_t>(quarters, kStages - 1)),
          static_cast<uint8_t>(std::min<float>(2 * std::log2(1 + turnovers / kShortTime), kAges - 1))};
}

void Reuse::learn(float kept) {
  struct Outlook {  // Of a zone that reaches an age.
    float time = 0;
    float gain = 0;
    float stays = 0;
  };
  for (auto& cells : cells_) {
    std::array<Outlook, kAges> outlooks;
    for (int age = 0; age < kAges; ++age) {
      Cell& cell = cells[age];
      const float width = start_of(age + 1) - start_of(age);
      const float waited = cell.waited + kDoubt * width;
      const float leaving = std::max(cell.left / waited, 1e-6F);
      const float leaves = -std::expm1(-leaving * width);
      outlooks[age] = {leaves / leaving, leaves / leaving * cell.gained / waited, 1 - leaves};
      cell = {cell.waited * kept, cell.gained * kept, cell.left * kept};
    }
    for (int age = 0; age < kAges; ++age) {
      Outlook sum{.stays = 1};
      for (int until = age; until < kAges; ++until) {
        const Outlook& next = outlooks[until];
        sum = {sum.time + sum.stays * next.time, sum.gain + sum.stays * next.gain, sum.stays * next.stays};
        cells[age].worth = std::max(cells[age].worth, sum.gain / sum.time);
      }
    }
  }
}

}  // namespace varve
