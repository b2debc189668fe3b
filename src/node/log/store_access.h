#pragma once

#include "protocol/health.h"

namespace varve {

// What a node knows of its own way to the store.
class StoreAccess {
 public:
  virtual Contact contact() const = 0;

  // For a while, it makes small writes if there are no others.
  virtual void keep_trying() = 0;

 protected:
  ~StoreAccess() = default;
};

}  // namespace varve
