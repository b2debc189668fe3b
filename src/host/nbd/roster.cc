#include "host/nbd/roster.h"

#include <algorithm>
#include <array>

namespace varve::nbd {
namespace {

// No application is found dead and followed by another within this. So the busy connections of one client
// need no proof beyond what their replies give.
constexpr Duration kQuickestTakeover = 100ms;

// A waiting request gets a byte of its reply once so many clients have come after it, which shows whether its
// TCP socket is closed. The rest of the early bytes are kept for confirm().
constexpr std::array<size_t, 3> kFollowersForProbe{4, 32, 128};
constexpr size_t kBytesOfProof = Replies::kMostEarlyBytes - kFollowersForProbe.size();

// Neither an acknowledgement nor another client's reply wakes the loop, so it looks, less and less often.
Task<> poll_until(std::function<bool()> is_so) {
  constexpr Duration kLongestPause = 20ms;
  for (Duration pause = 500us; !is_so(); pause = std::min(2 * pause, kLongestPause))
    co_await sleep_for(pause);
}

}  // namespace

Roster::Seat::Seat(Roster& roster, Wire& wire, Replies& replies, bool is_doubted)
    : roster_(roster), wire_(wire), replies_(replies), followed_at_(is_doubted ? alive_at_ : Instant()) {
  for (Seat* older : roster.seats_) {
    older->followed_at_ = now();
    ++older->followers_;
  }
  place_ = roster.seats_.insert(roster.seats_.end(), this);
}

// Clients that give up and try again would otherwise pile up for as long as a stall lasts.
Task<> Roster::Seat::wait_for_leavers(Command first) {
  return poll_until([this, first] {
    const bool must_wait = std::any_of(roster_.seats_.begin(), place_,
                                       [&](const Seat* older) { return older->may_have_left(came_at_); });
    if (!must_wait) return true;
    if (is_doubted() && wire_.peer() == Wire::Peer::kGone)
      throw Error(ErrorCode::kUnavailable, "the client has given up");
    const size_t probes = replies_.sent_early();
    if (probes < kFollowersForProbe.size() && followers_ >= kFollowersForProbe.at(probes) && wire_.is_tcp())
      replies_.send_byte_early(first);
    return false;
  });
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
  const size_t last = replies_.sent_early() + kBytesOfProof;
  for (bool has_sent = true; has_sent;) {
    const Instant sent_at = now();
    has_sent = replies_.sent_early() < last && replies_.send_byte_early(Command::kWrite);
    co_await poll_until([this] { return wire_.is_all_delivered() || wire_.peer() == Wire::Peer::kGone; });
    require_peer();
    alive_at_ = sent_at;
    if (has_outlived_others()) co_return;
  }
}

}  // namespace varve::nbd
