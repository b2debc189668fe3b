// The store keeps refusing this object, though it sends others: it has found the object rotten, or has
// archived it. That is damage to every reader. But the object may be sound and come back, so it is never
// taken for absent, and nothing deletes it on the strength of this.
#pragma once

#include "base/util/error.h"

namespace varve {

class ObjectRefused : public Error {
 public:
  explicit ObjectRefused(const Error& cause) : Error(ErrorCode::kDamaged, "{}", cause.what()) {}
};

}  // namespace varve
