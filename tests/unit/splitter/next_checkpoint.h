// Checkpoints come at a random phase, and each reads pages and syncs the primary.
#pragma once

#include "estate.h"

namespace varve::splitter {

// The one after it is then seconds away.
inline Task<> wait_for_checkpoint(TestHost& host) {
  const auto count = [&]() -> Task<uint64_t> {
    co_return open_note((co_await host.state.load("g@v.note")).value()).checkpoints;
  };
  for (const uint64_t before = co_await count(); co_await count() == before;) co_await sleep_for(100ms);
}

}  // namespace varve::splitter
