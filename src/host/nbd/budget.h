// The memory of requests in progress: buffers that are used again and again, and a bound on them all.
//
// A client that holds some gets more only up to a third of what is free. So one that has stopped reading,
// or whose writes are held up, leaves room for the others, and so do many such. If they fill the pool
// all the same, each export and each group still gets one request at a time. A large one that is stuck
// at its client or its disk does not count as its group's.
#pragma once

#include <optional>
#include <string>

#include "base/runtime/task.h"
#include "base/util/bytes.h"

namespace varve::nbd {

class Budget {
  struct Pool;
  struct Account;
  struct Block;

 public:
  // One client's part, used on the loop. A buffer counts until nothing shares it, and any thread may be the
  // last to do so, even after the budget has gone.
  class Share {
   public:
    Share(Budget& budget, const std::string& export_name);  // GROUP/VOLUME

    // `size` is at most kMaxPayload. A write counts twice, for the encrypted copy that waits for the network.
    std::optional<Buffer> try_take(size_t size, bool is_write);
    Task<Buffer> take(size_t size, bool is_write);

    // All of its newest write has come, which now waits for its group's log and no longer for the client.
    void note_received(size_t size);

   private:
    std::shared_ptr<Account> account_;
  };

  Budget();

 private:
  std::shared_ptr<Pool> pool_;
};

}  // namespace varve::nbd
