// What a listing shows of the history in a bucket that has neither a label nor a roster.
#pragma once

#include "stored/format/bucket.h"

namespace varve {

// The highest of any catalogue, whatever key opens it.
Task<std::optional<uint32_t>> find_last_listed_era(Bucket bucket);

// Whether it has a catalogue, or any object that a collection with this key would take for an orphan.
Task<bool> holds_history(Bucket bucket);

}  // namespace varve
