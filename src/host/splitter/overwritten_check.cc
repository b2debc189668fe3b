#include "host/splitter/overwritten_check.h"

#include <spdlog/spdlog.h>

namespace varve::splitter {
namespace {

using Sum = Overwritten::Sum;

constexpr Duration kPatience = 2min;
constexpr Duration kPauseAfterDamage = 2s;
constexpr size_t kReadsAtOnce = 8;
constexpr uint64_t kLongestRead = kMiB;

// Neighbours of one moment share a read.
std::vector<std::span<const Sum>> plan_reads(std::vector<Sum>& sums) {
  std::ranges::sort(sums, {}, [](const Sum& sum) { return std::pair(sum.at, sum.range.offset); });
  std::vector<std::span<const Sum>> reads;
  for (const Sum& sum : sums) {
    if (!reads.empty() && reads.back().back().at == sum.at &&
        reads.back().back().range.end() <= sum.range.offset &&
        sum.range.end() - reads.back().front().range.offset <= kLongestRead) {
      reads.back() = {reads.back().data(), reads.back().size() + 1};
    } else {
      reads.emplace_back(&sum, 1);
    }
  }
  return reads;
}

Task<bool> history_has(Replica& replica, VolumeId volume, std::span<const Sum> sums) {
  const ReadVolumeRequest request{.group = replica.name.group,
                                  .volume = volume,
                                  .at = sums.front().at,
                                  .offset = sums.front().range.offset,
                                  .end = sums.back().range.end()};
  if (request.end - request.offset > kLongestRead) {  // Only a sum of zeros is so long.
    bool is_zeros = true;
    co_await replica.host.read_history(request, kPatience, [&](const VolumeRuns& reply) -> Task<> {
      for (const VolumeRun& run : reply.runs) is_zeros = is_zeros && is_all_zero(run.content);
      co_return;
    });
    co_return is_zeros;
  }
  const Bytes content = co_await replica.host.read_bytes(request, kPatience);
  co_return std::ranges::all_of(sums, [&](const Sum& sum) {
    const ByteView part = content.view().subspan(sum.range.offset - request.offset, sum.range.length);
    return sum.checksum == 0 ? is_all_zero(part) : sum.checksum == Overwritten::checksum_of(part);
  });
}

// Objects that are missing may only be away, so a comparison outwaits them once. Gives nothing if history
// cannot tell.
Task<std::optional<bool>> ask_history(Replica& replica, VolumeId volume, std::span<const Sum> sums,
                                      Instant& damaged_since) {
  for (;;) {
    try {
      co_return co_await history_has(replica, volume, sums);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kNotRetained) co_return std::nullopt;
      if (error.code() != ErrorCode::kDamaged) throw;
    }
    damaged_since = std::min(damaged_since, now());
    if (now() - damaged_since >= kPatience) co_return std::nullopt;
    co_await sleep_for(kPauseAfterDamage);
  }
}

Task<> check(Replica& replica, Protection& protection, std::vector<Sum> sums, Instant& damaged_since) {
  const std::vector<std::span<const Sum>> reads = plan_reads(sums);
  std::optional<Range> wrong;
  std::optional<Range> unknown;
  co_await parallel_for(reads.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    if (wrong) co_return;
    const std::optional<bool> has =
        co_await ask_history(replica, protection.volume(), reads[index], damaged_since);
    if (has != true) (has ? wrong : unknown) = reads[index].front().range;
  });
  if (!wrong && !unknown) co_return;
  spdlog::warn("{}: what its primary held near offset {} {} its history", replica.name.text(),
               wrong.value_or(unknown.value_or(Range{})).offset,
               wrong ? "differed from" : "can no longer be compared with");
  if (!wrong) co_return replica.ledger.note_lost_sum();
  // History has those bytes right by now, if the volume still has them. But only a copy closes a gap.
  const std::vector<Range> any{{0, 1}};
  co_await protection.correct(any);
}

}  // namespace

Task<> compare_overwritten(Replica& replica, Protection& protection) {
  co_await replica.path.settle();
  Instant damaged_since = Instant::max();
  co_await replica.ledger.overwritten().drain(
      [&](std::vector<Sum> sums) { return check(replica, protection, std::move(sums), damaged_since); });
}

}  // namespace varve::splitter
