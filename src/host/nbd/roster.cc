#include "host/nbd/roster.h"

#include <algorithm>

namespace varve::nbd {
namespace {

// No application is found dead and followed by another within this. So the busy connections of one client
// need no proof beyond what their replies give.
constexpr Duration kQuickestTakeover = 100ms;

// A client that has stopped sending may still want its replies. It is dropped only from a crowd in a stall.
constexpr Duration kPatienceWithSilent = 2s;
constexpr size_t kFewSeats = 4;

// Neither an acknowledgement nor another client's reply wakes the loop, so it looks, less and less often.
Task<> poll_until(std::function<bool()> is_so) {
  constexpr Duration kLongestPause = 20ms;
  for (Duration pause = 500us; !is_so(); pause = std::min(2 * pause, kLongestPause))
    co_await sleep_for(pause);
}

}  // namespace

Roster::Seat::Seat(Roster& roster, Wire& wire, Replies& replies, bool is_doubted)
    : roster_(roster), wire_(wire), replies_(replies), followed_at_(is_doubted ? alive_at_ : Instant()) {
  for (Seat* older : roster.seats_) older->followed_at_ = now();
  place_ = roster.seats_.insert(roster.seats_.end(), this);
}

// Clients that give up and try again would otherwise pile up for as long as a stall lasts.
Task<> Roster::Seat::wait_for_leavers() const {
  return poll_until([this] {
    const bool must_wait = std::any_of(roster_.seats_.begin(), place_,
                                       [&](const Seat* older) { return older->may_have_left(came_at_); });
    if (must_wait && is_doubted() && has_given_up())
      throw Error(ErrorCode::kUnavailable, "the client has given up");
    return !must_wait;
  });
}

bool Roster::Seat::has_given_up() const {
  const Wire::Peer peer = wire_.peer();
  if (peer != Wire::Peer::kSilent) return peer == Wire::Peer::kGone;
  return roster_.seats_.size() > kFewSeats && now() > came_at_ + kPatienceWithSilent;
}

// Over TCP a dead client may look open. One that lives shows so before its next change, which ends the wait.
bool Roster::Seat::may_have_left(Instant time) const {
  if (!replies_.is_any_owed()) return false;
  if (wire_.peer() != Wire::Peer::kOpen) return true;
  return replies_.is_change_owed() && alive_at_ <= time && wire_.is_tcp();
}

Wire::Peer Roster::Seat::require_peer() const {
  const Wire::Peer peer = wire_.peer();
  if (peer == Wire::Peer::kGone) throw Error(ErrorCode::kUnavailable, "the client has gone");
  return peer;
}

bool Roster::Seat::may_change() {
  if (!is_doubted()) return true;
  const bool is_open = require_peer() == Wire::Peer::kOpen;
  if (wire_.is_tcp()) {
    hear_acknowledgements();
    return is_open && has_outlived_others();
  }
  alive_at_ = now();
  return true;
}

bool Roster::Seat::has_outlived_others() const {
  return followed_at_ < alive_at_ && overtaken_at_ <= alive_at_ + kQuickestTakeover;
}

void Roster::Seat::hear_acknowledgements() {
  const Wire::Delivery delivery = wire_.delivery();
  if (delivery.acknowledged <= marked_) return;
  alive_at_ = std::max(alive_at_, std::exchange(marked_at_, now()));
  marked_ = delivery.sent;
}

void Roster::Seat::note_change() {
  for (Seat* other : roster_.seats_) {
    if (other != this) other->overtaken_at_ = now();
  }
}

// An acknowledgement shows life only when its byte was sent. So if another client has acted since, the next
// byte is sent. One that outlasts them all is taken for a connection of that same client, on a long link.
Task<> Roster::Seat::confirm() {
  co_await replies_.wait_until_none_is_owed();
  for (bool has_sent = true; has_sent;) {
    const Instant sent_at = now();
    has_sent = replies_.send_byte_early();
    co_await poll_until([this] { return wire_.is_all_delivered() || wire_.peer() == Wire::Peer::kGone; });
    require_peer();
    alive_at_ = sent_at;
    if (has_outlived_others()) co_return;
  }
}

}  // namespace varve::nbd
