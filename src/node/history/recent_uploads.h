// The store as a node's shipper sees it. It keeps the last packs and timeline objects that went through on
// the node's disk, so that going back a little needs neither the store's round trips nor its link. Its own
// reads still go to the store.
#pragma once

#include <deque>

#include "clients/s3/forwarding_store.h"
#include "node/history/stream_cache.h"
#include "protocol/history_messages.h"
#include "stored/format/bucket.h"

namespace varve {

class RecentUploads : public ForwardingStore {
 public:
  RecentUploads(ObjectStore& store, Disk& disk, uint64_t size, RpcServer& server);

  Task<> put(std::string key, Chain content, Urgency urgency) override;

 private:
  using Places = std::map<std::string, Range>;

  Task<std::optional<Bytes>> find(ReadObjectRequest request);
  Task<std::vector<std::string>> writers() const;

  StreamCache cache_;
  Places places_;
  std::deque<Places::iterator> by_age_;
  Semaphore bytes_in_reads_{32 * kMiB};
};

}  // namespace varve
