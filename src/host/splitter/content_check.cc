#include "host/splitter/content_check.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "host/splitter/digest_check.h"

namespace varve::splitter {
namespace {

// A node's pass is always read to its end. So the spans begin short, and an early difference costs little.
constexpr uint64_t kFirstSpan = 64 * kMiB;
constexpr uint64_t kLongestSpan = 16 * kGiB;

}  // namespace

Task<std::optional<VolumeAtPoint>> ContentCheck::find(const VolumeView& view, std::string point,
                                                      Duration patience,
                                                      std::vector<std::string> claimed_for) {
  replica_.host.establish();
  const FindPointRequest request{replica_.name.group, view.id, std::move(point), std::move(claimed_for),
                                 replica_.terms.accepts_unproven};
  co_return co_await replica_.host.cluster.call_any(request, 4 * patience, Lane::kBulk);
}

Task<std::optional<std::string>> ContentCheck::compare(const VolumeView& view,
                                                       std::optional<VolumeAtPoint> point,
                                                       uint64_t most_bytes) {
  uint64_t size = point ? point->size : view.state.size;
  const Primary& primary = replica_.primary;
  if (primary.size() < size || (primary.size() > size && primary.can_shrink()))
    co_return fmt::format("it has {} bytes, and the volume had {}", primary.size(), size);
  size = std::min(size, most_bytes);
  replica_.host.establish();
  const auto turn = co_await replica_.host.checking_content.acquire();
  const Position exact = point ? point->position : Position{};
  uint64_t& reached = reached_[{exact, view.state.session, view.state.last_write}];
  while (reached < size) {
    spdlog::info("{} is compared with its history before it is served: {} left", replica_.name.text(),
                 format_size(size - reached));
    const Range span = Range{reached, std::clamp(reached, kFirstSpan, kLongestSpan)}.within({0, size});
    const DigestVolumeRequest request{.group = replica_.name.group,
                                      .volume = view.id,
                                      .at = point ? exact : view.position,
                                      .ranges = {span},
                                      .is_exact = point.has_value()};
    if (auto difference = co_await compare_span(request, reached)) co_return difference;
  }
  co_return std::nullopt;
}

// What cannot be read, on either side, is not shown to be equal.
Task<std::optional<std::string>> ContentCheck::compare_span(DigestVolumeRequest request, uint64_t& reached) {
  std::optional<std::string> difference;
  const auto note = [&](std::string_view what, Range range) {
    if (!difference && !range.empty()) difference = fmt::format("{} at offset {}", what, range.offset);
  };
  const auto use = [&](const Digests& reply) -> Task<> {
    for (const Digest& digest : reply.digests) {
      if (digest.kind == Digest::Kind::kDamaged) note("history is damaged", digest.range);
    }
    if (difference) co_return;
    const auto differs = [&](Range range) { note("it differs", range); };
    note("it cannot be read", co_await check_digests(replica_.origin.raw(), reply, differs));
  };
  const uint64_t end = request.ranges.front().end();
  const std::optional<uint64_t> covered =
      co_await read_digests(replica_.host.cluster, std::move(request), use);
  if (covered && !difference) reached = std::min(*covered, end);
  co_return difference;
}

}  // namespace varve::splitter
