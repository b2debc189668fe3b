// The second half of marking: from the bytes that timelines name, to the bytes that those are copies of.
#pragma once

#include "node/collect/messages.h"
#include "stored/pack/frame_source.h"

namespace varve {

struct Trace {
  Marks needed;
  std::map<PackId, std::string> unreadable;  // Needed, perhaps, but the directory is missing or damaged.
  uint64_t opened_bytes = 0;                 // Of the frames that were fetched.
  std::vector<Marks> followed;               // By depth.
  std::set<PackId> too_short;                // What is wanted of them may reach past their ends.
};

struct TraceScope {
  ObjectSet bases;    // Copies from other packs are not followed.
  ObjectSet sources;  // No other pack copies from those.
};

struct TraceOptions {
  std::optional<TraceScope> scope;
  std::vector<Marks> followed;  // Those of an earlier trace of the same bases. What they lead to is left out.

  // It fetches frames for this long, to learn exactly which bytes they copy. Otherwise all of each base frame
  // counts as needed.
  uint64_t max_opened_bytes = 0;

  // If set, it has other nodes do answer_trace(). `helper` counts from 0, and has as many requests at a
  // time as its slots hold.
  std::function<Task<Traced>(TraceRequest, size_t helper)> ask;
  size_t helpers = 1;
  size_t packs_in_share = kPacksInShare;
};

Task<Trace> trace_bases(Bucket bucket, FrameSource& frames, Marks named, TraceOptions options);

// A node's memory for tracing is cut into slots. A share of few packs takes only some of them.
constexpr size_t kTraceSlots = 8;
size_t trace_slots(const ObjectSet& packs);

// `memory` is that of all the slots.
Task<Traced> answer_trace(Bucket bucket, size_t memory, TraceRequest request);

// `wanted`, and all that it copies from inside the frame. `by_base`, if given, gets what they copy from
// others.
Cells trace_frame(const FrameEntry& entry, const Frame& frame, const Cells& wanted,
                  std::map<PackId, Cells>* by_base = nullptr);

// What `marks` needs of a pack, also when that is all of it.
Cells cells_of(const Marks& marks, PackId pack, const PackDirectory& directory);

}  // namespace varve
