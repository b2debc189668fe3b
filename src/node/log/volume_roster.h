// Which volumes a group has, and which splitter may write each: a leader attaches, moves and retires them.
#pragma once

#include <list>

#include "node/log/leader.h"

namespace varve {

class VolumeRoster {
 public:
  explicit VolumeRoster(std::shared_ptr<Leader> leader) : leader_(std::move(leader)) {}

  Task<VolumeView> handle(Identity caller, DescribeVolumeRequest request);
  Task<VolumeView> handle(Identity caller, AttachRequest request);
  Task<Done> handle(Identity caller, ReassignVolumeRequest request);
  Task<bool> handle(Identity caller, WasVolumeRetiredRequest request);
  Task<std::vector<std::string>> handle(Identity caller, GiveUpRequest request);
  Task<Done> handle(Identity caller, DismissAlertRequest request);

 private:
  struct Arrival {
    Identity caller;
    AttachRequest request;
    std::optional<VolumeView> attached;  // Once it is appended.
  };

  VolumeView view(const GroupState& state, const Identity& caller, const std::string& name) const;
  VolumeView check(const Arrival& arrival, size_t added) const;
  Task<> attach(std::shared_ptr<Arrival> first);

  std::shared_ptr<Leader> leader_;
  std::list<std::shared_ptr<Arrival>> arrivals_;  // They share one write to etcd, and one commit.
  Semaphore membership_turn_{1};
};

}  // namespace varve
