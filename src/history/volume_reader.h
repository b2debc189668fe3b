// Answers the ReadVolumeRequests of one pass over a volume.
#pragma once

#include "history/cursor.h"
#include "history/messages.h"
#include "timeline/touched.h"

namespace varve {

// It keeps what it has opened between calls, so they must differ only in their range and their form.
class VolumeReader {
 public:
  VolumeReader(std::shared_ptr<Archive> archive, std::string group, ClusterClient& cluster)
      : archive_(std::move(archive)), source_(*archive_, std::move(group), &cluster) {}

  Task<VolumeRuns> read(ReadVolumeRequest request);

 private:
  Task<Extents> next_ranges(const ReadVolumeRequest& request, uint64_t end, VolumeRuns& reply);
  Task<Extents> next_data(const Extents& ranges, VolumeRuns& reply);

  std::shared_ptr<Archive> archive_;
  Source source_;
  Semaphore opening_{1};
  std::unique_ptr<Moment> moment_;
  std::optional<Touched> touched_;
  std::optional<Cursor> cursor_;
};

}  // namespace varve
