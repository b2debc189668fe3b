#include "node/admin/store_plan.h"

#include "node/collect/economy.h"
#include "node/collect/pace.h"
#include "node/lock/lock_schedule.h"
#include "node/ship/commit_rate.h"
#include "node/ship/shipper.h"

namespace varve {
namespace {

constexpr double kDay = 86400;
constexpr double kMonth = std::chrono::duration<double>(kBillingPeriod).count();

// The worst of the loads that were measured. See journal/figures/collection.md.
constexpr double kGarbage = 1.5;        // What the store holds, against what retained points need.
constexpr double kRewritten = 1.4;      // For each new byte.
constexpr double kTimelinesRead = 0.1;  // The same.

// Of a pack that is hollowed when a fifth of it is needed, in scattered pages: what is fetched, and in one
// request.
constexpr double kFetchedForOneKept = 3.5;
constexpr double kStretch = 24 * kKiB;

// A delta that a point shows keeps its bases, which may lie in two other packs, one behind the other.
constexpr double kVersionsOfDelta = 3;

// Of a byte that hosts wrote, with the third that may be dead before the index drops it.
constexpr double kIndexMemory = 35e6 / 1e12 * 4 / 3;

constexpr double kLargestPack = 64 * kMiB;
constexpr double kReadsToVerify = 9;  // To find its version, and its checksum.
constexpr double kReadsOfPack = 3;    // Its directory twice, and the scrub.
constexpr double kReadsInCommit = 4;  // The adopter's label; the segment by a checkpoint and two collections.
constexpr double kWritesInCommit = kPutsInCommit + 0.2;  // With checkpoints.
constexpr double kUpkeepOfNode = 0.2;                    // Requests of each kind, a second.
constexpr double kUpkeepOfGroup = 350.0 / 3600;          // Reads a second, by hourly collections.

bool has_deltas(const Workload& workload) { return workload.reduction > workload.data_reduction; }

// Bytes a second, to find which bytes of old packs deltas copy.
double tracing_rate(const Workload& workload, double stored) {
  if (!has_deltas(workload)) return 0;
  const double period = std::max(1.0, to_seconds(collection_period(workload.policy.keep_all)));
  return std::min(download_budget(workload.uplink, workload.prices),
                  2 * std::min(stored, static_cast<double>(kMaxOpenedBytes)) / period);
}

// No more changes in a shorter time, and in a longer one no more than in proportion.
double changed_in(Duration period, const Workload& workload) {
  double bytes = workload.data == 0 ? INFINITY : static_cast<double>(workload.data);
  for (const auto& [time, changed] : workload.changes)
    bytes =
        std::min(bytes, static_cast<double>(changed) * std::max(1.0, to_seconds(period) / to_seconds(time)));
  return bytes;
}

// Between two thinned points, no more survives than was uploaded, or than has changed, with its bases.
// A point stays until the whole of its period is too old.
double needed_bytes(const Workload& workload, double uploaded) {
  const double data = static_cast<double>(workload.data) / workload.data_reduction;
  const double versions = has_deltas(workload) ? kVersionsOfDelta : 1;
  std::vector<RetentionTier> tiers = workload.policy.keep;
  std::ranges::sort(tiers, {}, &RetentionTier::every);
  Duration covered = workload.policy.keep_all;
  double bytes = data + (uploaded * to_seconds(covered));
  for (const RetentionTier& tier : tiers) {
    const Duration oldest = tier.span + tier.every;
    if (oldest <= covered) continue;
    const double of_point = versions * changed_in(tier.every, workload) / workload.data_reduction;
    const double rate = std::min(uploaded, of_point / to_seconds(tier.every));
    bytes += rate * to_seconds(oldest - std::exchange(covered, oldest));
  }
  return bytes;
}

// With less rewriting, packs wait until less of them lives. This is the inverse of their
// mean live share, if they decay at a steady rate.
double garbage_at(double rewritten) {
  const double left = rewritten / (1 + rewritten);
  return std::max(kGarbage, -std::log(left) / (1 - left));
}

// Packs a second that the store verifies for thinning. At each tier's edge, those are the packs with a page
// that is overwritten: the working set's, and all that came since the last time.
double verifying_rate(const Workload& workload, double packs_of_present, double new_packs) {
  const double hot = workload.working_set == 0 || workload.data == 0
                         ? 1
                         : static_cast<double>(workload.working_set) / static_cast<double>(workload.data);
  std::vector<RetentionTier> tiers = workload.policy.keep;
  std::ranges::sort(tiers, {}, &RetentionTier::every);
  Duration period = std::max<Duration>(thinning_period(workload.policy.keep_all), 1s);
  double rate = 0;
  for (const RetentionTier& tier : tiers) {
    rate += (hot * packs_of_present / to_seconds(period)) + new_packs;
    period = std::max(period, tier.every);  // The next tier drops this one's points.
  }
  return rate;
}

Bill bill_for(const StorePlan& plan, const Prices& prices) {
  return {prices.storage * static_cast<double>(plan.billed_size) / 1e9,
          prices.download * static_cast<double>(plan.downloaded_bytes) / 1e9,
          ((prices.writes * static_cast<double>(plan.writes)) +
           (prices.reads * static_cast<double>(plan.reads))) /
              1000};
}

}  // namespace

StorePlan plan_store(const Workload& workload) {
  const double uploaded = workload.mean_rate() / workload.reduction;
  Economy economy{workload.prices};
  economy.allow_for(workload.policy);
  if (workload.has_upkeep_node) economy.prices.download = 0;
  const double kept = std::clamp(economy.highest_share(), 0.01, kRewritten / (1 + kRewritten));
  double rewritten = kept / (1 - kept);
  if (!workload.has_upkeep_node)
    rewritten = std::min(rewritten, (static_cast<double>(workload.uplink) / uploaded) - 1);

  // Even if no pack is rewritten while a tier covers it, older ones hold only what the oldest point needs.
  Duration oldest = workload.policy.keep_all;
  for (const RetentionTier& tier : workload.policy.keep) oldest = std::max(oldest, tier.span + tier.every);
  const double of_present =
      garbage_at(rewritten) * static_cast<double>(workload.data) / workload.data_reduction;
  const double visible =
      std::min(garbage_at(rewritten) * needed_bytes(workload, uploaded),
               ((has_deltas(workload) ? kVersionsOfDelta : 1) * of_present) +
                   (uploaded * to_seconds(oldest + (2 * collection_period(workload.policy.keep_all)))));
  const double lock = to_seconds(workload.lock);
  const double size = visible + (uploaded * (1 + rewritten) * lock * (1 + (1.0 / kPassesInPeriod)));

  // A new object lives for `keep_all` at least, and a rewritten one may be rewritten again at once.
  const double minimum = to_seconds(workload.prices.minimum);
  const double deleted_early =
      uploaded * (std::max(0.0, minimum - to_seconds(workload.policy.keep_all)) + (rewritten * minimum));

  const ShipOptions shipping;
  const double nodes = workload.nodes;
  const double groups = workload.groups;
  const double batches = std::max(std::min(nodes, groups) / to_seconds(shipping.batch_age),
                                  workload.mean_rate() / static_cast<double>(shipping.batch_bytes));
  const double packs = batches * std::ceil(uploaded / batches / kLargestPack);
  const double commits = std::min(batches * std::max(1.0, groups / nodes),
                                  std::max(kCommitsPerSecond, groups / to_seconds(kLongestCommitPeriod)));
  const double rewrites = packs * (1 + rewritten);
  const double upkeep = kUpkeepOfNode * nodes;
  // Packs, and the timelines' objects until they are thinned.
  const double objects = (packs * visible / uploaded) + (commits * to_seconds(workload.policy.keep_all));
  const double renewals = lock > 0 ? objects * kRenewalsInPeriod / lock : 0;
  const double pack_size = uploaded / packs;
  const double scrubbed = visible / to_seconds(kScrubCycle);
  const double verified = verifying_rate(workload, of_present / pack_size, packs) + (scrubbed / pack_size);
  const double on_link = workload.has_upkeep_node ? 0 : 1;
  const double fetched = on_link * uploaded * (1 + rewritten) * std::min(1.0, kFetchedForOneKept * kept);
  const double stretches = kFetchedForOneKept * kept < 1 ? fetched / kStretch : 0;
  const double first_copy = static_cast<double>(workload.data) / workload.data_reduction;
  const double indexed = static_cast<double>(workload.data) +
                         (workload.reduction * (needed_bytes(workload, uploaded) - first_copy));
  StorePlan plan{
      .stored_each_day = as_count(uploaded * kDay),
      .size = as_count(size),
      .billed_size = as_count(size + deleted_early),
      .index_memory = as_count(kIndexMemory * indexed / nodes),
      .writes = as_count(kMonth * (packs + (kWritesInCommit * commits) + (kWritesInRewrite * rewrites) +
                                   verified + renewals + upkeep)),
      .reads = as_count(kMonth *
                        ((kReadsOfPack * packs) + (kReadsInCommit * commits) + (kReadsInRewrite * rewrites) +
                         stretches + (kReadsToVerify * verified) + (kUpkeepOfGroup * groups) + upkeep)),
      .uploaded_bytes = as_count(kMonth * uploaded * (1 + (on_link * rewritten))),
      .downloaded_bytes = as_count(
          kMonth * (fetched + (kTimelinesRead * uploaded) +
                    (on_link * (tracing_rate(workload, visible) + (scrubbed / kPacksForOneSampled)))))};
  plan.bill = bill_for(plan, workload.prices);
  return plan;
}

}  // namespace varve
