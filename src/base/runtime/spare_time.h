// Runs long computations in the time that no other thread wants, so that a loop never waits for a core.
//
// A low priority is not enough: the kernel may pick such a thread over one that has just had its turn, and
// looks again only at its next tick, milliseconds later. So a job runs in the idle class, and a timer makes
// it offer its core again and again. That class starves on a crowded machine, so a job that gets no
// time at all is given back its thread's own priority.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "base/util/time.h"

namespace varve {

// It must outlive its jobs. It takes over SIGURG.
class SpareTime {
 public:
  // A loop may wait this long for the core. Each offer costs the job some microseconds.
  static constexpr Duration kUsualOffers = 2ms;
  static constexpr Duration kEagerOffers = 100us;

  SpareTime();
  ~SpareTime();

  // On the calling thread. Leaving the idle class takes CAP_SYS_NICE, or an RLIMIT_NICE that allows the
  // thread's niceness. Without either, the job just runs.
  void run(const std::function<void()>& job, Duration offer_every = kUsualOffers);

 private:
  class Stint;

  void rescue_starving();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Stint*> stints_;
  Instant crowded_until_;
  bool stopping_ = false;
  std::thread rescuer_;
};

}  // namespace varve
