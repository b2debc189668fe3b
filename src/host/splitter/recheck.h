// Compares a volume's checksums with its history's in the background: when the note asks for it, and weekly.
//
// What differs is copied inside a short gap, and the points since the last comparison become suspect. The
// note's `recheck` is the exception. It means that the host and every copy of its log stopped at once, so
// that a difference may be a saved write which the journals dropped. The gap then reaches back to that stop.
// Moments are refused until it has ended, so it does not yield, and several volumes have theirs at once.
#pragma once

#include "host/splitter/protection.h"
#include "protocol/order_messages.h"

namespace varve::splitter {

constexpr Duration kCompareEvery = 7 * 24h;

class Rechecker {
 public:
  Rechecker(Replica& replica, Protection& protection)
      : replica_(replica), protection_(protection), note_(replica.ledger.note()) {}

  // Runs for ever.
  Task<> run();

  // Returns once history has all that another program may have written. Meanwhile run() neither yields nor
  // takes turns, and `status` shows its progress. Throws kFailed if that comparison fails or stays due, or
  // if another program has the primary open for writing.
  Task<> settle_doubt(OrderStatus& status);

  // The same, after a search that may take long, or that may itself give cause for a comparison.
  Task<> rule_out_writers(OrderStatus& status);

 private:
  bool is_due() const { return note_.recheck || note_.comparison.is_asked_for; }
  bool has_doubt() const;
  Task<> require_no_writer();
  Task<> consult_schedule(Duration head_start);
  Task<Semaphore::Permit> take_turn();
  Task<> compare_next_span(uint64_t length);

  Replica& replica_;
  Protection& protection_;
  Note& note_;
  Instant ask_log_at_;
  OrderStatus status_;   // Of the last span.
  uint64_t passes_ = 0;  // How many spans have reached the volume's end.
  std::optional<Error> failure_;
  size_t waiters_ = 0;  // In settle_doubt(), which notifies this:
  Signal awaited_;
};

}  // namespace varve::splitter
