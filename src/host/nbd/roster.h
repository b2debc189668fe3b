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

    // Before the first request: returns once the clients that have hung up have no request in progress.
    Task<> wait_for_leavers() const;

    // Before each change. If this is false, await confirm(). Both throw kUnavailable if the client has gone.
    bool may_change();
    Task<> confirm();
    void note_change() { changes_seen_ = ++roster_.changes_; }

    // Its requests have lain unread, for long enough that its application may have died meanwhile.
    void note_backlog() { has_backlog_ = true; }

    // Whether another client has come or written since this one was last known to be there.
    bool is_doubted() const { return has_successor_ || changes_seen_ != roster_.changes_; }

   private:
    Wire::Peer require_peer() const;

    Roster& roster_;
    Wire& wire_;
    Replies& replies_;
    std::list<Seat*>::iterator place_;
    uint64_t changes_seen_;
    bool has_successor_;
    bool has_backlog_ = false;
  };

 private:
  std::list<Seat*> seats_;
  uint64_t changes_ = 0;
};

}  // namespace varve::nbd
