// How long a log's news has waited, by the monotonic clock. The log's own times cannot say while they are
// ahead of the cluster's clock, for they then stand still.
#pragma once

#include <deque>
#include <optional>

#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve {

class NewsAges {
 public:
  // What the log has by now is of unknown age.
  NewsAges(Position last_news, Instant moment) : inherited_(last_news), looked_at_(moment) {}

  // Call it often.
  void observe(Position last_news, Position shipped, Instant moment) {
    while (!runs_.empty() && runs_.front().last <= shipped) runs_.pop_front();
    const Instant before = std::exchange(looked_at_, moment);
    if (last_news <= std::max({shipped, inherited_, runs_.empty() ? shipped : runs_.back().last})) return;
    if (runs_.empty() || before - runs_.back().after >= 1s) runs_.push_back({.after = before});
    runs_.back().last = last_news;
  }

  // No news after `shipped` is older. Not set if that is unknown.
  std::optional<Duration> age(Position shipped, Instant moment) const {
    if (shipped < inherited_) return std::nullopt;
    for (const Run& run : runs_) {
      if (run.last > shipped) return moment - run.after;
    }
    return moment - looked_at_;
  }

 private:
  struct Run {
    Instant after;
    Position last;
  };

  Position inherited_;
  Instant looked_at_;
  std::deque<Run> runs_;
};

}  // namespace varve
