// Who restored, deleted or changed what. Each entry goes to the node's own log at once, and then to etcd,
// which keeps the newest 20,000.
#pragma once

#include <map>

#include "base/io/disk.h"
#include "clients/etcd/kv.h"
#include "protocol/access_messages.h"

namespace varve {

// For what is done while no node serves, or without one.
Task<> record_in_etcd(Kv& kv, Identity who, std::string action, std::string detail);

class AuditLog {
 public:
  AuditLog(NodeName self, Kv& kv, Disk& disk, RpcServer& server, std::function<Timestamp()> cluster_time);

  // Waits only briefly for etcd, so that its outage blocks no restore. The entry then waits on the disk.
  Task<> record(Identity who, std::string action, std::string detail);

 private:
  std::string add(Identity who, std::string action, std::string detail);  // Returns its key.
  Task<> store_pending();
  Task<> keep_pending();
  Task<> load_pending();
  Task<> trim();
  Task<std::vector<AuditEntry>> read(uint32_t newest);

  NodeName self_;
  Kv& kv_;
  Disk& disk_;
  std::function<Timestamp()> cluster_time_;
  std::map<std::string, AuditEntry> pending_;  // By their keys, so storing one twice does no harm.
  uint64_t saves_wanted_ = 1;
  uint64_t saves_made_ = 0;
  bool is_loaded_ = false;
  bool disk_has_entries_ = false;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
