// The store has the object and will not send it, though it answers about others: it has found the object
// rotten, or has archived it. That may pass.
#pragma once

#include "base/util/error.h"

namespace varve {

class ObjectRefused : public Error {
 public:
  explicit ObjectRefused(const Error& cause) : Error(cause) {}
};

}  // namespace varve
