#include "node/admin/node_shape.h"

#include "base/util/error.h"
#include "base/util/units.h"
#include "node/admin/workload.h"

namespace varve {
namespace {

struct Run {
  double rate = 0;
  double reduction = 0;
};

// What `bench.burst` gave with these options. docs/sizing.md has the same table.
constexpr Run kFifteenth{159e6, 4.4};        // None.
constexpr Run kWarm{204e6, 8.0};             // --warm --images 0
constexpr Run kFirstCopy{57e6, 4.0};         // --first-copy
constexpr double kRateOf16Cores = 383e6;     // Those, and --cores 16 --uplink 4000 --rate 600
constexpr uint64_t kMemory = 7'100'000'000;  // The highest peak of those.

constexpr double kMeasuredCores = 8;
constexpr double kDataForFlash = 15;
constexpr double kMemoryOfDiskCache = 0.008;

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

}  // namespace

uint64_t memory_of_disk_cache(uint64_t size) {
  return as_count(kMemoryOfDiskCache * static_cast<double>(size));
}

NodeFigures figures_of(const NodeShape& shape, uint64_t data) {
  if (shape.cores == 0) throw Error(ErrorCode::kUsage, "--cores must be at least 1");
  if (shape.flash && data == 0) throw Error(ErrorCode::kUsage, "--flash needs --data");
  if (shape.memory && *shape.memory < kMemory)
    throw Error(ErrorCode::kUsage, "--memory must be at least {}", format_size(kMemory));
  const auto held = static_cast<double>(data);
  double cache = shape.flash ? static_cast<double>(*shape.flash) : held / kDataForFlash;
  if (shape.memory)
    cache = std::min(cache, static_cast<double>(*shape.memory - kMemory) / kMemoryOfDiskCache);
  const Run run = data == 0 ? kFifteenth : run_with(cache / held);
  return {.rate = speed_of(shape.cores) * run.rate,
          .reduction = run.reduction,
          .copy_rate = speed_of(shape.cores) * kFirstCopy.rate,
          .data_reduction = std::min(run.reduction, kFirstCopy.reduction),
          .disk_cache = as_count(cache),
          .memory = kMemory + memory_of_disk_cache(as_count(cache))};
}

}  // namespace varve
