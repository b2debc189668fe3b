// While etcd is down, the store takes its place: it has a note of how far readers were given a log.
//
// No failover may wait for the store. So a leader looks for such notes later, before it first ships or gives
// a moment, and again after its machine has stood still. What the log has lost of them becomes a gap.
//
// A write to the store may land much later, so no note replaces another. Those of an epoch are numbered from
// zero, and none is begun until the one before it is stored. Each has a copy, since a lost one would hide the
// later ones.
#pragma once

#include "node/log/context.h"

namespace varve {

class Leader;

class StoreNotes {
 public:
  StoreNotes(LogContext& context, Leader& leader) : context_(context), leader_(leader) {}

  // The log may have lost its end: by a change of epoch, or in this one with its machine's memory.
  void doubt_closed_epochs() { ++doubts_; }
  void doubt_every_epoch();

  // Returns at once unless there is a new doubt. These two throw if the store does not answer.
  Task<> compare();

  // Notes all that is committed.
  Task<> note();

 private:
  struct Newest {
    uint64_t count = 0;
    std::optional<LogNote> note;  // The last that can be read.
  };

  std::string key_of(Epoch epoch, uint64_t number) const;
  Task<Newest> load(Epoch epoch, uint64_t number) const;
  Task<Newest> find_newest(Epoch epoch) const;
  Task<std::optional<Record>> first_record_from(Position position);
  Task<> refuse_if_lost(LogNote note);
  void follow_epoch();

  LogContext& context_;
  Leader& leader_;
  uint64_t doubts_ = 0;
  uint64_t compared_doubts_ = 0;
  Epoch doubted_epoch_;  // It was open at the last standstill.
  Epoch epoch_;          // The next three are of this one.
  uint64_t count_ = 0;
  Position noted_news_;
  std::optional<LogNote> sent_;  // It may land at any time, so no other gets its number.
  Semaphore turn_{1};
};

}  // namespace varve
