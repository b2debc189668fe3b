#include "node/admin/node_shape.h"

#include <boost/range/irange.hpp>

#include "base/util/error.h"
#include "base/util/units.h"
#include "node/admin/workload.h"
#include "node/reduce/cache_memory.h"

namespace varve {
namespace {

struct Run {
  double rate = 0;
  double reduction = 0;
};

// What `bench.burst` gave with these options, and no more than the medians of its last runs. docs/sizing.md
// has the same table.
constexpr Run kFifteenth{185e6, 6.1};        // None.
constexpr Run kWarm{264e6, 8.1};             // --warm --images 0
constexpr Run kFirstCopy{57e6, 4.0};         // --first-copy
constexpr double kRateOf16Cores = 383e6;     // Those, and --cores 16 --uplink 4000 --rate 600
constexpr uint64_t kMemory = 7'100'000'000;  // The peak of that last run.

constexpr double kMeasuredCores = 8;
constexpr double kDataForFlash = 15;

// Compression alone. No run has less flash than a fifteenth, so the plan falls towards this.
constexpr double kReductionWithoutBases = 2;

// Against the rate of 8 cores. Cores beyond 16 were not measured, and count for nothing.
double speed_of(uint32_t cores) {
  const double times = cores / kMeasuredCores;
  return times <= 1 ? times : std::lerp(1.0, kRateOf16Cores / kWarm.rate, std::min(1.0, times - 1));
}

// Each doubling of the cache is taken to save as many uploaded bytes as the last.
Run run_with(double cached_share) {
  const double times = cached_share * kDataForFlash;
  if (times <= 1) return {kFifteenth.rate, std::lerp(kReductionWithoutBases, kFifteenth.reduction, times)};
  const double warmth = std::min(1.0, std::log(times) / std::log(kDataForFlash));
  return {std::lerp(kFifteenth.rate, kWarm.rate, warmth),
          1 / std::lerp(1 / kFifteenth.reduction, 1 / kWarm.reduction, warmth)};
}

uint64_t memory_with(uint64_t disk_cache) {
  return kMemory - most_for_recent_data(0) + most_for_recent_data(disk_cache) + memory_of_marks(disk_cache);
}

uint64_t cache_within(uint64_t memory, uint64_t flash) {
  const auto sizes = boost::irange<uint64_t>(0, std::min<uint64_t>(flash, INT64_MAX));
  return *std::partition_point(sizes.begin(), sizes.end(),
                               [&](uint64_t size) { return memory_with(size + 1) <= memory; });
}

}  // namespace

NodeFigures figures_of(const NodeShape& shape, uint64_t data) {
  if (shape.cores == 0) throw Error(ErrorCode::kUsage, "--cores must be at least 1");
  if (shape.flash && data == 0) throw Error(ErrorCode::kUsage, "--flash needs --data");
  if (shape.memory && *shape.memory < kMemory)
    throw Error(ErrorCode::kUsage, "--memory must be at least {}", format_size(kMemory));
  const auto held = static_cast<double>(data);
  double cache = shape.flash ? static_cast<double>(*shape.flash) : held / kDataForFlash;
  if (shape.memory) cache = static_cast<double>(cache_within(*shape.memory, as_count(cache)));
  const Run run = data == 0 ? kFifteenth : run_with(cache / held);
  return {.rate = speed_of(shape.cores) * run.rate,
          .reduction = run.reduction,
          .copy_rate = speed_of(shape.cores) * kFirstCopy.rate,
          .data_reduction = std::min(run.reduction, kFirstCopy.reduction),
          .disk_cache = as_count(cache),
          .memory = memory_with(as_count(cache))};
}

}  // namespace varve
