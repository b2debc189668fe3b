// Another collection has saved a ledger since this one read it. A new collection can begin from that.
#pragma once

#include "base/util/error.h"

namespace varve {

class Overtaken : public Error {
 public:
  Overtaken() : Error(ErrorCode::kUnavailable, "another collection has overtaken this one") {}
};

}  // namespace varve
