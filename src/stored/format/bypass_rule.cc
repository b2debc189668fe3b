#include "stored/format/bypass_rule.h"

#include "stored/format/clock_readings.h"

namespace varve {
namespace {

void hold(VolumeState& volume, Timestamp after) {
  if (!volume.may_bypass) return;
  volume.vouched_until = std::min(volume.vouched_until.value_or(after), after);
  // Nothing waits for a host that was given up. Its gap begins where its unproven moments do.
  if (volume.given_up) volume.doubted_since = std::min(volume.doubted_since, after);
}

Timestamp promised_until(const VolumeState& volume) {
  return volume.no_bypass_until.value_or(volume.clean_at + kWaitBeforeBypass);
}

// The host counts a promise on its own clock. So once the log's has stepped back, only its last word holds.
Timestamp cut_at_step(const GroupState& state, const VolumeState& volume, Timestamp promised) {
  const std::optional<Timestamp> step = first_step_back(state, promised - kWaitBeforeBypass - 1s);
  return step ? std::min(promised, std::max(*step, volume.clean_at)) : promised;
}

}  // namespace

void note_splitter(VolumeState& volume, const Attach& details) {
  volume.splitter = details.state_id == 0 ? 0 : checksum(as_view(details.host), details.state_id) | 1;
  volume.awaits_promises = volume.awaits_promises || details.awaits_promises;
}

void count_splitters(GroupState& state) {
  const uint64_t first = state.volumes.empty() ? 0 : state.volumes.begin()->second.splitter;
  const auto is_same = [&](const auto& entry) { return entry.second.splitter == first; };
  if (first == 0 || !std::ranges::all_of(state.volumes, is_same)) {
    state.one_splitter_since.reset();
  } else if (!state.one_splitter_since) {
    state.one_splitter_since = state.time;
  }
}

void hold_bypassers_beside(GroupState& state, const VolumeState& writer) {
  if (state.one_splitter_since || writer.phase != VolumePhase::kProtected) return;
  for (auto& [id, volume] : state.volumes) {
    if (volume.splitter != writer.splitter) hold(volume, state.time - 1ns);
  }
}

// No host can withdraw moments that were promised. One that makes no promises can withdraw none from before
// it sent its last record.
void hold_bypassers_from(GroupState& state, const VolumeState& reporter, Timestamp bypassed_at) {
  for (auto& [id, volume] : state.volumes) {
    // The splitter may have restarted in the bypass, and not attached this one yet.
    if (volume.splitter != reporter.splitter && !volume.is_of(reporter.host)) continue;
    Timestamp earliest = volume.heard_before_silence(state.time) - kLongestUnchecked;
    // A move to another host counts as hearing it, so only its last write is known to come before.
    if (!volume.former_host.empty()) earliest = std::min(earliest, volume.written_at);
    if (volume.no_bypass_until) earliest = cut_at_step(state, volume, *volume.no_bypass_until);
    hold(volume, std::min(std::max(bypassed_at, earliest), state.time - 1ns));
  }
  if (state.one_splitter_since) state.one_splitter_since = state.time;
}

bool is_overtaken(const GroupState& state, const Vouch& vouch) {
  return vouch.may_bypass_after &&
         *vouch.may_bypass_after < state.one_splitter_since.value_or(Timestamp::max());
}

void note_new_right(const GroupState& state, VolumeState& volume) {
  std::optional<Timestamp> promised;
  for (const auto& [id, other] : state.volumes) {
    if (other.may_bypass && other.host == volume.host)  // Its next attachment may be on its way too.
      promised = std::max(promised.value_or(Timestamp{}), promised_until(other));
  }
  volume.no_bypass_until =
      std::max(volume.no_bypass_until.value_or(Timestamp{}), promised.value_or(state.time));
}

bool note_promise(VolumeState& volume, const Checked& checked, Timestamp time) {
  const Timestamp before = promised_until(volume);
  if (checked.no_bypass_until) {
    volume.no_bypass_until = std::max(volume.no_bypass_until.value_or(Timestamp{}),
                                      std::min(*checked.no_bypass_until, time + kWaitBeforeBypass));
  } else {
    volume.no_bypass_until.reset();
  }
  return volume.may_bypass && time > before + kWaitBeforeBypass;
}

// Only its own promise counts: a step of the clocks may yet cut a sibling's back to before this write.
Timestamp may_acknowledge_until(const GroupState& state, const VolumeState& volume) {
  const Timestamp promised = volume.no_bypass_until.value_or(Timestamp{});
  const auto may_take_it_alone = [&](const auto& entry) {
    return entry.second.may_bypass && entry.second.splitter == volume.splitter;
  };
  const bool must_wait = volume.written_at > promised && volume.phase == VolumePhase::kProtected &&
                         std::ranges::any_of(state.volumes, may_take_it_alone);
  return must_wait ? promised : Timestamp::max();
}

std::vector<Silence> silences(const GroupState& state) {
  std::map<uint64_t, Silence> by_splitter;  // Its volumes go alone together, so any of them speaks for all.
  for (const auto& [id, volume] : state.volumes) {
    Silence& silence = by_splitter[volume.splitter];
    silence.splitter = volume.splitter;
    if (volume.may_bypass || volume.no_bypass_until)  // A new one has promised nothing.
      silence.since = std::max(silence.since, cut_at_step(state, volume, promised_until(volume)));
    if (!volume.awaits_promises) silence.written_at = std::max(silence.written_at, volume.written_at);
    if (volume.may_bypass && volume.phase != VolumePhase::kFirstCopy) silence.host = volume.awaited_host();
  }
  std::vector<Silence> found;
  for (auto& [splitter, silence] : by_splitter) {
    if (!silence.host.empty() && silence.since < state.time) found.push_back(std::move(silence));
  }
  return found;
}

}  // namespace varve
