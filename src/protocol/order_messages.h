// Orders for splitters. A splitter listens on no port, so it polls its group's leader, which passes each
// order on and the answer back.
#pragma once

#include "base/util/ids.h"
#include "base/util/range.h"
#include "base/util/time.h"
#include "clients/net/rpc.h"

namespace varve {

enum class OrderKind : uint8_t {
  kReport,    // Gives `clients`, and in `bytes` what is still to be copied.
  kResize,    // To `size`. With a `token`, it shrinks only if the last kSettle had that, and no resize
              // followed.
  kVerify,    // Compares the primary with history. Gives in `bytes` and `ranges` what differs or is damaged.
  kRepair,    // The same, and then copies that to history.
  kRecopy,    // Copies `ranges` to history again, so that they are stored anew. It opens no gap.
  kFreeze,    // Runs the host's freeze command for the group. Gives 1 in `bytes` if it has one.
  kThaw,      // Ends the freeze that had this `token`. Fails if the host had thawed by itself already.
  kReserve,   // Promises the rollback `token` of `size` volumes to `position`, if it begins by `deadline`.
  kRelease,   // Says that this rollback will never begin, or has ended.
  kRollBack,  // Says that it has begun, and awaits the volume's part. Gives in `bytes` what that changed.
  kVouch,     // Vouches for all so far, and promises not to go on alone in the next seconds.
  kSettle,    // Returns once history has all that another program may have written to the primary.
};

struct Order {
  OrderKind kind = OrderKind::kReport;
  uint64_t size = 0;
  Position position;
  std::vector<Range> ranges;
  uint64_t token = 0;  // Of a freeze, a rollback or a resize, or of the comparisons that belong together.
  uint64_t id = 0;     // Sending an id again asks how that order is going.
  Timestamp deadline;
};

struct OrderStatus {
  bool done = false;
  std::optional<ErrorCode> error;
  std::string message;  // Of the error.
  uint64_t progress = 0;
  uint64_t total = 0;
  uint64_t bytes = 0;
  std::vector<Range> ranges;  // The first few.
  uint32_t clients = 0;
};

// Answered within seconds. Throws kUnavailable if no splitter takes it.
struct OrderRequest {
  static constexpr std::string_view kMethod = "hosts.order";
  using Reply = OrderStatus;
  GroupId group;
  std::string volume;
  Order order;
};

constexpr Duration kOrderPollLasts = 2s;

// From a splitter. Returns the orders that have no answer yet: as soon as there is one, or none after
// kOrderPollLasts.
struct PollOrdersRequest {
  static constexpr std::string_view kMethod = "hosts.poll";
  using Reply = std::vector<Order>;
  GroupId group;
  std::string volume;
  Session session;
  std::map<uint64_t, OrderStatus> answers;  // By the order's id.
  std::string trouble;                      // What needs an operator on the host, if anything.
};

}  // namespace varve
