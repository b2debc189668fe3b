// Which of history's failures a served moment or a fill waits out.
#pragma once

#include "history/source.h"

namespace varve {

// The store or the cluster is out of reach, or the store refuses its keys, as it does until a token is
// renewed. A refusal of the reader itself by the cluster is final.
Task<bool> is_outage(Source& source, ErrorCode code);

}  // namespace varve
