// A stray is an application's write that a journal has, and that the group's history may lack. See
// docs/design/strays.md.
#pragma once

#include <map>

#include "stored/format/group_state.h"

namespace varve {

// One object of the bucket.
struct StrayBatch {
  std::map<VolumeId, std::string> volumes;  // The names, as far as they were known.
  std::vector<Record> writes;               // In order of time, and not compressed.
};

inline bool is_of_application(const Record& record) { return record.changes_content() && !record.is_copy; }

constexpr std::string_view kStraysFolder = "strays/";
std::string strays_folder(GroupId group);

// What the key of a batch says.
struct StrayName {
  GroupId group;
  Timestamp first;  // The times of its first and last writes.
  Timestamp last;
  uint64_t tag = 0;  // Of its content.

  static std::optional<StrayName> parse(std::string_view key);
  std::string key() const;
  bool meets(const std::vector<Outage>& stretches) const;
};

// Throws unless it is a batch that may have that name.
StrayBatch decode_strays(const StrayName& name, const Bytes& plain);

// Every moment that is no exact point, in order. An exact one has every write that was saved before it, so
// only the writes in these can be in no point. The last is open, since it has all that `state` has not
// reached.
std::vector<Outage> inexact_stretches(const GroupState& state);

}  // namespace varve
