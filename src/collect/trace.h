// The second half of marking: from the bytes that timelines name, to the bytes that those are copies of.
#pragma once

#include "collect/marks.h"
#include "pack/frame_source.h"

namespace varve {

struct Trace {
  Marks needed;
  std::map<PackId, std::string> unreadable;  // Needed, perhaps, but the directory is missing or damaged.
  uint64_t opened_bytes = 0;                 // Of the frames that were fetched.
};

// Whether it is worth fetching a frame to learn exactly which bytes it needs of a base in this pack.
// Otherwise all of that base frame counts as needed.
using WantsExact = std::function<Task<bool>(PackId base)>;

// Stops fetching frames after `max_opened_bytes`.
Task<Trace> trace_bases(FrameSource& frames, Marks named, WantsExact wants_exact, uint64_t max_opened_bytes);

// `wanted`, and all that it copies from inside the frame. `by_base`, if given, gets what they copy from
// others.
Cells trace_frame(const FrameEntry& entry, const Frame& frame, const Cells& wanted,
                  std::map<PackId, Cells>* by_base = nullptr);

// What `marks` needs of a pack, also when that is all of it.
Cells cells_of(const Marks& marks, PackId pack, const PackDirectory& directory);

}  // namespace varve
