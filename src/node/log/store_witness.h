// While etcd is down, the store remembers how far readers have been given a log.
//
// Writes must not wait for the store, so a recovery from disks does not ask it. It lists its restart in the
// placement instead. Readers wait for the moments of that restart until the store has been asked, and those
// become a gap if a reader was given more of them than the disks had kept.
//
// A write to the store may land much later, so no note replaces another. Those of an epoch are numbered from
// zero, and none is begun until the one before it is stored. Each is stored twice, since a lost one would
// hide itself and the later ones.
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
  Task<std::optional<Bytes>> get(std::string key);
  Task<> store_pending();
  Task<bool> has_note(std::string key);
  Task<Served> load_note(std::string key);
  Task<Served> load_last_note(Epoch epoch);
  Task<Served> load_notes_before(Restart restart);
  Task<> compare_with_notes();

  LogContext& context_;
  std::shared_ptr<Leader> leader_;
  Position checked_;  // The `resumed` of the last restart that has been compared.
  Epoch epoch_;
  uint64_t stored_ = 0;            // Notes of that epoch.
  std::optional<Served> pending_;  // The next one, which may have been stored, or may yet be.
  Timestamp noted_until_;
  Semaphore turn_{1};
};

}  // namespace varve
