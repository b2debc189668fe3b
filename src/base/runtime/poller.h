// Waking a loop that sleeps takes tens of microseconds, and a commit wakes seven. So while a host commits
// steadily, the loops on its way poll instead, if their machine has cores to spare. See
// journal/commit-roofline.md.
#pragma once

#include "base/util/time.h"

namespace varve {

// About one commit. Beside a slower one, its wake-ups matter little.
constexpr Duration kPollFor = 1500us;

// Decides when one loop polls. It reads no clock and no file itself.
class PollingRule {
 public:
  // A client has flushed, or has sent a write.
  void note_flush(Instant time);
  void note_write(Instant time);

  // Another process has sent records of a commit. A leader passes that on to its followers.
  void note_commit(Instant time, bool passes_on);
  bool is_committing(Instant time) const { return time < committing_until_; }

  // Another thread has had the core for so long, while the loop polled.
  void note_displaced(Instant time, Duration lost);

  bool wants_polling(Instant time) const { return time < polls_until_ && time >= rests_until_; }

 private:
  Instant flushed_at_;
  int flushes_in_a_row_ = 0;
  Instant committing_until_;
  Instant polls_until_;
  Instant rests_until_;
};

// A real loop has one while it runs. The simulator has none.
class Poller : public PollingRule {
 public:
  Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  static Poller* of_this_thread();

  bool polls(Instant time) { return wants_polling(time) && has_spare_cores(time); }

  // For a loop that has nothing to do. Offers the core to others, and returns false if it should sleep.
  bool pause();

 private:
  bool has_spare_cores(Instant time);

  Instant counted_at_;
  Duration idle_{};  // Of the process's cores, since the boot.
  bool has_spare_cores_ = false;
};

}  // namespace varve
