#include "host/splitter/note.h"

#include <regex>

#include "base/util/sealed.h"

namespace varve::splitter {
namespace {

constexpr SealedKind kNote{"varve note", 1};
constexpr size_t kClaimsKept = 64;

bool began_before_ours(const Note& note, const VolumeView& view) {
  return view.group.id == note.group && view.state.session_began <= note.synced.position;
}

// The log's numbers then name other writes than `note.acknowledged` does.
bool began_before_recount(const Note& note, const VolumeView& view) {
  return view.group.id == note.group && view.state.session_began < note.recount.position;
}

// For a note of 0.1.0, which also named a device by its number if it had no other name.
void upgrade(Note& note) {
  const Stamp stamp = std::exchange(note.stamp, {});
  const std::vector<Range> pages = sampled_pages(note.size);
  note.sighting = {.at = note.synced, .traces = Traces{.modified = stamp.modified}};
  note.clean = {note.saved_at, note.saved_at};  // For want of the log's time.
  for (size_t i = 0; i < std::min(pages.size(), stamp.pages.size()); ++i)
    note.sighting.sampled.push_back({pages[i], stamp.pages[i]});
  if (std::regex_match(note.primary, std::regex("device [0-9]+:[0-9]+"))) note.primary = "device";
}

}  // namespace

std::optional<UsedClaim> Note::find_claim(uint64_t sum) const {
  const auto used = std::ranges::find(used_claims, sum, &UsedClaim::sum);
  if (used != used_claims.end()) return *used;
  return sum == claim ? std::optional(UsedClaim{sum}) : std::nullopt;
}

void Note::use_claim(UsedClaim used) {
  if (claim != 0 && used_claims.empty()) used_claims.push_back({claim});
  std::erase_if(used_claims, [&](const UsedClaim& other) { return other.sum == used.sum; });
  // The first is the likeliest to have stayed on a command line.
  if (used_claims.size() >= kClaimsKept) used_claims.erase(used_claims.begin() + 1);
  claim = used_claims.emplace_back(used).sum;
}

void Note::forget_last_claim() {
  if (!used_claims.empty()) used_claims.pop_back();
  claim = used_claims.empty() ? 0 : used_claims.back().sum;
}

Bytes seal_note(const Note& note) { return kNote.seal_in_pages(encode(note)); }

Note open_note(const Bytes& sealed) {
  auto note = decode<Note>(kNote.open(sealed));
  if (!note.sighting.traces && !note.stamp.pages.empty()) upgrade(note);
  return note;
}

bool log_ends_with_ours(const Note& note, const VolumeView& view) {
  const VolumeState& volume = view.state;
  if (volume.session != Session{}) return note.is_ours(volume.session);
  return volume.session_began != Position{} && began_before_ours(note, view);
}

bool lacks_noted_write(const Note& note, const VolumeView& view) {
  return view.state.noted > (began_before_recount(note, view) ? note.recount.write : note.acknowledged);
}

std::optional<Objection> object_to_log(const Note& note, const VolumeView& view, bool knows_last_write) {
  if (view.id == VolumeId{}) return Objection{"the group does not have it"};
  if (view.state.session == Session{}) return Objection{"the cluster has lost some of its history"};
  if (!note.is_ours(view.state.session)) {
    if (began_before_ours(note, view)) return Objection{"the cluster has lost its attachment", true};
    const bool was_ours = view.group.id == note.group && note.synced.position != Position{};
    return Objection{"another splitter has protected it since, or this host has gone back to a snapshot",
                     false, was_ours, true};
  }
  if (began_before_recount(note, view)) return Objection{"the cluster has lost its attachment", true};
  // The next record is the detach or a later session's vouch. A state of 0.1.0 takes it for a change.
  const bool ran_after_stop = note.stopped && !note.ahead && view.state.last_change() > note.acknowledged + 1;
  if (lacks_noted_write(note, view) || ran_after_stop)
    return Objection{"its state directory has gone back to a snapshot", false, true, true};
  if (view.state.last_write < note.acknowledged) return Objection{"the cluster has lost saved writes", true};
  if (view.state.doubt == Doubt::kStrong && !knows_last_write)
    return Objection{"the cluster may have lost saved writes"};
  return std::nullopt;
}

}  // namespace varve::splitter
