// What a splitter has seen of its primary, kept so that the next one can tell whether it is still the same.
#pragma once

#include "host/splitter/known_pages.h"

namespace varve::splitter {

// A write of the volume, and a place in the log within the session that reached it.
struct Watermark {
  Position position;
  WriteId write;
};

// The primary durably held every change up to `at`. It may differ now only where the log has later ones.
struct Sighting {
  Watermark at;
  std::vector<Page> sampled;
  std::vector<Page> written;
  std::optional<Traces> traces;  // They hold for as long as no change follows `at`.

  // The written ones first.
  std::vector<Page> pages() const {
    std::vector<Page> all = written;
    all.insert(all.end(), sampled.begin(), sampled.end());
    return all;
  }
};

// A moment at which nobody else had written the primary, by two clocks.
struct CleanCheck {
  Timestamp on_host;
  Timestamp in_log;           // Never later than it truly was. Zero if the splitter had not reached the log.
  bool stands_still = false;  // The log's time does, until the nodes' clocks have caught up with it.

  // The log's time when the host's was `time`, held between this check and `limit` after it.
  Timestamp log_time_of(std::optional<Timestamp> time, Duration limit) const {
    if (!time || in_log == Timestamp{} || stands_still) return in_log;
    return in_log + std::clamp(*time - on_host, Duration{}, limit);
  }
};

}  // namespace varve::splitter
