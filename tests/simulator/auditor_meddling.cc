// What must follow when someone has changed a primary behind its splitter's back.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/orders.h"
#include "simulator/auditor.h"
#include "stored/format/doubts.h"

namespace varve::sim {
namespace {

constexpr Duration kLongestSearch = 3min;

// What the host wrote alone then went back with its disks. The manual promises only the mark on such a
// moment.
bool is_in_forgotten_silence(const Meddling& meddling, Timestamp label) {
  return meddling.forgets_lapse && meddling.went_back && meddling.state_of <= label &&
         label <= meddling.served_again;
}

}  // namespace

bool Auditor::is_meddled_with() const {
  return std::ranges::any_of(volumes_,
                             [](const Application* volume) { return volume->meddling.has_value(); });
}

bool Auditor::may_be_taken_back(Timestamp label) const {
  if (may_fall_to_a_bypass(label)) return true;
  return std::ranges::any_of(volumes_, [&](const Application* volume) {
    const std::optional<Meddling>& meddling = volume->meddling;
    return meddling &&
           !intersect({at(label).window}, {{meddling->safe_until + 1ns, meddling->found_by}}).empty();
  });
}

// After a blackout, or a failover with a silent copy, another's write looks like one that the journals have
// lost. That may cost only moments that were never served as exact, and that were called unproven in one
// stretch with a moment of that host's downtime. After a blackout the stretch lasts until the meddling.
bool Auditor::may_seem_to_lack_writes(Timestamp label) const {
  const auto is_exact = [&](const Restored& one) { return !one.is_unproven && one.label == label; };
  if (std::ranges::any_of(restored_, is_exact)) return false;
  const bool was_blackout = estate_.excuses.stopped_nodes.size() >= 2;
  Windows stretches = estate_.excuses.called_unproven[group_.name];
  for (const Restored& one : restored_) {
    if (one.is_unproven) stretches.push_back({one.label, one.label});
  }
  return std::ranges::any_of(volumes_, [&](const Application* volume) {
    const std::optional<Meddling>& meddling = volume->meddling;
    return meddling && meddling->down_since && label < meddling->at &&
           std::ranges::any_of(
               stretches,
               [&](Window stretch) {
                 return stretch.to >= *meddling->down_since && stretch.from <= label &&
                        (was_blackout || label <= stretch.to);
               });
  });
}

// History must come to equal every primary, and only a hidden change may need an operator for that.
Task<> Auditor::wait_until_meddling_is_found() {
  for (const Instant deadline = now() + kLongestSearch;; co_await sleep_for(2s)) {
    const bool is_restored = !co_await restore(latest(false), false);
    const auto status =
        co_await estate_.attempt(estate_.admin.call_leader(group_.name, LogStatusRequest{}, 5s));
    std::string differing;
    for (const Application* volume : volumes_) {
      const std::string& name = volume->plan.name;
      const auto id = status ? status->state.find_volume(name) : std::nullopt;
      const bool has_failed_verify = id && status->state.volumes.at(*id).mismatch;
      const Images& images = is_restored ? restored_.back().images : Images{};
      if (!has_failed_verify && images.contains(name) && images.at(name) == volume->primary_content())
        continue;
      differing = name;
      if (!has_failed_verify && !(volume->meddling && volume->meddling->is_hidden)) continue;
      spdlog::info("repairing {}/{}", group_.name, name);
      co_await estate_.attempt(with_timeout(
          30s, "repairing", give_order(estate_.admin, group_.name, name, {.kind = OrderKind::kRepair}, 3s)));
    }
    if (differing.empty()) co_return;
    require(now() < deadline, "with no fault left, the history of {}/{} still differs from its primary",
            group_.name, differing);
  }
}

// A copy that has another cause expects a difference, so it takes in without a finding what left no evidence.
bool Auditor::may_be_copied_unseen(const Meddling& meddling) const {
  const auto is_later_stall_or_start = [&](Window lapse) {
    return lapse.to >= meddling.at && lapse.to != Timestamp::max();
  };
  const auto has_gap = [&](Window lapse) {
    return std::ranges::any_of(
        final_.gaps, [&](const Outage& gap) { return gap.from <= lapse.to && gap.to >= lapse.from; });
  };
  return !meddling.is_evident &&
         std::ranges::any_of(estate_.excuses.lapses.at(group_.name),
                             [&](Window lapse) { return is_later_stall_or_start(lapse) && has_gap(lapse); });
}

// A moment whose restore lacks another's bytes must, in the end, be refused or listed as suspect.
void Auditor::check_meddling_is_shown() const {
  // Expiry forgets gaps.
  if (estate_.plan.short_memory || estate_.plan.wrong_clocks > 0) return;
  const auto is_refused = [&](Timestamp time) {
    return time < final_.first_point || find_outage(final_.gaps, time) != nullptr ||
           find_outage(final_.first_copies, time) != nullptr;
  };
  const std::vector<Outage> unproven = unproven_for_good(final_);
  for (const Application* volume : volumes_) {
    if (!volume->meddling || volume->meddling->is_forgotten) continue;
    // In a `gap` group or after a restart of its nodes, earlier moments may have waited for this host in
    // vain.
    const Timestamp before = volume->meddling->safe_until;
    const Outage* early = find_outage(final_.gaps, before);
    // A silent copy leaves doubt too. The gap may then take only what was never called exact.
    const Outage* doubt = find_outage(unproven, before);
    const bool takes_only_unproven =
        early != nullptr && doubt != nullptr && doubt->from <= early->from &&
        std::ranges::none_of(restored_, [&](const Restored& one) {
          return !one.is_unproven && early->from < one.label && one.label <= before;
        });
    require(early == nullptr || takes_only_unproven ||
                estate_.excuses.allows_gap(group_.name, {early->from, before}) || may_be_taken_back(before) ||
                estate_.excuses.stopped_nodes.size() >= 2 || estate_.excuses.gap_groups.contains(group_.name),
            "{}/{} was changed at {}, and its gap reaches back past {}", group_.name, volume->plan.name,
            clock_text(volume->meddling->at), clock_text(before));
    if (const std::optional<Timestamp> due = volume->meddling->gap_due) {
      const Timestamp after = volume->meddling->at + 1us;
      const auto gap = std::ranges::find_if(final_.gaps, [&](const Outage& one) { return one.to > after; });
      const Outage* suspect = find_outage(final_.suspect, after);
      const bool is_marked = volume->meddling->is_as_stopped && find_outage(unproven, after) != nullptr;
      require(is_refused(after) || is_marked ||
                  (gap != final_.gaps.end() && gap->from <= *due && suspect != nullptr &&
                   suspect->contains(gap->from)),
              "{}/{} was changed at {} after a clean stop, and is not suspect until a gap that begins by {}",
              group_.name, volume->plan.name, clock_text(after), clock_text(*due));
    }
    if (may_be_copied_unseen(*volume->meddling) || !volume->truth.has_foreign_bytes()) continue;
    for (const Restored& restored : restored_) {
      const auto image = restored.images.find(volume->plan.name);
      if (image == restored.images.end() ||
          !intersect(volume->truth.windows_of(checksum(image->second)), {at(restored.label).window})
               .empty()) {
        continue;
      }
      if (restored.is_unproven && is_in_forgotten_silence(*volume->meddling, restored.label)) continue;
      require(is_refused(restored.label) || find_outage(final_.suspect, restored.label) != nullptr,
              "{}@{} lacks what another wrote to {}, and is neither refused nor suspect", group_.name,
              clock_text(restored.label), volume->plan.name);
    }
  }
}

}  // namespace varve::sim
