// Finds out what limits a node's shipping: its cores, its uplink, or nothing.
#pragma once

#include <functional>

#include "base/runtime/scope.h"

namespace varve {

// Of the last two seconds or more.
struct Load {
  double batches = 0;     // How many were being reduced, on average.
  double cores_full = 0;  // The share of the time in which a job had to wait for a core.
  bool uplink_is_full = false;
  bool is_behind = false;  // Its journal is filling, or its writes are nearly late.
  bool unfolds = false;    // Much of some batch was unfolded.
  Duration lag{};          // Of the last batch.
};

class LoadMeter {
 public:
  using Question = std::function<bool()>;

  // `report` is called only while batches are being reduced.
  LoadMeter(Question uplink_is_full, Question is_behind, std::function<void(const Load&)> report);

  // Call these around each batch. `lag` is the age of its oldest write.
  void begin(Duration lag);
  void end() { --batches_; }

  void unfolded_much() { unfolds_ = true; }

 private:
  Task<Load> measure();

  Question uplink_is_full_;
  Question is_behind_;
  int batches_ = 0;
  bool unfolds_ = false;
  Duration lag_{};
  Signal begun_;
  Scope tasks_;
};

}  // namespace varve
