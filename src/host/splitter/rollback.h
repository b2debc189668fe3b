// One volume's part in its group's rollbacks. See protocol/rollback.h for the whole.
//
// A promise is saved before it is given, and keeps clients away until the log shows that the rollback has
// ended on every volume, or can no longer begin. Only a primary that has promised is ever overwritten, and
// only one that has gone back says so. Where that leaves the group torn, it waits for another rollback.
#pragma once

#include "host/splitter/protection.h"
#include "protocol/digest_messages.h"
#include "protocol/order_messages.h"
#include "protocol/report_messages.h"

namespace varve::splitter {

class Rollback {
 public:
  using Resize = std::function<Task<>(uint64_t size)>;

  // It holds `reshaping` while it changes the volume.
  Rollback(Replica& replica, Protection& protection, Semaphore& reshaping, Resize resize);

  // Call it once protection has started. It returns after one try at whatever a crash cut short.
  Task<> start();
  void stop() { following_.cancel(); }

  // Whether clients must stay away. The second throws kDenied if so.
  bool is_bound() const;
  void require_none() const;

  // For OrderKind's kReserve, kRelease and kRollBack. No client may be connected for the first.
  Task<> promise(Order order);
  Task<> release(uint64_t token);
  Task<> await_part(uint64_t token, OrderStatus& status);

 private:
  RollbackPromise* find_promise(uint64_t token);
  RollbackPromise* find_begun();
  bool has_finished(uint64_t token) const { return std::ranges::count(note_.rolled_back, token) > 0; }
  Task<> try_to_follow();
  Task<> keep_following();
  Task<> follow_log();
  Task<RollbackView> ask_log(bool quick);
  Task<bool> declare_if_lost(const RollbackView& log);
  Task<bool> has_log_lost_records();
  Task<bool> do_part(RollbackPart part);
  void withdraw_old_promises();
  Task<> drop_promises(const RollbackView& log);
  Task<> note_beginning(uint64_t token);
  Task<std::optional<uint64_t>> require_target(RollbackPart part);
  Task<> put_back(uint64_t token, RollbackPart part);
  Task<> put_back(const Digests& reply);
  Task<bool> holds(const Record& write);
  uint64_t nearest_size(uint64_t size) const;
  Task<uint64_t> size_at(Position position) const;

  Replica& replica_;
  Protection& protection_;
  Note& note_;
  Semaphore& reshaping_;
  Resize resize_;
  OrderStatus progress_;                     // Of the rollback with the token
  uint64_t under_way_ = 0;                   // that is here.
  uint64_t left_open_ = 0;                   // The last one that this volume cannot end.
  bool has_part_ = false;                    // In a rollback that had not ended when the log was last asked.
  std::map<uint64_t, Instant> known_since_;  // Each promise, by its token.
  Semaphore turn_{1};
  Signal promised_;
  Scope following_;
};

}  // namespace varve::splitter
