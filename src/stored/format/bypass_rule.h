// How a log keeps its group whole, though a splitter that it cannot hear may have been told to bypass it.
//
// While one splitter has every volume, the log's end is a state that the group once had, whatever that
// splitter has written since. So its silence costs no saved write. Once another writer can go on, a volume
// that may bypass is held: later moments wait for its word, as they do in a `gap` group. See docs/overload.md
// and models/bypass.pml.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

// A log that saves a record within this time holds nobody up, and a gap would buy nothing.
constexpr Duration kWaitBeforeBypass = 2s;

// Call these as a volume is attached, and after one has come or gone.
void note_splitter(VolumeState& volume, const Attach& details);
void count_splitters(GroupState& state);

// For when a volume's writes begin to make points.
void hold_bypassers_beside(GroupState& state, const VolumeState& writer);

// For a lapse that reports a bypass. The splitter's other volumes may not have been heard yet.
void hold_bypassers_from(GroupState& state, const VolumeState& reporter, Timestamp bypassed_at);

// Whether the volume may have bypassed the log since it made this vouch, while others went on.
bool is_overtaken(const GroupState& state, const Vouch& vouch);

// Call it before a volume gains the right. No bypass has begun yet, unless another volume of its splitter has
// the right already.
void note_new_right(const GroupState& state, VolumeState& volume);

// A bypass first waits for the log, so each check promises that none begins for that long. Returns whether
// this one ends a silence that the store may know of.
bool note_promise(VolumeState& volume, const Checked& checked, Timestamp time);

// A write that arrives after its splitter's last promise may have waited through a bypass, so its label dates
// nothing. It is acknowledged only once a promise covers that label. So the moment at which the promises end
// has every acknowledged write. Returns that moment, or the end of time if no write of the volume must wait.
Timestamp may_acknowledge_until(const GroupState& state, const VolumeState& volume);

// A splitter that may bypass, and whose last promise has run out.
struct Silence {
  uint64_t splitter = 0;
  std::string host;
  Timestamp since;

  // Its last change, if it does not await promises. One that arrived late may then have been acknowledged.
  Timestamp written_at;

  Timestamp whole_until() const { return std::max(since, written_at); }
};
std::vector<Silence> silences(const GroupState& state);

// As in WriteReply.
inline uint32_t bypass_needs(const GroupState& state) {
  return state.one_splitter_since ? static_cast<uint32_t>(state.volumes.size()) : 0;
}

}  // namespace varve
