#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "lab/load/nbd_link.h"
#include "lab/load/record.h"
#include "lab/load/tally.h"
#include "lab/load/workload.h"

namespace varve::lab {

// One volume under load.
struct Target {
  std::unique_ptr<NbdLink> link;
  WriteStream stream;
  Target* next_in_group = nullptr;   // takes the writes that depend on this volume's
  std::deque<SentWrite> dependents;  // due already; at most the workload's depth
  Tally tally;
};

// What all driving threads share.
struct Run {
  const Workload& workload;
  Nanos start;
  Nanos stop;                       // nothing is sent from then on
  Nanos patience;                   // for the last answers, after the stop
  std::atomic<int64_t> bytes_left;  // to send
  const std::atomic<bool>& interrupted;
  RecordWriter* record;  // may be null
};

// Drives `targets` on this thread until the run ends. With dependent writes they must be whole groups.
// A write that falls due while its volume is not served is skipped, as its host is down.
void drive(Run& run, const std::vector<Target*>& targets);

}  // namespace varve::lab
