// A volume's last changes, read from the journals alone. That needs no store, and is quicker than history
// unless the log is long.
#pragma once

#include "base/util/range_set.h"
#include "host/splitter/host.h"

namespace varve::splitter {

class JournalTail {
 public:
  // Finds what changed after `since`, up to `view`. Throws kNotRetained if the journals have freed any of it,
  // or if it is too much to keep track of, or, with `if_short`, to be worth reading.
  static Task<JournalTail> survey(Host& host, VolumeView view, Position since, bool if_short,
                                  Duration patience);

  Position since() const { return since_; }

  // `since` is not before the survey's.
  RangeSet changed_after(Position since) const;

  // Calls `use` with the newest content of every range that has changed, in no order.
  Task<> read(std::function<Task<>(const VolumeRuns&)> use) const;

 private:
  struct Change {
    Position position;
    Range range;
    std::vector<Range> lasting;  // The parts that no later change covers.
    bool is_copy = false;        // Of what had been written, which the primary may have failed.
  };

  JournalTail(Host& host, VolumeView view, Position since, Duration patience)
      : host_(&host), view_(std::move(view)), since_(since), patience_(patience) {}

  Task<> list_changes(bool if_short);
  Task<JournalReader::Page> read_page(Position from, Position until, bool without_content) const;

  Host* host_;
  VolumeView view_;
  Position since_;
  Duration patience_;
  std::vector<Change> changes_;  // In order.
};

}  // namespace varve::splitter
