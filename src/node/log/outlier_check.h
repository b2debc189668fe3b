// Finds out whether this node's processor, disk or link is far slower than the other nodes'. It then says so
// in its health, and they take its logs. See docs/design/grey-failures.md.
#pragma once

#include "node/log/context.h"

namespace varve {

// A trial of a link that carries nothing else. The reply has the same bytes.
struct EchoRequest {
  static constexpr std::string_view kMethod = "log.echo";
  using Reply = Bytes;
  Bytes content;
};

// The first part whose delay stands out from those of `others`. `load` is as in NodeHealth::load().
std::optional<SlowPart> find_slow_part(const Delays& own, double load, const std::vector<NodeHealth>& others);

class OutlierCheck {
 public:
  OutlierCheck(LogContext& context, std::function<double()> load);

  const Delays& delays() const { return repeated_; }
  const std::optional<SlowPart>& slow_part() const { return slow_part_; }

  // It would hold up a new epoch, even if it has no write waiting just now.
  bool has_stalling_disk() const;

  // Another node compares its disk with this one, which must then have writes to show, even if it is idle.
  void keep_trying_disk();

 private:
  Task<> measure();
  Delays read(Duration (DelayMeter::*figure)() const) const;
  Task<> judge();
  Task<std::vector<NodeHealth>> ask_others(bool about_disks);
  Task<> try_link(NodeName other);
  Task<> keep_trying_large_packets();
  Task<bool> loses_large_packets_to(NodeName other);
  void step_aside(SlowPart part);

  LogContext& context_;
  std::function<double()> load_;
  DelayMeter processor_;
  DelayMeter disk_;
  DelayMeter echoes_;
  Delays repeated_;
  Instant tries_disk_until_ = Instant::min();
  std::optional<Instant> stands_out_since_;
  std::optional<SlowPart> slow_part_;
  Duration probation_{};
  Instant returns_at_ = Instant::min();
  size_t echo_bytes_ = 0;
  RpcClient trials_{context_.rpc.network()};  // A lost packet holds up all else on its connection.
  Scope tasks_;
};

}  // namespace varve
