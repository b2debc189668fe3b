// The clients of one export. It keeps the unread changes of a client that has gone from landing over what
// another client has read or written since.
//
// A Unix socket shows a hang-up at once. Over TCP the hang-up queues behind the unread bytes, which may still
// be on the client's machine. But a closed socket resets the connection when it is sent anything, so a client
// whose machine acknowledges the first bytes of a reply is still there.
#pragma once

#include <list>

#include "host/nbd/replies.h"

namespace varve::nbd {

class Roster {
 public:
  // One client's place, used on the loop.
  class Seat {
   public:
    // `is_doubted` is what the last server's seat said.
    Seat(Roster& roster, Wire& wire, Replies& replies, bool is_doubted);
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat() { roster_.seats_.erase(place_); }

    // Before the first request begins: returns once the clients that may have gone have no request in
    // progress. Throws kUnavailable if this one gives up meanwhile, and another has come after it.
    Task<> wait_for_leavers(Command first);

    // Before each change. If this is false, await confirm(). Both throw kUnavailable if the client has gone.
    bool may_change();
    Task<> confirm();
    void note_change();

    // Whether another client has come or written since this one was last known to be there.
    bool is_doubted() const { return std::max(followed_at_, overtaken_at_) >= alive_at_; }

   private:
    bool may_have_left(Instant time) const;  // By then, with a request that is still in progress.
    Wire::Peer require_peer() const;
    void hear_acknowledgements();
    bool has_outlived_others() const;

    Roster& roster_;
    Wire& wire_;
    Replies& replies_;
    std::list<Seat*>::iterator place_;
    const Instant came_at_ = now();
    Instant alive_at_ = came_at_;
    Instant followed_at_;  // By the last newer client.
    size_t followers_ = 0;
    Instant overtaken_at_;  // By another client's last change.
    uint64_t marked_ = 0;   // Over TCP, so many bytes had been sent at `marked_at_`.
    Instant marked_at_ = alive_at_;
  };

 private:
  std::list<Seat*> seats_;
};

}  // namespace varve::nbd
