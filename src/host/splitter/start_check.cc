#include "host/splitter/start_check.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "host/splitter/digest_check.h"

namespace varve::splitter {
namespace {

// An outage costs at most so much of the comparison.
constexpr uint64_t kSpan = 16 * kGiB;

}  // namespace

Task<> StartCheck::run(const VolumeView& view, std::span<const Range> in_doubt, Duration patience) {
  const std::pair end(view.state.last_write, view.state.write_hash);
  if (std::exchange(end_, end) != end) reached_ = 0;
  RangeSet passed_over;
  for (const Range& range : in_doubt) passed_over.add(range);
  is_reading_ = false;
  co_await race(compare(view, passed_over), until_silent_for(patience));
}

Task<> StartCheck::until_silent_for(Duration patience) {
  for (Instant heard = now(); now() - heard < patience; co_await sleep_for(100ms))
    heard = is_reading_ ? now() : std::max(heard, replica_.host.last_digests);
  throw Error(ErrorCode::kUnavailable, "it must be compared with its history, which does not answer");
}

Task<> StartCheck::compare(const VolumeView& view, const RangeSet& in_doubt) {
  const auto turn = co_await replica_.host.checking_content.acquire();
  const uint64_t size = std::min(view.state.size, replica_.primary.size());
  while (reached_ < size && !replica_.ledger.dirty().all()) {
    spdlog::info("{} is compared with its history before that goes on: {} left", replica_.name.text(),
                 format_size(size - reached_));
    const Range span = Range{reached_, kSpan}.within({0, size});
    std::vector<Range> ranges = in_doubt.gaps_in(span);
    ranges.resize(std::min(ranges.size(), kMaxRangesInPass));
    if (ranges.empty()) {
      reached_ = span.end();
    } else {
      reached_ = co_await compare_ranges(view, std::move(ranges));
    }
  }
}

// Returns how far it has got.
Task<uint64_t> StartCheck::compare_ranges(const VolumeView& view, std::vector<Range> ranges) {
  const Range hull = Range::between(ranges.front().offset, ranges.back().end());
  const auto use = [&](const Digests& reply) -> Task<> {
    is_reading_ = true;
    const Range unread =
        co_await check_digests(replica_.primary, reply, std::bind_front(&StartCheck::note_difference, this));
    if (!unread.empty()) replica_.ledger.mark_dirty(unread);
    for (const Digest& digest : reply.digests) {
      if (digest.kind == Digest::Kind::kDamaged) replica_.ledger.mark_dirty(digest.range);
    }
    is_reading_ = false;
    replica_.host.last_digests = now();
  };
  const DigestVolumeRequest request{
      .group = replica_.name.group, .volume = view.id, .at = view.position, .ranges = std::move(ranges)};
  try {
    const std::optional<uint64_t> covered = co_await read_digests(replica_.host.cluster, request, use);
    co_return std::min(covered.value_or(hull.offset), hull.end());
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged)
      throw Error(ErrorCode::kUnavailable, "it must be compared with its history: {}", error.what());
  }
  replica_.ledger.mark_dirty(hull);
  co_return hull.end();
}

// What is dirty is expected to differ, and shows no loss.
void StartCheck::note_difference(Range range) {
  Note& note = replica_.ledger.note();
  if (note.recheck && !replica_.ledger.dirty().touches(range))
    note.found_loss = note.recheck->found_difference = true;
  replica_.ledger.mark_dirty(range);
}

}  // namespace varve::splitter
