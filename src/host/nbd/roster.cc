#include "host/nbd/roster.h"

#include <algorithm>
#include <array>

namespace varve::nbd {
namespace {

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

Roster::Seat::Seat(Roster& roster, Wire& wire, Replies& replies, Instant agreed_at,
                   const ClientState& inherited)
    : roster_(roster),
      wire_(wire),
      replies_(replies),
      doubted_at_(inherited.is_doubted ? alive_at_ : Instant()),
      is_overtaken_(inherited.is_overtaken || roster.changed_at_ >= agreed_at) {
  for (Seat* older : roster.seats_) {
    older->doubted_at_ = now();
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

void Roster::Seat::require_right_to_change() const {
  if (wire_.peer() == Wire::Peer::kGone) throw Error(ErrorCode::kUnavailable, "the client has gone");
  if (is_overtaken_ && wire_.is_tcp()) {
    throw Error(ErrorCode::kFenced,
                "another has written since it connected, and over TCP only one may write at a time: it must "
                "connect again");
  }
}

bool Roster::Seat::may_change() {
  if (!is_doubted() && !is_overtaken_) return true;
  require_right_to_change();
  if (wire_.is_tcp()) return false;
  alive_at_ = now();
  is_overtaken_ = false;
  return true;
}

void Roster::Seat::note_change() {
  roster_.changed_at_ = now();
  for (Seat* other : roster_.seats_) {
    if (other == this) continue;
    other->doubted_at_ = *roster_.changed_at_;
    other->is_overtaken_ = true;
  }
}

// An acknowledgement shows life only when its byte was sent. So if another client has come since, the next
// byte is sent. Once they are used up the change goes ahead, since none of those clients has written.
Task<> Roster::Seat::confirm() {
  co_await replies_.wait_until_none_is_owed();
  const size_t last = replies_.sent_early() + kBytesOfProof;
  for (bool has_sent = true; has_sent;) {
    const Instant sent_at = now();
    has_sent = replies_.sent_early() < last && replies_.send_byte_early(Command::kWrite);
    co_await poll_until([this] { return wire_.is_all_delivered() || wire_.peer() == Wire::Peer::kGone; });
    require_right_to_change();
    alive_at_ = sent_at;
    if (!is_doubted()) co_return;
  }
}

}  // namespace varve::nbd
