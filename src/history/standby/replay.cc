#include "history/standby/replay.h"

#include <spdlog/spdlog.h>

#include "history/standby/saving.h"

namespace varve::standby {
namespace {

constexpr uint64_t kPage = 4 * kKiB;
constexpr size_t kReadsAtOnce = 16;

using Sums = std::map<VolumeId, uint64_t>;

// A page that cannot be read counts as zeros, which a step makes of it.
Task<uint64_t> sum_of(StandbyDisk& disk, std::vector<Range> ranges) {
  uint64_t sum = 0;
  const auto add = [&](uint64_t offset, Bytes content) -> Task<bool> {
    for (uint64_t at = offset; at < offset + content.size();) {
      const Range page = Range::between(at, std::min(at - (at % kPage) + kPage, offset + content.size()));
      const Bytes bytes = content.slice(at - offset, page.length);
      if (!is_all_zero(bytes) && !disk.readable_in(page).empty()) sum += checksum(bytes, at);
      at = page.end();
    }
    co_return true;
  };
  co_await parallel_for(ranges.size(), kReadsAtOnce,
                        [&](size_t index) { return read_data(disk, ranges[index], add); });
  co_return sum;
}

Task<Sums> sum_replaced(const RedoBatch& batch, const OpenDisks& disks) {
  Sums sums;
  for (const auto& [id, disk] : disks) {
    std::vector<Range> ranges = disk->is_device() ? batch.changed_in(id) : std::vector<Range>();
    if (ranges.empty()) continue;
    const uint64_t sum = co_await sum_of(*disk, std::move(ranges));
    sums[id] = sum;
  }
  co_return sums;
}

bool has(const Sums& sums, VolumeId id, uint64_t sum) { return sums.contains(id) && sums.at(id) == sum; }

// Returns what each batch replaces now.
Task<std::vector<Sums>> save_unexpected(Folder& folder, const Redo& redo, const Shapes& volumes,
                                        const OpenDisks& disks) {
  std::vector<Sums> found;
  std::map<VolumeId, SavedBytes> saving;
  co_await redo.for_each(volumes, [&](const RedoBatch& batch) -> Task<> {
    const Sums sums = co_await sum_replaced(batch, disks);
    for (const auto& [id, sum] : sums) {
      if (has(batch.replaced, id, sum)) continue;
      // The pending step may still have to rename drafts of its own.
      const auto [saved, is_new] =
          saving.try_emplace(id, folder, id, volumes.at(id), *disks.at(id), 0, "-later");
      if (is_new) co_await saved->second.begin();
      co_await saved->second.add(batch);
    }
    found.push_back(sums);
  });
  for (auto& [id, saved] : saving) {
    for (const auto& [from, to] :
         co_await saved.finish(fmt::format("resumed-{:06x}", runtime().random() >> 40))) {
      co_await folder.rename(from, to);
      spdlog::warn("a step was cut short, so what it overwrites and cannot check is saved in {}",
                   folder.path_of(to));
    }
  }
  co_return found;
}

}  // namespace

Task<> note_replaced(RedoBatch& batch, const OpenDisks& disks) {
  batch.replaced = co_await sum_replaced(batch, disks);
}

Task<std::optional<VolumeId>> replay(Folder& folder, const Redo& redo, const Shapes& volumes,
                                     const OpenDisks& disks, bool was_cut_short) {
  const auto is_device = [](const auto& entry) { return entry.second->is_device(); };
  std::vector<Sums> found;
  if (was_cut_short && std::ranges::any_of(disks, is_device))
    found = co_await save_unexpected(folder, redo, volumes, disks);
  std::optional<VolumeId> changed;
  size_t index = 0;
  co_await redo.for_each(volumes, [&](const RedoBatch& batch) -> Task<> {
    if (changed) co_return;
    const Sums& expected = found.empty() ? batch.replaced : found.at(index++);
    for (const auto& [id, sum] : co_await sum_replaced(batch, disks)) {
      if (batch.replaced.contains(id) && !has(expected, id, sum)) changed = id;
    }
    if (!changed) co_await write_batch(batch, disks);
  });
  co_return changed;
}

}  // namespace varve::standby
