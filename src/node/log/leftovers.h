// Empties the streams of epochs that are over. They may hold saved writes that the log has lost, so a write
// is dropped only if the log is known to have it, or its moment is exact. The others are first stored as
// strays. See docs/design/strays.md.
#pragma once

#include "node/log/context.h"

namespace varve {

class Leftovers {
 public:
  explicit Leftovers(LogContext& context) : context_(context) {}

  // Goes on in the background, as far as it can for now. Call it again while the stream is there. The
  // placement must have been read from etcd after `released`.
  void sweep(StreamId stream, Placement placement, GroupState released);

  // What one sweep of a stream leaves for the next.
  struct Progress {
    bool is_running = false;
    std::optional<Position> awaited;  // The log's last news when the stream was first found to matter.
    std::optional<Instant> unreadable_since;  // Its disk has given errors.
    Instant rests_until;
    std::string trouble;
  };

 private:
  Task<> run(StreamId stream, Placement placement, GroupState released);

  LogContext& context_;
  std::map<StreamId, Progress> streams_;
  Semaphore turn_{8};
  Scope tasks_;
};

}  // namespace varve
