// A store without multipart uploads cannot hold a cluster's history. Every request to it can be delivered
// again, so nothing tells its disk from another that was sent the same. See node/catalogue/stamps.h.
#pragma once

#include "base/util/error.h"
#include "clients/s3/object_store.h"

namespace varve {

[[noreturn]] inline void throw_unfit_store() {
  throw Error(
      ErrorCode::kFailed,
      "the store has no multipart uploads, which Varve needs: use another. To keep this one's history, "
      "copy it there with `varve mirror`, and move to that mirror");
}

inline Task<> require_fit_store(ObjectStore& store) {
  if (!co_await store.can_put_once()) throw_unfit_store();
}

// For work that goes on while the store fails, or reports such a failure itself.
inline Task<> refuse_unfit_store(ObjectStore& store) {
  bool is_fit = true;
  try {
    is_fit = co_await store.can_put_once();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): that is no answer.
  }
  if (!is_fit) throw_unfit_store();
}

}  // namespace varve
