#include "node/log/unlogged_steps.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/util/codec.h"
#include "base/util/sealed.h"
#include "node/log/host_clocks.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

constexpr auto kFile = "clocks.heard";
constexpr SealedKind kKind{"varve clocks", 1};
constexpr size_t kMostRunsOfAHost = 256;

}  // namespace

UnloggedSteps::UnloggedSteps(MachineMemory memory, std::function<void()> on_news)
    : memory_(std::move(memory)), on_news_(std::move(on_news)) {
  if (memory_.disk != nullptr && !memory_.boot.empty()) tasks_.spawn(use_disk());
}

// The file is only one witness among others, so the node does without it if it must.
Task<> UnloggedSteps::use_disk() {
  try {
    co_await load();
  } catch (const Error& error) {
    spdlog::warn("cannot read {}: {}", kFile, error.what());
  }
  while (true) {
    co_await changed_.wait();
    while (!std::exchange(is_kept_, true)) {
      try {
        const KeptTimes kept{memory_.boot, kept_wall_offset_, witness_.times};
        co_await memory_.disk->save(kFile, kKind.seal(encode(kept)));
      } catch (const Error& error) {
        spdlog::debug("cannot write {}: {}", kFile, error.what());
      }
    }
  }
}

Task<> UnloggedSteps::load() {
  const std::optional<Bytes> stored = co_await memory_.disk->load(kFile);
  if (!stored) co_return;
  auto kept = decode<KeptTimes>(kKind.open(*stored));
  if (kept.boot != memory_.boot) co_return;
  StepWitness earlier;
  earlier.times = std::move(kept.times);
  earlier.note_step(wall_offset() - kept.wall_offset, std::nullopt);
  for (const CarriedTime& time : earlier.times) {
    if (witness_.find(time.run) == nullptr) inherited_.insert(time.run);
  }
  witness_.inherit(earlier);
  if (!earlier.reports().empty()) on_news_();
}

void UnloggedSteps::hear_time(const NodeName& node, const ClockSample& sample) {
  if (witness_.hear(node, sample)) is_kept_ = false;
  inherited_.erase(sample.run);
}

void UnloggedSteps::note_step(Duration by, Instant after) {
  witness_.note_step(by, after);
  is_kept_ = false;
  if (by < 0s) return;
  for (auto& [host, steps] : reported_) {
    for (auto& [run, step] : steps) step.size -= by;
    std::erase_if(steps, [](const auto& entry) { return entry.second.size <= kTimeTolerance; });
  }
}

void UnloggedSteps::keep(Duration offset) {
  const Duration wall = wall_offset();
  is_kept_ &= abs(wall - kept_wall_offset_) <= kTimeTolerance && abs(offset - kept_offset_) <= kOrdinarySkew;
  if (is_kept_) return;
  kept_offset_ = offset;
  kept_wall_offset_ = wall;
  changed_.notify();
}

// A witness that can date the step counts before one that cannot.
bool UnloggedSteps::Step::merge(const Step& other) {
  const bool is_news = other.carried > carried + kTimeTolerance || other.size > size + kTimeTolerance ||
                       (other.after && (!after || *other.after + kTimeTolerance < *after));
  carried = std::max(carried, other.carried);
  size = std::max(size, other.size);
  if (other.after) after = std::min(*other.after, after.value_or(*other.after));
  return is_news;
}

void UnloggedSteps::hear_reports(const std::string& host, std::span<const StepReport> reports) {
  if (reports.empty()) return;
  const auto bounded = [](Duration span) {
    return std::clamp<Duration>(span, 0s, kLatestClock.time_since_epoch() / 2);
  };
  std::map<ClockRun, Step>& steps = reported_[host];
  if (!host.empty() && steps.size() > kMostRunsOfAHost) steps.clear();
  bool has_news = false;
  for (const StepReport& report : reports) {
    Step step{offset_of(report.carried, now()), bounded(report.size)};
    if (report.age) step.after = now() - bounded(*report.age);
    const auto [known, is_new] = steps.try_emplace(report.run, step);
    has_news |= is_new || known->second.merge(step);
  }
  if (has_news) on_news_();
}

// A witness's step counts only if the cluster's time has fallen back with it. If this process has heard that
// run itself, it needs nobody's word on that.
std::optional<UnloggedSteps::Step> UnloggedSteps::step_since(ClockRun run, const GroupState& log,
                                                             Duration offset) const {
  const CarriedTime* own = witness_.find(run);
  std::optional<Step> found;
  const auto weigh = [&](const Step& step) {
    const Duration carried = own != nullptr && !inherited_.contains(run) ? own->offset : step.carried;
    if (step.size <= kTimeTolerance || carried - offset <= std::max(step.size / 2, kTimeTolerance)) return;
    if (!found) found = step;
    found->merge(step);
  };
  if (own != nullptr) weigh({own->offset, -own->stepped, own->even_until});
  for (const auto& [host, steps] : reported_) {
    const auto step = steps.find(run);
    if (step != steps.end() &&
        (host.empty() || std::ranges::count(log.volumes | std::views::values, host, &VolumeState::host) > 0))
      weigh(step->second);
  }
  return found;
}

// The step came after the last of the leaders whose time it has left behind.
std::optional<Outage> UnloggedSteps::shown_twice(const GroupState& log, std::span<const LastLabel> ended,
                                                 Duration offset, Duration unnoticed) const {
  for (const LastLabel& last : ended | std::views::reverse) {
    const std::optional<Step> step = step_since({last.life, last.stepped}, log, offset);
    if (!step) continue;
    Timestamp from = last.time - unnoticed - step->size;
    if (step->after) from = std::max(from, Timestamp(step->after->time_since_epoch() + offset));
    return Outage{std::min(from, last.time), last.time + 1ns};
  }
  return std::nullopt;
}

}  // namespace varve
