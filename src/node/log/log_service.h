// Everything that a node does for logs: it leads some, keeps copies of others, and takes over when a
// leader is lost.
#pragma once

#include "node/journal/journal.h"
#include "node/log/group_log.h"
#include "node/log/store_access.h"
#include "protocol/directory.h"
#include "protocol/health.h"
#include "stored/format/bucket.h"

namespace varve {

class LogService : public LedLogs {
 public:
  struct Parts {
    NodeName self;  // Already listed in the directory.
    Kv& kv;
    Directory& directory;
    Journal& journal;
    RpcClient& rpc;
    RpcServer&
        server;  // Gets the handlers of protocol/log_messages.h. Stop it before destroying the service.
    uint64_t record_memory = 0;  // See recent_records.h.
    std::optional<Bucket> bucket;
    Disk* disk = nullptr;  // These two: see MachineMemory.
    std::string boot;
  };

  static std::unique_ptr<LogService> start(Parts parts);

  // Whether most nodes' clocks bear cluster_time() out. Nothing may be deleted by a time that they do not.
  virtual bool is_time_agreed() const = 0;

  // Without it, the node never hands its logs over for lack of the store. It must last while the loop runs.
  virtual void watch_store(StoreAccess& store) = 0;

  // Lists the group and places its log, in one transaction with `also`. Its history up to `shipped`, if it
  // has any, is in the store already, from before `era`. Throws kExists if the name is taken by a group with
  // another id, so it is safe to repeat. A policy is changed by writing group_key().
  virtual Task<> continue_group(GroupInfo group, GroupState shipped, uint32_t era, KvTransaction also) = 0;

  // The same, but the log first gets what this cluster's journals still have after `shipped`, and then a gap.
  // Throws kUnavailable, and changes nothing, if one of the known `holders` of its records does not answer.
  virtual Task<> adopt_group(GroupInfo group, GroupState shipped, uint32_t era, std::set<NodeName> holders,
                             KvTransaction also) = 0;

  // Unlists the group and drops its log, in one transaction with `also`.
  // `removal` has what else etcd must show at that instant.
  virtual Task<> delete_group(GroupInfo group, std::map<std::string, std::string> hosts,
                              KvTransaction removal) = 0;
};

}  // namespace varve
