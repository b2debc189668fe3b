#pragma once

#include "lab/store/operations.h"

namespace varve::lab {

// Performs the operation as a cheap, distant store would: late, and now and then not at all or oddly.
// Throws S3Error for an error reply.
void perform_badly(Operation operation, StoreDials& dials);

}  // namespace varve::lab
