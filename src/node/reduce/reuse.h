// When one kind of data is written again, as its past shows. A log comes back once, when it is rotated. A
// database's pages keep coming back, and an archive never does.
#pragma once

#include <array>
#include <cstdint>

namespace varve {

// Time is counted in turnovers: in one, as much is written to the cache as it holds.
class Reuse {
 public:
  static constexpr int kStages = 4;
  static constexpr int kAges = 15;

  // A zone enters a stage whenever another quarter of it has come back. Its age counts from then.
  struct State {
    uint8_t stage = 0;
    uint8_t age = 0;
    bool operator==(const State&) const = default;
  };
  static State state_of(uint32_t quarters, float turnovers);

  void waited(State state, float turnovers) { cell(state).waited += turnovers; }
  void gained(State state, float zones) { cell(state).gained += zones; }
  void left(State state) { ++cell(state).left; }

  // Brings worth() up to date. The past then counts for `kept` of what it did.
  void learn(float kept);

  // The share of a zone that it will save in each turnover, if it is kept for the best length of time.
  float worth(State state) const { return cells_[state.stage][state.age].worth; }

 private:
  struct Cell {
    float waited = 0;
    float gained = 0;
    float left = 0;
    float worth = 0;
  };

  Cell& cell(State state) { return cells_[state.stage][state.age]; }

  std::array<std::array<Cell, kAges>, kStages> cells_{};
};

}  // namespace varve
