// One node reads another's clocks, and learns what that one has witnessed.
#pragma once

#include "protocol/step_witness.h"

namespace varve {

struct ClockReply {
  ClockSample clock;
  Timestamp wall_time;
  bool is_checked = false;       // Otherwise `clock.time` labels nothing.
  std::vector<Duration> echoes;  // Of the asker's dates: see echoes.h.
  uint64_t reports_tag = 0;
  std::vector<StepReport> reports;  // Left out if the asker has that tag.
};

struct ClockRequest {
  static constexpr std::string_view kMethod = "clock.read";
  using Reply = ClockReply;
  ClockSample clock;
  Duration checked{};  // The date of its last request whose answer it has had.
  uint64_t reports_tag = 0;
};

}  // namespace varve
