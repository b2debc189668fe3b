#pragma once

#include "format/cipher.h"
#include "store/object_store.h"

namespace varve {

// All that a reader or writer of stored history needs.
struct Bucket {
  ObjectStore& store;
  Key key;
};

}  // namespace varve
