#include "history/standby/evidence.h"

namespace varve::standby {
namespace {

constexpr const char* kDoubtsFile = "doubts";
constexpr size_t kPartsAtOnce = 16;

// Fetches what `list` names, until `passes` says no to a batch of it.
Task<bool> all_pass(Moment& moment, std::function<Task<>(ExtentSink)> list,
                    std::function<Task<bool>(const RedoBatch&)> passes, Disk& scratch, StepLimits& limits) {
  bool has_failed = false;
  const Promise<uint64_t> found;
  BatchTarget check;
  check.use = [&](RedoBatch batch) -> Task<> {
    if (has_failed || co_await passes(batch)) co_return;
    has_failed = true;
    found.set(0);
  };
  const RestoreOptions how{.list_parts = std::move(list),
                           .batch_bytes = limits.batch_bytes,
                           .batches_in_flight = StepLimits::kBatches,
                           .place = QueuePlace{&limits.fetches}};
  const auto file = co_await scratch.open(kDoubtsFile);
  co_await scratch.remove(kDoubtsFile);
  co_await race(restore(moment, check, *file, how), found.get());
  co_return !has_failed;
}

// With zeros in place of the bytes that `known` has too.
Bytes without(const Bytes& found, const Bytes& known) {
  std::vector<uint8_t> rest(found.data(), found.data() + found.size());
  for (size_t at = 0; at < std::min(rest.size(), known.size()); ++at) {
    if (rest[at] == known.data()[at]) rest[at] = 0;
  }
  return Bytes(std::move(rest));
}

Task<bool> is_from_one_of(std::span<const std::unique_ptr<Moment>> moments, Spot spot, Bytes found) {
  for (const auto& moment : moments) {
    if (is_all_zero(found)) break;
    const Range range = Range{spot.offset, found.size()}.within({0, moment->volumes().at(spot.volume).size});
    if (!range.empty())
      found = without(found, co_await moment->read(spot.volume, range.offset, range.length));
  }
  co_return is_all_zero(found);
}

}  // namespace

Task<bool> holds(ComparedDisk& disk, Moment& moment, std::vector<SpotRange> parts, Disk& scratch,
                 StepLimits& limits) {
  if (parts.empty()) co_return true;
  const ComparedDisks compared{{parts.front().from.volume, &disk}};
  const auto list = [&](ExtentSink sink) -> Task<> {
    co_await find_differing(moment, compared, scratch, std::move(sink), parts);
  };
  const auto is_there = [&](const RedoBatch& batch) -> Task<bool> {
    for (const auto& [spot, content] : batch.writes) {
      if (co_await disk.read_or_mark({spot.offset, content.size()}) != content) co_return false;
    }
    co_return batch.zeros.empty();
  };
  co_return co_await all_pass(moment, list, is_there, scratch, limits);
}

Task<bool> holds_only_parts_of(StandbyDisk& disk, VolumeId volume,
                               std::span<const std::unique_ptr<Moment>> moments, Disk& scratch,
                               StepLimits& limits) {
  Moment& last = *moments.back();
  const auto earlier = moments.first(moments.size() - 1);
  const Range beyond = Range::between(last.volumes().at(volume).size, kMaxVolumeSize);
  if (!disk.is_device() && !co_await is_blank(disk, beyond)) co_return false;
  const ComparedDisks compared{{volume, &disk}};
  const auto list = [&](ExtentSink sink) -> Task<> {
    const auto unless_blank = [&](Extents differing) -> Task<> {
      Extents written;
      for (const Extent& extent : differing) {
        if (!co_await is_blank(disk, {extent.offset, extent.length})) written.push_back(extent);
      }
      co_await sink(std::move(written));
    };
    co_await find_differing(last, compared, scratch, unless_blank);
  };
  const auto is_explained = [&](const RedoBatch& batch) {
    return replaces_only_parts_of(disk, volume, batch, earlier);
  };
  co_return co_await all_pass(last, list, is_explained, scratch, limits);
}

Task<bool> replaces_only_parts_of(StandbyDisk& disk, VolumeId volume, const RedoBatch& batch,
                                  std::span<const std::unique_ptr<Moment>> moments) {
  bool is_foreign = false;
  const auto judge = [&](uint64_t offset, Bytes found) -> Task<bool> {
    if (!is_foreign && !co_await is_from_one_of(moments, {volume, offset}, std::move(found)))
      is_foreign = true;
    co_return !is_foreign;
  };
  for (const auto& [id, range] : batch.zeros) {
    if (id == volume) co_await read_data(disk, range, judge);
  }
  co_await parallel_for(batch.writes.size(), kPartsAtOnce, [&](size_t index) -> Task<> {
    const auto& [spot, content] = batch.writes[index];
    if (spot.volume != volume) co_return;
    const Bytes found = co_await disk.read_or_mark({spot.offset, content.size()});
    if (!is_all_zero(found)) co_await judge(spot.offset, without(found, content));
  });
  co_return !is_foreign;
}

Task<bool> is_blank(StandbyDisk& disk, Range range) {
  bool is_blank = true;
  co_await read_data(
      disk, range, [&](uint64_t, Bytes content) -> Task<bool> { co_return is_blank = is_all_zero(content); });
  co_return is_blank;
}

}  // namespace varve::standby
