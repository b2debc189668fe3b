// A node's answers to protocol/limited_history_messages.h.
#pragma once

#include "history/moment.h"
#include "node/access/audit_log.h"
#include "protocol/limited_history_messages.h"

namespace varve {

class LimitedHistory {
 public:
  // `cluster` reaches the nodes as this node.
  LimitedHistory(Bucket bucket, ClusterClient& cluster, AuditLog& audit, RpcServer& server);

 private:
  struct OpenMoment {
    OpenMoment(std::shared_ptr<Archive> in, std::string group, ClusterClient& cluster)
        : archive(std::move(in)), source(*archive, std::move(group), &cluster) {}

    std::shared_ptr<Archive> archive;
    Source source;
    Semaphore turn{1};
    std::unique_ptr<Moment> moment;
    Instant used;
  };

  Task<OpenedCatalogue> open_catalogue(Identity caller, OpenCatalogueRequest request);
  Task<TimelinePart> read_timeline(Identity caller, ReadTimelineRequest request);
  Task<std::optional<Bytes>> read_strays(Identity caller, ReadStraysRequest request);
  Task<MomentBytes> read_moment(Identity caller, ReadMomentRequest request);
  Task<std::shared_ptr<Moment>> open_moment(const ReadMomentRequest& request);

  Bucket bucket_;
  ClusterClient& cluster_;
  AuditLog& audit_;
  std::weak_ptr<Archive> archive_;  // Its caches live only while they are in use.
  std::map<std::tuple<std::string, GroupId, Timestamp, Position>, std::shared_ptr<OpenMoment>> moments_;
  Semaphore openings_{4};
  Semaphore bytes_{128 * kMiB};
  Scope tasks_;
};

}  // namespace varve
