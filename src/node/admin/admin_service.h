// A node's answers to node/admin/messages.h.
#pragma once

#include "node/admin/messages.h"
#include "node/catalogue/catalogue_service.h"
#include "node/collect/damage.h"
#include "node/log/log_service.h"

namespace varve {

// Throws kUsage for a policy that makes no sense.
void check_policy(const GroupPolicy& policy);

class AdminService {
 public:
  struct Parts {
    Kv& kv;
    Directory& directory;
    LogService& logs;
    CatalogueService& catalogues;
    Bucket bucket;
    CredentialList& credentials;
    std::function<Task<std::optional<Timestamp>>()> load_webhook_failure;
  };

  AdminService(Parts parts, RpcServer& server);

 private:
  Task<Inventory> inventory(std::string only_group);
  Task<StoredHistory> stored_history(std::string group);
  Task<Done> create_group(GroupInfo group, Warrant warrant);
  Task<Done> set_policy(GroupInfo seen, GroupPolicy policy, Warrant warrant);
  Task<Done> delete_group(DeleteGroupRequest request);
  Task<> require_nodes_for(uint32_t copies);

  Parts parts_;
  Mirror<DamageRecord> damage_{parts_.kv, std::string(kDamagePrefix)};
};

}  // namespace varve
