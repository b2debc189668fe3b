#pragma once

#include "node/log/context.h"

namespace varve {

// Records of `span` from `from`, and none past its `last`, from whichever holder has them. A damaged or
// unreadable copy that it meets is rewritten from the good one. Returns none if every holder has answered
// that it lacks them, or has been removed. Throws kUnavailable while one that might have them is silent, or
// cannot read its disk and has not been given up.
Task<std::vector<Record>> read_span(LogContext& context, GroupId group, LogSpan span, Position from,
                                    size_t max_bytes);

// Lets read_span() take the record for lost. Throws unless just its holders' disks keep it from being read.
Task<> abandon_unreadable(LogContext& context, GroupId group, Position record);

// The first span that ends at or after `position`, or null.
const LogSpan* span_reaching(const std::vector<LogSpan>& spans, Position position);

}  // namespace varve
