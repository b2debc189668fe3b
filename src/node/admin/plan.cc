#include "node/admin/plan.h"

#include <algorithm>
#include <cmath>

#include "base/util/bytes.h"
#include "base/util/error.h"
#include "node/log/intake.h"
#include "node/reduce/cache_memory.h"
#include "node/ship/shipper.h"

namespace varve {
namespace {

constexpr double kUnevenLoad = 1.25;      // The busiest node against the mean.
constexpr double kJournalPadding = 1.15;  // Each sync is rounded up to whole blocks.
constexpr double kSmallestJournal = 256 * kMiB;

constexpr double kCachedTwice = 2;  // By a group's leader, and by the node that would take over.
constexpr uint32_t kMostNodes = 1'000'000;

// Compression alone, as of a database's files. Writes reduce further, since they repeat what was there.
constexpr double kUsualDataReduction = 2;

Duration as_duration(double seconds) { return from_seconds(std::min(seconds, to_seconds(36500 * 24h))); }

void check(const Workload& workload) {
  const auto require = [](bool holds, std::string_view rule) {
    if (!holds) throw Error(ErrorCode::kUsage, "{}", rule);
  };
  require(workload.rate > 0 && workload.uplink > 0,
          "give --rate and --uplink, or take them from the cluster with --measure");
  require(std::isfinite(workload.reduction) && workload.reduction >= 0.5,
          "--reduction must be at least 0.5, such as 4 for 4 to 1");
  require((workload.burst_rate == 0) == (workload.burst == 0s), "--burst-rate and --burst go together");
  require(workload.burst < 24h, "--burst must be under a day");
  require(workload.burst_rate == 0 || workload.burst_rate >= workload.rate,
          "--burst-rate must be at least --rate");
  require(std::isfinite(workload.data_reduction) && workload.data_reduction >= 0.5,
          "--data-reduction must be at least 0.5");
  require(workload.node_rate > 0, "--node-rate must be above 0");
  require(workload.groups > 0, "--groups must be at least 1");
  require(workload.data == 0 || workload.working_set <= workload.data,
          "--working-set must be at most --data");
  require(workload.nodes >= workload.policy.copies, "--nodes must be at least --copies");
}

// A figure that was given is for other data than was measured, so its first copy is not the measured one
// either.
Workload with_figures(Workload workload, uint32_t nodes, const NodeShape& shape) {
  const NodeFigures figures = figures_of(shape, workload.data / nodes);
  workload.nodes = nodes;
  if (workload.groups == 0) workload.groups = nodes;
  if (workload.data_reduction == 0) {
    workload.data_reduction =
        workload.reduction == 0 ? figures.data_reduction : std::min(workload.reduction, kUsualDataReduction);
  }
  if (workload.reduction == 0) workload.reduction = figures.reduction;
  if (workload.node_rate == 0) {
    workload.node_rate = as_count(figures.rate);
    workload.node_copy_rate = as_count(figures.copy_rate);
  }
  return workload;
}

}  // namespace

// A node's rate depends on its share of the data, and so on the number of nodes.
Workload with_defaults(const Workload& given, const NodeShape& shape) {
  if (given.nodes > 0) return with_figures(given, given.nodes, shape);
  uint32_t nodes = std::max(3U, given.policy.copies);
  while (nodes < least_nodes(with_figures(given, nodes, shape))) ++nodes;
  return with_figures(given, nodes, shape);
}

uint32_t least_nodes(const Workload& workload) {
  const double busy = workload.mean_rate() / std::max(1.0, static_cast<double>(workload.node_rate));
  return static_cast<uint32_t>(std::min<double>(busy, kMostNodes)) + 2;
}

Plan make_plan(const Workload& workload) {
  check(workload);
  const double rate = workload.rate;
  const double peak_rate = workload.peak_rate();
  const double burst = to_seconds(workload.burst);
  const double mean_rate = workload.mean_rate();
  const double survivors = std::max(workload.nodes - 1, workload.policy.copies);
  const double shippers = std::min<double>(survivors, workload.groups);  // Only its leader ships a group.
  Plan plan{.uplink_rate = workload.uplink * workload.reduction,
            .nodes_rate = shippers * workload.node_rate,
            .least_reduction = mean_rate / workload.uplink,
            .burst_reduction = peak_rate / workload.uplink};
  plan.drain_rate = std::min(plan.uplink_rate, plan.nodes_rate);
  plan.keeps_up = plan.drain_rate > mean_rate;
  if (!plan.keeps_up) return plan;

  const double batching = to_seconds(ShipOptions().batch_age);
  const double backlog = std::max(0.0, peak_rate - plan.drain_rate) * burst;
  plan.backlog = as_count(backlog);
  // The burst's last write waits for the whole backlog.
  plan.peak_lag = as_duration(backlog / plan.drain_rate + batching);
  plan.drain_time = as_duration(backlog / (plan.drain_rate - rate));

  const double unshipped = backlog + std::min(peak_rate, plan.drain_rate) * batching;
  const double busiest =
      kJournalPadding * unshipped * std::min(1.0, kUnevenLoad * workload.policy.copies / survivors);
  plan.journal_size =
      as_count(std::ceil(std::max(kSmallestJournal, busiest / Intake::kSlowFrom) / kMiB) * kMiB);

  // Data at rest has no earlier versions to lean on, so it takes more of the uplink than writes do.
  const double spare_uplink = workload.uplink - (mean_rate / workload.reduction);
  const double spare_nodes = shippers - (mean_rate / workload.node_rate);
  const double of_node = workload.node_copy_rate == 0 ? workload.node_rate : workload.node_copy_rate;
  const double copy_rate = std::min(spare_uplink * workload.data_reduction, spare_nodes * of_node);
  plan.first_copy_time = as_duration(workload.data / copy_rate);
  const double cache = kCachedTwice * static_cast<double>(workload.working_set) / survivors;
  plan.disk_cache = as_count(cache);
  plan.disk_cache_memory = memory_of_marks(plan.disk_cache);
  plan.store = plan_store(workload);
  plan.download_rate = plan.store.downloaded_bytes / to_seconds(kBillingPeriod);
  plan.downloads_fit = plan.download_rate <= workload.download_limit() &&
                       (workload.background_reads == 0 || plan.download_rate <= workload.background_reads);
  return plan;
}

}  // namespace varve
