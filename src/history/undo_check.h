// Reads from the store all that a rollback is about to overwrite. Damage there may have gone unnoticed, and
// the primaries then have the only copy.
#pragma once

#include "history/moment.h"

namespace varve {

// What a rollback can be undone to. During an unfinished one that is the state before it. Throws if that is
// no point.
Timestamp moment_to_undo_to(const std::string& group, const GroupState& live);

class UndoCheck {
 public:
  // The target's source must read the store itself, and not what nodes have kept of their uploads.
  UndoCheck(Moment& target, std::vector<std::string> volumes)
      : source_(target.source()), target_(target), volumes_(std::move(volumes)) {}

  // Covers what has changed since the target, or since the last call. Throws kDamaged or kUnavailable.
  Task<> catch_up();

  std::function<void(uint64_t read, uint64_t found)> on_progress;

 private:
  using LastChanges = std::map<VolumeId, std::pair<Session, WriteId>>;

  Task<> ship(Timestamp until);
  Task<> read_changes(Moment& older, Moment& newer, const LastChanges& volumes);
  Task<> read_held(Moment& moment);

  Source& source_;
  Moment& target_;
  std::vector<std::string> volumes_;
  std::unique_ptr<Moment> checked_;
  LastChanges checked_changes_;
  Extents held_;
  uint64_t found_ = 0;
  uint64_t read_ = 0;
};

}  // namespace varve
