// What must follow when someone has changed a primary behind its splitter's back.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/orders.h"
#include "simulator/auditor.h"

namespace varve::sim {
namespace {

constexpr Duration kLongestSearch = 3min;

}  // namespace

bool Auditor::is_meddled_with() const {
  return std::ranges::any_of(volumes_,
                             [](const Application* volume) { return volume->meddling.has_value(); });
}

bool Auditor::may_be_taken_back(Timestamp label) const {
  return std::ranges::any_of(volumes_, [&](const Application* volume) {
    const std::optional<Meddling>& meddling = volume->meddling;
    return meddling &&
           !intersect({at(label).window}, {{meddling->safe_until + 1ns, meddling->found_by}}).empty();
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

// A moment whose restore lacks another's bytes must, in the end, be refused or listed as suspect.
void Auditor::check_meddling_is_shown() const {
  // Expiry forgets gaps, and a copy that has another cause mends history without a finding.
  if (estate_.plan.short_memory || estate_.plan.wrong_clocks > 0) return;
  const bool has_other_copies =
      estate_.excuses.gap_groups.contains(group_.name) || estate_.excuses.may_doubt_a_log();
  const auto is_refused = [&](Timestamp time) {
    return time < final_.first_point || find_outage(final_.gaps, time) != nullptr ||
           find_outage(final_.first_copies, time) != nullptr;
  };
  for (const Application* volume : volumes_) {
    if (!volume->meddling || volume->meddling->is_forgotten) continue;
    if (const std::optional<Timestamp> due = volume->meddling->gap_due) {
      const Timestamp after = volume->meddling->at + 1us;
      const auto gap = std::ranges::find_if(final_.gaps, [&](const Outage& one) { return one.to > after; });
      const Outage* suspect = find_outage(final_.suspect, after);
      require(is_refused(after) || (gap != final_.gaps.end() && gap->from <= *due && suspect != nullptr &&
                                    suspect->contains(gap->from)),
              "{}/{} was changed at {} after a clean stop, and is not suspect until a gap that begins by {}",
              group_.name, volume->plan.name, clock_text(after), clock_text(*due));
    }
    if (has_other_copies || !volume->truth.has_foreign_bytes()) continue;
    for (const Restored& restored : restored_) {
      const auto image = restored.images.find(volume->plan.name);
      if (image == restored.images.end() ||
          !intersect(volume->truth.windows_of(checksum(image->second)), {at(restored.label).window})
               .empty()) {
        continue;
      }
      require(is_refused(restored.label) || find_outage(final_.suspect, restored.label) != nullptr,
              "{}@{} lacks what another wrote to {}, and is neither refused nor suspect", group_.name,
              clock_text(restored.label), volume->plan.name);
    }
  }
}

}  // namespace varve::sim
