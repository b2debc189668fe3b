// What an upgrade keeps in etcd, and what is left to do. All of it can be read while the old release runs.
#pragma once

#include "node/admin/cluster_protocol.h"
#include "protocol/upgrade_messages.h"

namespace varve {

// Makes every `gap` group `slow`, so that no splitter goes on alone while the nodes restart. Returns whether
// it changed any.
Task<bool> hold_gap_groups(Kv& kv);

// Gives those groups their policy back, and forgets which nodes were ready. It also cancels an upgrade.
Task<> finish_upgrade(Kv& kv);

// By host, the volumes that an old splitter may be serving, or may begin to serve alone.
using VolumesByHost = std::map<std::string, std::set<std::string>>;

struct UpgradeSurvey {
  UpgradeReport report;
  VolumesByHost awaited;  // Without those of the hosts that are left out, or that no old node can serve.
};

// `standing_by` has the volumes that new splitters can take over. The nodes of `waiting` run the new release.
Task<UpgradeSurvey> survey_upgrade(Kv& kv, std::string release, VolumesByHost standing_by = {},
                                   std::set<std::string> without = {}, std::set<NodeName> waiting = {});

// For a node of a cluster that has been switched.
class UpgradeService {
 public:
  UpgradeService(Kv& kv, const std::string& release, RpcServer& server);

 private:
  Scope finishing_;
};

}  // namespace varve
