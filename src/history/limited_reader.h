// The reader's side of protocol/limited_history_messages.h. As a store it has only what the catalogues that
// it has opened lead to, under kRelayKey, and no pack.
#pragma once

#include "history/reading_store.h"
#include "protocol/cluster_client.h"
#include "protocol/limited_history_messages.h"
#include "stored/timeline/extent.h"

namespace varve {

class LimitedReader : public ReadingStore {
 public:
  // `purpose` is for the audit log.
  LimitedReader(ClusterClient& cluster, std::string purpose)
      : cluster_(cluster), purpose_(std::move(purpose)) {}

  Task<Catalogue> open_catalogue(CatalogueRequest request, Duration patience);

  // One verified result for each extent. `moment` has no parts yet.
  Task<std::vector<Bytes>> read_extents(ReadMomentRequest moment, Extents extents);

 private:
  struct Held {
    const std::string* group = nullptr;  // In `groups_`.
    TimelinePass pass;
  };

  Task<std::optional<Bytes>> read(ReadObjectRequest request) override;
  void keep(const std::string& group, const std::vector<TimelinePass>& passes);

  ClusterClient& cluster_;
  std::string purpose_;
  std::map<std::string, GroupId> groups_;
  std::map<std::pair<std::string, uint64_t>, Held> passes_;  // By the object's key, and the offset.
  Semaphore reads_{16};
};

}  // namespace varve
