// While etcd is down, the store remembers how far readers have been given a log.
//
// Writes must not wait for the store, so a recovery from disks does not ask it. It lists its restart in the
// placement instead. Readers wait for the moments of that restart until the store has been asked, and those
// become a gap if a reader was given more of them than the disks had kept.
#pragma once

#include "node/log/leader.h"

namespace varve {

class StoreWitness {
 public:
  StoreWitness(LogContext& context, std::shared_ptr<Leader> leader)
      : context_(context), leader_(std::move(leader)) {}

  // Notes all that is committed, which must reach `time`.
  Task<> note_served(Timestamp time);

  // The moments that the store has not been asked about, in order.
  std::vector<Outage> unchecked() const;

  // Call it again and again.
  Task<> check_restarts();

 private:
  const Bucket& bucket() const;
  Task<Served> load_note();
  Task<> compare_with_note();

  LogContext& context_;
  std::shared_ptr<Leader> leader_;
  Position checked_;  // The `resumed` of the last restart that has been compared.
  Timestamp noted_until_;
  Semaphore turn_{1};
};

}  // namespace varve
