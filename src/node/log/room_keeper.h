// Gets room for a large write in the journals of all of a log's copies, before it is sequenced.
//
// A record that only some copies have taken can neither be committed nor taken back. Several such could fill
// the journals that each other needs, for good. Smaller writes get none, so a node's logs may together have
// only a part of its journal in such records.
#pragma once

#include "node/log/leader.h"

namespace varve {

class RoomKeeper {
 public:
  // The room is kept only for the length of a call of `on_room`, unless that takes it.
  RoomKeeper(LogContext& context, const Leader& leader, std::function<void()> on_room)
      : context_(context), leader_(leader), on_room_(std::move(on_room)) {}

  // Returns whether so many bytes may be appended now. If not, it asks for the room: try again in `on_room`,
  // or later.
  bool take(uint64_t bytes);

 private:
  Task<> ask_for(uint64_t bytes);
  Task<bool> keep(NodeName node, KeepRoomRequest request);

  LogContext& context_;
  const Leader& leader_;
  std::function<void()> on_room_;
  uint64_t offered_ = 0;
  Scope tasks_;
};

}  // namespace varve
