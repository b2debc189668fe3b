// How much a node's journal can take, and each group's fair part of that.
//
// A filling journal takes what it frees, and a little more or less to bring it to kSettlesAt. That is divided
// max-min fairly: all groups get the same limit, and what the quiet ones leave goes to the loud ones.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/util/ids.h"
#include "base/util/time.h"
#include "protocol/health.h"

namespace varve {

struct Pressure {
  double fullness = 0;
  double group_limit = kNoGroupLimit;    // Bytes a second.
  double highest_floor = kNoGroupLimit;  // Above this, the floors of many groups would fill the journal.

  void worsen(const Pressure& other) {
    fullness = std::max(fullness, other.fullness);
    group_limit = std::min(group_limit, other.group_limit);
    highest_floor = std::min(highest_floor, other.highest_floor);
  }
};

// The highest limit under which `rates` add up to `total`. If they fall short, the highest ones may grow.
double fair_limit(std::vector<double> rates, double total);

class Intake {
 public:
  // Shares of a journal.
  static constexpr double kSlowFrom = 0.6;
  static constexpr double kSettlesAt = 0.82;
  static constexpr double kTakesNothingAt = 0.92;
  static constexpr double kAllStopAt = 0.945;

  void add_new(GroupId group, uint64_t bytes) { groups_[group].unseen += bytes; }

  // Everything that is given to the journal, second copies of old records too.
  void add_stored(uint64_t bytes) { stored_ += bytes; }

  // To be asked several times a second.
  Pressure pressure(uint64_t used, uint64_t capacity);

 private:
  struct Group {
    uint64_t unseen = 0;
    double rate = 0;
    double peak = 0;  // It fades slowly, since a group that is held back writes in bursts.
  };

  void follow_drain(double seconds, double used, double capacity);
  std::vector<double> follow_groups(double seconds);
  double allowance(double capacity) const;
  double share_of_rest(double room) const;
  double drain() const { return std::max(freed_, 0.0) / std::max(freed_in_, 1.0); }

  std::map<GroupId, Group> groups_;
  uint64_t stored_ = 0;
  std::optional<double> used_;
  double freed_ = 0;     // Bytes, with the past fading.
  double freed_in_ = 0;  // Seconds, fading alike.
  double level_ = 0;     // The fullness without its steps.
  double limit_ = kNoGroupLimit;
  double highest_floor_ = kNoGroupLimit;
  Instant updated_;
};

}  // namespace varve
