#include "host/splitter/foreign_bytes.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kPage = 4 * kKiB;
constexpr uint64_t kMostZeros = kMiB;
constexpr size_t kReadsAtOnce = 16;

// Each page of the sample costs one read of history. One that fails that costs some dozens more.
constexpr size_t kSampled = 32;
constexpr size_t kMostSearches = 4;
constexpr size_t kQuestionsAtOnce = 8;
constexpr Duration kPatience = 2s;
constexpr Duration kLongestInquiry = 8s;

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
    keep_in_sample(part);
  }
}

// Any mount writes a superblock, so half of the sample is for those pages.
void ForeignBytes::keep_in_sample(const VolumeRun& run) {
  const bool is_superblock = run.offset < 2 * kMiB && run.offset % kMiB < 128 * kKiB;
  const bool goes_first = is_superblock && sample_.count(0) < kSampled / 2;
  VolumeRun kept{run.offset, run.length, Bytes::copy_of(run.content), run.is_zeros};
  sample_.emplace(goes_first ? 0 : runtime().random() | 1, std::move(kept));
  if (sample_.size() > kSampled) sample_.erase(std::prev(sample_.end()));
}

Task<bool> ForeignBytes::are_proven() {
  if (proof_.settled() || sample_.empty() || floor_ == Position{}) co_return proof_.settled();
  const auto inquire = [this]() -> Task<> {
    co_await parallel_for(sample_.size(), kQuestionsAtOnce, [this](size_t) {
      return question(std::move(sample_.extract(sample_.begin()).mapped()));
    });
  };
  co_await deliver(with_timeout(kLongestInquiry, "", race(proof_.get(), inquire())), Promise<>());
  co_return proof_.settled();
}

// A power cut may leave any mix of the versions since the floor, and zeros where a file had no block yet.
Task<> ForeignBytes::question(VolumeRun newest) {
  try {
    Suspect suspect{newest.offset, co_await replica_.primary.read(newest.offset, newest.length)};
    for (const uint8_t byte : suspect.content.view()) suspect.is_known.push_back(byte == 0);
    suspect.compare_with(newest);
    if (!suspect.is_explained()) co_await compare_with_version(suspect, floor_);
    if (suspect.is_explained() || ++searches_ > kMostSearches) co_return;
    co_await compare_with_writes(suspect, floor_, changes_.at, co_await read(suspect, floor_, changes_.at));
    if (!suspect.is_explained()) proof_.set();
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) throw;  // The others would wait as long.
  }
}

// Finds each write by halving. What it replaced counts too, since that may have come with a copy.
Task<> ForeignBytes::compare_with_writes(Suspect& suspect, Position after, Position until,
                                         VolumeRuns written) {
  if (suspect.is_explained() || written.runs.empty()) co_return;
  for (const VolumeRun& run : written.runs) suspect.compare_with(run);
  if (until == after + 1) co_return co_await compare_with_version(suspect, after);
  const std::pair<Position, VolumeRuns> first = co_await read_part(suspect, after, until);
  const Position middle = first.first;
  co_await parallel_for(2, 2, [&](size_t half) -> Task<> {
    if (half == 0) co_return co_await compare_with_writes(suspect, after, middle, first.second);
    co_await compare_with_writes(suspect, middle, until, co_await read(suspect, middle, until));
  });
}

// The changes up to a position in between, as near the middle as there is one: a recovery skips many.
Task<std::pair<Position, VolumeRuns>> ForeignBytes::read_part(const Suspect& suspect, Position after,
                                                              Position until) {
  for (uint64_t step = (until.value - after.value) / 2; step > 0; step /= 2) {
    for (const Position middle : {after + step, Position{until.value - step}}) {
      try {
        co_return {middle, co_await read(suspect, after, middle)};
      } catch (const Error& error) {
        if (error.code() != ErrorCode::kInGap) throw;
      }
    }
  }
  throw Error(ErrorCode::kNotRetained, "history has not every version");
}

Task<> ForeignBytes::compare_with_version(Suspect& suspect, Position at) {
  for (const VolumeRun& run : (co_await read(suspect, {}, at)).runs) suspect.compare_with(run);
}

Task<VolumeRuns> ForeignBytes::read(const Suspect& suspect, Position since, Position at) {
  const auto turn = co_await reading_.acquire();
  ReadVolumeRequest request = changes_;
  request.since = since;
  request.at = at;
  request.offset = suspect.offset;
  request.end = suspect.offset + suspect.content.size();
  VolumeRuns reply =
      co_await with_timeout(kPatience, "", read_runs(replica_.host.cluster, request, kPatience));
  if (reply.next < request.end || (!reply.exact && since != Position{}))
    throw Error(ErrorCode::kNotRetained, "history has not every version");
  co_return reply;
}

void ForeignBytes::Suspect::compare_with(const VolumeRun& run) {
  const Range common = Range{run.offset, run.length}.within({offset, content.size()});
  for (uint64_t at = common.offset; at < common.end() && !run.is_zeros; ++at) {
    if (content.data()[at - offset] == run.content.data()[at - run.offset]) is_known[at - offset] = true;
  }
}

}  // namespace varve::splitter
