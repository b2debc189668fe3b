// Finds where each segment ends after a restart, and tells a torn tail from damage.
#pragma once

#include <list>

#include "journal/segment.h"

namespace varve::journal {

// Fills in the table of every segment, seals it and makes it durable. Returns whether damage was met.
//
// | A bad or missing batch lies                    | It is     | So                                   |
// | before a sealed length, or before any SyncMark | damage    | the intact records after it are kept |
// | anywhere else                                  | torn tail | the segment ends there               |
Task<bool> recover(std::list<Segment>& segments);

}  // namespace varve::journal
