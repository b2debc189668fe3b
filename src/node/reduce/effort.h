// How much CPU to spend on each byte. While the uplink is the limit, spare cores go into smaller packs. While
// the cores are, the work that saves least for its time is given up first. journal/effort.md has the yields.
#pragma once

#include <mutex>
#include <optional>

#include "base/util/time.h"
#include "stored/pack/frame.h"

namespace varve {

struct Load;

constexpr int kLowestEffort = 1;
constexpr int kHighestEffort = 5;

class EffortDial {
 public:
  EffortDial(std::optional<int> fixed, size_t cores);

  void follow(Load load);

  int effort() const { return effort_; }

  // Whether to use the disk cache, and every anchor. Only a fixed effort gives them up: what a backlog left
  // out of the cache would cost uploads long after it.
  bool remembers() const { return !is_fixed_ || effort_ > kLowestEffort; }

  // Whether to use fine anchors. Unfolding saves only half as much without them, so `auto` never parts the
  // two.
  bool refines(bool is_much_unfolded) const;

  // Whether the reducer is the limit, so that any time which a batch loses is lost to shipping.
  bool is_pressed() const { return is_pressed_; }

  // Whether the uplink is the limit, and cores are idle meanwhile.
  bool has_cpu_to_spare() const { return has_cpu_to_spare_; }

  // Nothing for no limit.
  std::optional<double> cores_for_unfolding() const;

  // Whether to sort a text of `size` bytes now. `queue` is how long the uplink will take for the packs that
  // wait for it, and `leisure` how long the text could be held up even with none.
  bool sorts(size_t size, Duration queue, Duration leisure, Instant moment);

  // With its wait for a core.
  void sorted(size_t size, Duration elapsed, Instant moment);

 private:
  void spend_less(const Load& load);
  void spend_more(const Load& load);
  double seconds_to_sort(size_t size, Instant moment) const;

  bool is_fixed_;
  int effort_;
  double cores_;
  double unfolding_cores_;
  bool is_pressed_ = false;
  bool has_cpu_to_spare_ = false;
  bool has_sorted_for_uplink_ = false;  // Since the last load.
  double seconds_for_sorted_byte_ = 0;
  Instant sorted_at_;
};

// Chooses the zstd level of each frame: a fast one unless a sample of its literals repays more work. While
// the samples agree, few frames are sampled. Any thread may use it.
class LevelChooser {
 public:
  static constexpr int kFastLevel = 1;
  int level_for(int effort, ByteView literals);

 private:
  std::mutex mutex_;
  bool pays_ = true;
  int agreeing_ = 0;
  int to_skip_ = 0;
};

}  // namespace varve
