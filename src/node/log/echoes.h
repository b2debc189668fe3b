// A machine that goes back to a snapshot with its memory forgets what it has said since, whatever its clocks
// do. So a node dates its messages, others send those dates back, and it finds one that it never gave.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/runtime/runtime.h"
#include "base/util/ids.h"

namespace varve {

class Echoes {
 public:
  // The monotonic clock, for a message that is about to leave.
  Duration date_message();

  // If this process gave no such date: the last one before it that it did give.
  std::optional<Instant> forgotten_after(Duration date) const;

  // Keeps another node's date.
  void hear(const NodeName& node, uint64_t life, Duration date);

  // Those that it has kept of that life, but for the ones up to `checked`, which it drops.
  std::vector<Duration> echo(const NodeName& node, uint64_t life, Duration checked);

 private:
  struct Heard {
    uint64_t life = 0;
    Duration date{};
  };

  std::deque<std::chrono::milliseconds> given_;  // In order.
  std::map<NodeName, std::deque<Heard>> heard_;
};

}  // namespace varve
