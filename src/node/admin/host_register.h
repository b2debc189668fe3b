// The cluster's record of its hosts: who is enrolled, and what each last announced.
#pragma once

#include "clients/etcd/kv.h"
#include "protocol/host_messages.h"
#include "stored/format/group_state.h"

namespace varve {

struct HostRecord {
  std::string name;
  std::optional<Timestamp> announced;  // Not set if it never has.
  HostAnnouncement announcement;
};

struct EnrolledHost {
  HostRecord record;
  std::optional<Timestamp> expires;  // As certificate_expiries() gives it.
  bool is_revoked = false;           // All of its certificates are.
  std::vector<std::string> groups;   // The grants of the one that expires last.
  bool has_hidden_groups = false;    // It may serve some that the caller cannot see.
  bool awaits_its_config = false;    // It was enrolled with the cluster file just now.
};

Task<std::vector<HostRecord>> load_host_records(Kv& kv);

// In the order of their names.
struct ListHostsRequest {
  static constexpr std::string_view kMethod = "hosts.list";
  using Reply = std::vector<EnrolledHost>;
};

// A volume that a host which is not revoked has last announced as failed.
struct FailedVolume {
  std::string name;  // GROUP/VOLUME
  std::string host;
  std::string reason;
  Timestamp announced;

  std::optional<VolumeId> find_in(const GroupState& group) const {
    return group.find_volume(name.substr(name.find('/') + 1));
  }
};
Task<std::vector<FailedVolume>> load_failed_volumes(Kv& kv);

// Answers ListHostsRequest and AnnounceHostRequest.
void serve_host_register(Kv& kv, RpcServer& server);

}  // namespace varve
