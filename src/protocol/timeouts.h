// How long hosts and nodes wait before they take another for failed, the shortest first. A wrong guess costs
// a failover, never a right answer, but one of these out of order makes every fault slower.
#pragma once

#include "base/util/time.h"

namespace varve {

// A caller with no answer looks whether the leader has moved: a splitter's writes, and any other call.
constexpr Duration kWriteIsSuspicious = 200ms;
constexpr Duration kCallIsSuspicious = 250ms;

// Nodes ping each other. Two timeouts in a row, not one long one, so that a node that was itself paused
// suspects nobody.
constexpr Duration kPingInterval = 100ms;
constexpr Duration kPingTimeout = 500ms;
constexpr int kPingsToBeDown = 2;
constexpr Duration kNodeIsDown = kPingInterval + kPingsToBeDown * kPingTimeout;

// TCP waits 200 ms before it sends a lone packet again, so a ping this late has met a loss.
constexpr Duration kLateFromLoss = 190ms;

// After such a loss a node knocks at the machine with new connections. If two get no answer, it is down.
constexpr Duration kPingIsUnheard = 200ms;
constexpr Duration kBetweenKnocks = 100ms;

// A rival that has sealed the epoch, or stands before this node in it, gets this long to finish first.
constexpr Duration kRivalsHeadStart = 250ms;

// A leader replaces a copy that is this far behind the others, so a stall that all of them share moves
// nothing. One that keeps everyone waiting for kCopyIsSluggish, half of the time, is late too.
constexpr Duration kCopyIsSluggish = 200ms;
constexpr Duration kCopyIsLate = 1200ms;

// A caller asks the nodes for the leader. After two timeouts in a row it says that the leader is silent.
constexpr Duration kLocateTimeout = 600ms;
constexpr Duration kLeaderIsSilent = 2 * kLocateTimeout;

// The steps of a failover, and a whole one that another node was asked to make.
constexpr Duration kSealTimeout = 2s;
constexpr Duration kOpenTimeout = 3s;
constexpr Duration kTakeOverTimeout = 5s;

// A leader gives up a connection to a copy, and drops records that have waited for room.
constexpr Duration kAppendTimeout = 5s;
constexpr Duration kLeaderHoldsWrite = 5s;

// A splitter sends something this often, gives up a connection that is quiet, and then looks for a leader.
constexpr Duration kSplitterHeartbeat = 500ms;
constexpr Duration kWriteTimeout = 8s;
constexpr Duration kSplitterLocates = 10s;

// A node hands its logs to one that has reached etcd or the store for this long, while it has not. That is
// longer than it takes any node to notice the end of an outage.
constexpr Duration kContactIsKnown = 10s;

static_assert(kLateFromLoss < kPingIsUnheard && kPingIsUnheard < kPingTimeout, "a lost packet is no timeout");
static_assert(kWriteIsSuspicious <= kCallIsSuspicious && kCallIsSuspicious < kNodeIsDown,
              "callers are looking by the time that there is a new leader");
static_assert(kRivalsHeadStart < kNodeIsDown, "the second in line does not double a failover");
static_assert(kNodeIsDown < kLeaderIsSilent, "nodes find a dead leader before callers report it");
static_assert(kCopyIsSluggish < kNodeIsDown && kNodeIsDown < kCopyIsLate && kCopyIsLate < kAppendTimeout,
              "a dead copy is found by pings, and a stuck one is replaced before its connection is");
static_assert(kSealTimeout + kOpenTimeout <= kTakeOverTimeout, "a node that is asked can finish in time");
static_assert(kCopyIsLate + kTakeOverTimeout < kWriteTimeout && kLeaderHoldsWrite < kWriteTimeout,
              "a live leader replaces a copy, or answers, before its splitter gives it up");
static_assert(kSplitterHeartbeat < kNodeIsDown && kNodeIsDown + kTakeOverTimeout < kSplitterLocates,
              "one search outlasts a failover");

}  // namespace varve
