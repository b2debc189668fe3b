#pragma once

#include "protocol/log_messages.h"

namespace varve {

struct SavedVouch {
  Duration max_stall{};  // The group's.
  Timestamp until;       // As etcd has it, which may be later than the request's.
};

// A vouch that the log cannot take, for any node to save in etcd. If the group's policy is `gap`, it is
// saved, and the splitter may go alone.
struct NoteVouchRequest {
  static constexpr std::string_view kMethod = "log.note_vouch";
  using Reply = std::optional<SavedVouch>;
  GroupId group;
  VolumeId volume;
  Session session;
  Timestamp until;    // As in Vouch.
  Duration waited{};  // It costs an epoch, so nothing is saved before `max_stall` has passed.
};

}  // namespace varve
