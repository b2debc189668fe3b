// The clients of one export. It keeps the unread changes of a client that has gone from landing over what
// another client has read or written since.
//
// A Unix socket shows a hang-up at once. Over TCP nothing proves that a client lives, since a proxy may
// answer for it. So there a connection may change the export only if no other has since its handshake. A
// client that lives connects again, and repeats what was unanswered. A dead one's proxy does not.
//
// That leaves what a newcomer has only read. A closed socket resets the connection when it is sent anything,
// so an older one must first acknowledge the first bytes of a reply.
#pragma once

#include <list>

#include "host/nbd/client_state.h"
#include "host/nbd/replies.h"

namespace varve::nbd {

class Roster {
 public:
  // One client's place, used on the loop.
  class Seat {
   public:
    // `agreed_at` is no later than the handshake's last reply. `inherited` is what the last server knew.
    Seat(Roster& roster, Wire& wire, Replies& replies, Instant agreed_at, const ClientState& inherited);
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;
    ~Seat() { roster_.seats_.erase(place_); }

    // Before the first request begins: returns once the clients that may have gone have no request in
    // progress. Throws kUnavailable if this one gives up meanwhile, and another has come after it.
    Task<> wait_for_leavers(Command first);

    // Before each change. If this is false, await confirm(). Both throw kUnavailable if the client has gone,
    // and kFenced if it must connect again.
    bool may_change();
    Task<> confirm();
    void note_change();

    // Whether another client has come or written since this one was last known to be there.
    bool is_doubted() const { return doubted_at_ >= alive_at_; }
    bool is_overtaken() const { return is_overtaken_; }

   private:
    bool may_have_left(Instant time) const;  // By then, with a request that is still in progress.
    void require_right_to_change() const;

    Roster& roster_;
    Wire& wire_;
    Replies& replies_;
    std::list<Seat*>::iterator place_;
    const Instant came_at_ = now();
    Instant alive_at_ = came_at_;
    Instant doubted_at_;
    size_t followers_ = 0;
    bool is_overtaken_;  // By another client's change: over TCP, for good.
  };

 private:
  std::list<Seat*> seats_;
  std::optional<Instant> changed_at_;
};

}  // namespace varve::nbd
