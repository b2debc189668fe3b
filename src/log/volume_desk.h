// What a leader does for splitters: attaches their volumes, and admits their records to the log.
#pragma once

#include <list>

#include "log/leader.h"
#include "log/throttle.h"

namespace varve {

class VolumeDesk {
 public:
  VolumeDesk(LogContext& context, std::shared_ptr<Leader> leader);

  Task<VolumeView> handle(Identity caller, DescribeVolumeRequest request);
  Task<VolumeView> handle(Identity caller, AttachRequest request);
  Task<WriteReply> handle(Identity caller, WriteRequest request);
  Task<Done> handle(Identity caller, ReassignVolumeRequest request);

 private:
  struct Arrival {
    Identity caller;
    AttachRequest request;
    std::optional<VolumeView> attached;  // Once it is appended.
  };

  VolumeView check(const Arrival& arrival, size_t added) const;
  Task<> attach(std::shared_ptr<Arrival> first);
  VolumeView view(const GroupState& state, const Identity& caller, const std::string& name) const;
  const VolumeState& session_of(const Identity& caller, const WriteRequest& request) const;
  Task<> admit(uint64_t bytes, Instant deadline);
  Task<> record_lost_writes(VolumeId volume);
  Task<WriteReply> sequence(const Identity& caller, WriteRequest request);

  LogContext& context_;
  std::shared_ptr<Leader> leader_;
  Throttle throttle_;
  Instant next_warning_;
  std::list<std::shared_ptr<Arrival>> arrivals_;  // They share one write to etcd, and one commit.
  Semaphore membership_turn_{1};
  Semaphore admission_turn_{1};
  std::map<VolumeId, Semaphore> volume_turns_;
};

}  // namespace varve
