// What the volumes of one splitter share that are given the same `--from`. It lasts for one process. What a
// later one must know of it is in the log: see stored/format/origin_change.h.
#pragma once

#include "base/runtime/sync.h"
#include "host/splitter/claim.h"
#include "protocol/log_messages.h"

namespace varve::splitter {

class Replica;

struct OriginRequest {
  GroupId group;  // Of those volumes. It is another request once that has been deleted and made again.

  // Those that have yet to begin from it, each with its source's name.
  std::map<std::string, std::string> volumes;

  // Set if volumes of the group began from the same option in an earlier process. Zero if it is not known
  // what they got.
  std::optional<Position> earlier;
  std::set<std::string> named_earlier;  // With those, by release 0.4.0.

  std::optional<Position> position;  // What the first volume of this process got,
  Timestamp resolved_at;             // and the time of its log just before that.

  std::vector<std::string> sources() const;
};

// One volume's part in a request. Until the point is known, only one part exists at a time.
class OriginPart {
 public:
  static Task<OriginPart> take(Replica& replica, const VolumeView& view, Claim claim, Duration patience);

  // The other volumes get the same.
  void note_resolved(Position found, Timestamp asked);

  // For the attachment. `in_point` has the names of the volumes of the source.
  OriginChange change(const VolumeView& view, Position found, Timestamp time,
                      const std::set<std::string>& in_point) const;

  Claim claim;
  std::string volume;
  OriginRequest* request = nullptr;
  std::optional<Position> position;  // What volumes that began before it got.
  bool is_added_later = false;       // The option may be one that was left on the command line.
  Semaphore::Permit turn;
};

struct SharedRequest {
  OriginRequest request;
  Semaphore turn{1};
};

}  // namespace varve::splitter
