// Between the two names of a moment: its time, and its position in the log.
#pragma once

#include "history/source.h"
#include "stored/timeline/timeline.h"

namespace varve {

// The time and the position of the last change that `until` includes. The log must have reached `until`.
// Throws kNotRetained if that part of history is gone, and kInGap if the log has lost it.
Task<Mark> last_change(Source& source, Mark until);

// The same for the last one that changed a volume's content.
Task<Mark> last_write(Source& source, Timestamp until);

}  // namespace varve
