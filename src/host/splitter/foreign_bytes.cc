#include "host/splitter/foreign_bytes.h"

#include <spdlog/spdlog.h>

namespace varve::splitter {
namespace {

constexpr uint64_t kPage = JudgePagesRequest::kPage;
constexpr uint64_t kMostZeros = kMiB;
constexpr size_t kReadsAtOnce = 16;

constexpr size_t kQuestionsAtOnce = 4;

uint64_t checksum_of(const VolumeRun& run) {
  static const std::array<uint8_t, kPage> kZeros{};
  return run.is_zeros ? checksum(ByteView(kZeros).first(run.length)) : checksum(run.content);
}

}  // namespace

Task<std::vector<VolumeRun>> find_lacking(Primary& primary, const DirtyMap& dirty,
                                          const VolumeRuns& changes) {
  std::vector<VolumeRun> parts;
  for (const VolumeRun& run : changes.runs) {
    const uint64_t end = run.offset + (run.is_zeros ? std::min(run.length, kMostZeros) : run.length);
    for (uint64_t at = run.offset, length = 0; at < end; at += length) {
      length = std::min(kPage - (at % kPage), end - at);
      if (dirty.touches({at, length})) continue;
      parts.push_back(
          {at, length, run.is_zeros ? Bytes() : run.content.slice(at - run.offset, length), run.is_zeros});
    }
  }
  std::vector<VolumeRun> lacking;
  const size_t share = (parts.size() / kReadsAtOnce) + 1;
  co_await parallel_for((parts.size() + share - 1) / share, kReadsAtOnce, [&](size_t index) -> Task<> {
    const auto some =
        std::span(parts).subspan(index * share, std::min(share, parts.size() - (index * share)));
    std::vector<Range> ranges;
    for (const VolumeRun& part : some) ranges.push_back({part.offset, part.length});
    const std::vector<uint64_t> sums = co_await primary.checksums(std::move(ranges));
    for (size_t i = 0; i < some.size(); ++i) {
      if (sums[i] != kUnreadable && sums[i] != checksum_of(some[i])) lacking.push_back(some[i]);
    }
  });
  co_return lacking;
}

Task<> ForeignBytes::examine(const DirtyMap& dirty, const VolumeRuns& changes) {
  if (!changes.exact) co_return;
  for (const VolumeRun& part : co_await find_lacking(replica_.primary, dirty, changes)) {
    if (after_floor_ && after_floor_->parts_in({part.offset, part.length}).empty()) proof_.set();
    lacking_.push_back({part.offset, part.length});
  }
}

Task<bool> ForeignBytes::are_proven() {
  if (proof_.settled() || lacking_.empty() || floor_ == Position{}) co_return proof_.settled();
  const auto hear_of_silence = [this]() -> Task<> { co_await replica_.host.judge_fell_silent.wait(); };
  co_await race(proof_.get(), race(hear_of_silence(), inquire()));
  co_return proof_.settled();
}

Task<> ForeignBytes::inquire() {
  static constexpr size_t kShare = JudgePagesRequest::kMostPages;
  std::ranges::sort(lacking_, {}, &Range::offset);
  co_await parallel_for((lacking_.size() + kShare - 1) / kShare, kQuestionsAtOnce, [this](size_t index) {
    const auto rest = std::span(lacking_).subspan(index * kShare);
    return ask_about(rest.first(std::min(kShare, rest.size())));
  });
}

// It throws if no node answers, since the roll forward needs one too.
Task<> ForeignBytes::ask_about(std::span<const Range> pages) {
  Host& host = replica_.host;
  const auto turn = co_await host.judging_pages.acquire();
  std::vector<VolumeRun> held(pages.size());
  co_await parallel_for(pages.size(), kReadsAtOnce, [&](size_t i) -> Task<> {
    try {
      const Bytes content = co_await replica_.primary.read(pages[i].offset, pages[i].length);
      held[i] = {pages[i].offset, content.size(), content, false, checksum(content)};
    } catch (const Error& error) {
      spdlog::debug("{}: {}", replica_.name.text(), error.what());
    }
  });
  std::erase_if(held, [](const VolumeRun& page) { return is_all_zero(page.content); });
  if (held.empty()) co_return;
  const JudgePagesRequest request{changes_.group, changes_.volume, floor_, changes_.at, std::move(held)};
  const PagesVerdict verdict = co_await host.cluster.call_any(request, 2 * request.kLongest, Lane::kBulk);
  if (verdict == PagesVerdict::kForeign) proof_.set();
  if (verdict == PagesVerdict::kSilent) host.judge_fell_silent.notify();
}

}  // namespace varve::splitter
