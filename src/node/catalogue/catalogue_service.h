// A node's answers to protocol/catalogue_messages.h.
#pragma once

#include "node/catalogue/ownership.h"
#include "protocol/catalogue_messages.h"
#include "protocol/directory.h"

namespace varve {

class CatalogueService {
 public:
  CatalogueService(Kv& kv, Directory& directory, Bucket bucket, RpcServer& server);

  // As CatalogueRequest, for the node's own reports. It answers even if the cluster is fenced or outrun.
  Task<Catalogue> get(std::string group, PinId pin = {}, std::optional<Timestamp> point = {});

 private:
  Task<Catalogue> get_for_reader(CatalogueRequest request);
  Task<> require_not_outrun(std::string group);
  Task<> require_not_adopted();
  Task<> note_start();
  Task<std::optional<Catalogue>> get_committed(GroupInfo group, PinId pin, std::optional<Timestamp> point);
  Task<std::optional<Catalogue>> try_to_get(GroupInfo group, PinId pin, std::optional<Timestamp> point);
  Task<Catalogue> get_published(GroupInfo group);

  Kv& kv_;
  Directory& directory_;
  Bucket bucket_;
  Mirror<Owner> owner_{kv_, std::string(kOwnerKey)};
  std::optional<Revision> started_at_;  // Of etcd.
  Instant answered_at_ = now();
  std::map<std::string, Semaphore> holding_;  // By group.
  Scope tasks_;
};

}  // namespace varve
