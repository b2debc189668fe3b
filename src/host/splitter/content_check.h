// Compares all of a disk that is not served yet with one moment of its volume's history.
#pragma once

#include "host/splitter/replica.h"
#include "protocol/digest_messages.h"

namespace varve::splitter {

class ContentCheck {
 public:
  explicit ContentCheck(Replica& replica) : replica_(replica) {}

  // As FindPointRequest.
  Task<std::optional<VolumeAtPoint>> find(const VolumeView& view, std::string point, Duration patience,
                                          std::vector<std::string> claimed_for = {});

  // Says why the disk is not shown to hold `point`, or without one the log's end. Nothing if it does hold it.
  // A device may be longer. After an outage, a call goes on where the last one had got to.
  Task<std::optional<std::string>> compare(const VolumeView& view, std::optional<VolumeAtPoint> point,
                                           uint64_t most_bytes = UINT64_MAX);

 private:
  Task<std::optional<std::string>> compare_span(DigestVolumeRequest request, uint64_t& reached);

  Replica& replica_;

  // How much is known to be equal. The key is the point's position or zero, and the volume's last record.
  std::map<std::tuple<Position, Session, WriteId>, uint64_t> reached_;
};

}  // namespace varve::splitter
