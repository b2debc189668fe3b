// The packs that collections have given this node to hollow or to scrub. It works through them all the time,
// behind new writes, and the next collection hears what came of them. They are lost with the process, and are
// then handed out again. Damage goes on record at once.
#pragma once

#include <deque>

#include "node/catalogue/condemned.h"
#include "node/collect/collector.h"
#include "node/collect/upkeep_node.h"

namespace varve {

class PackQueue {
 public:
  PackQueue(const Collector::Parts& parts, Condemned& condemned, UpkeepClient& upkeep);

  PackQueueState answer(PackQueueRequest request);

  // Whether it has met damage that calls for a check, since the last call.
  bool take_alarm() { return std::exchange(needs_check_, false); }

 private:
  using Order = std::pair<double, PackId>;  // The deadest first.
  using Room = std::pair<Semaphore::Permit, Semaphore::Permit>;

  void queue(HollowJob job);
  HollowJob unqueue(PackId pack);
  Task<> hollow_for_ever();
  Task<> hollow_and_note(HollowJob job, Semaphore::Permit slot, Semaphore::Permit memory);
  Task<Hollowed> hollow(const HollowJob& job, Room room);
  Task<> confirm_right_to_hollow(const HollowJob& job);
  Task<> scrub_next();
  Task<> scrub(std::vector<ScrubJob> jobs);
  Task<> download(ScrubJob job);
  Task<> note_damage(PackId pack, std::string why);

  const Collector::Parts& parts_;
  Condemned& condemned_;
  UpkeepClient& upkeep_;
  std::map<PackId, HollowJob> waiting_;
  std::set<Order> order_;
  size_t waiting_memory_ = 0;
  std::set<PackId> in_hand_;
  std::deque<ScrubJob> to_scrub_;
  PackQueueState news_;
  bool needs_check_ = false;
  Signal changed_;
  Semaphore slots_;
  Semaphore memory_;
  Semaphore rewrites_;
  Semaphore uploads_;
  Scope tasks_;
};

}  // namespace varve
