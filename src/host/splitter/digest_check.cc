#include "host/splitter/digest_check.h"

#include <boost/endian/conversion.hpp>

#include "stored/format/recipe.h"
#include "stored/pack/block_sums.h"

namespace varve::splitter {
namespace {

constexpr Duration kPatience = 2min;
constexpr uint64_t kLongestRead = kMiB;
constexpr size_t kReadsAtOnce = 8;

// Reading so much more costs less than another read.
constexpr uint64_t kLongestSkip = 32 * kKiB;

uint32_t half_at(const Bytes& halves, size_t index) {
  if (index >= halves.size() / sizeof(uint32_t)) throw Error(ErrorCode::kFailed, "a digest has no checksum");
  return boost::endian::load_little_u32(halves.data() + (index * sizeof(uint32_t)));
}

class Check {
 public:
  Check(Primary& primary, const Digests& reply, std::function<void(Range)> differs)
      : primary_(primary), reply_(reply), differs_(std::move(differs)) {}

  Task<Range> run() {
    const std::vector<std::span<const Digest>> reads = plan_reads();
    co_await parallel_for(reads.size(), kReadsAtOnce, [&](size_t index) { return check(reads[index]); });
    co_return unread_;
  }

 private:
  // Neighbours share a read.
  std::vector<std::span<const Digest>> plan_reads() const {
    std::vector<std::span<const Digest>> reads;
    for (const Digest& digest : reply_.digests) {
      const bool joins = !reads.empty() && reads.back().back().range.end() <= digest.range.offset &&
                         digest.range.offset - reads.back().back().range.end() <= kLongestSkip &&
                         digest.range.end() - reads.back().front().range.offset <= kLongestRead;
      if (joins) {
        reads.back() = {reads.back().data(), reads.back().size() + 1};
      } else {
        reads.emplace_back(&digest, 1);
      }
    }
    return reads;
  }

  Task<> check(std::span<const Digest> digests) {
    const Range whole = Range::between(digests.front().range.offset, digests.back().range.end());
    if (digests.size() == 1 && digests.front().kind == Digest::Kind::kDamaged) co_return;
    if (digests.size() == 1 && digests.front().kind == Digest::Kind::kZeros)
      co_return co_await check_zeros(whole);
    if (const std::optional<Bytes> content = co_await read(whole)) {
      for (const Digest& digest : digests) compare(digest, whole.offset, *content);
    }
  }

  Task<> check_zeros(Range rest) {
    while (!(rest = rest.within({0, primary_.size()})).empty()) {
      const nbd::Extent extent = (co_await primary_.extents(rest, 1)).front();
      const uint64_t end = rest.offset + extent.length;
      for (uint64_t at = rest.offset; at < end && !extent.is_hole; at += kLongestRead) {
        const Range part{at, std::min(kLongestRead, end - at)};
        if (const std::optional<Bytes> content = co_await read(part))
          compare({Digest::Kind::kZeros, part}, at, *content);
      }
      rest = Range::between(end, rest.end());
    }
  }

  // It is short if the volume has shrunk.
  Task<std::optional<Bytes>> read(Range range) {
    range = range.within({0, primary_.size()});
    if (range.empty()) co_return Bytes();
    try {
      co_return co_await primary_.scan(range.offset, range.length);
    } catch (const Error&) {
      unread_ = hull_of(unread_, range);
    }
    co_return std::nullopt;
  }

  // `content` begins at `origin`.
  void compare(const Digest& digest, uint64_t origin, const Bytes& content) const {
    if (digest.kind == Digest::Kind::kDamaged) return;
    size_t next_sum = digest.first_sum;
    for (Range rest = digest.range; !rest.empty();) {
      const Range cell = digest.kind == Digest::Kind::kWhole ? rest : first_cell(rest);
      rest = Range::between(cell.end(), rest.end());
      const Range there = cell.within({origin, content.size()});
      const ByteView have =
          there.empty() ? ByteView() : content.view().subspan(there.offset - origin, there.length);
      const bool is_same =
          digest.kind == Digest::Kind::kZeros ? is_all_zero(have) : has_sum(have, next_sum++);
      if (!is_same) differs_(cell);
    }
  }

  bool has_sum(ByteView content, size_t index) const {
    const uint64_t sum = checksum(content);
    return static_cast<uint32_t>(sum) == sum_at(reply_, index) &&
           upper_half(sum) == half_at(reply_.upper_halves, index);
  }

  Primary& primary_;
  const Digests& reply_;
  std::function<void(Range)> differs_;
  Range unread_;
};

}  // namespace

Task<std::optional<uint64_t>> read_digests(ClusterClient& cluster, DigestVolumeRequest request,
                                           std::function<Task<>(const Digests&)> use) {
  request.pass = runtime().random();
  Address node;
  Scope keeping;
  keeping.spawn([&]() -> Task<> {
    while (true) {
      co_await sleep_for(kKeepPassEvery);
      if (node.empty()) continue;
      co_await deliver(cluster.rpc().call(node, KeepPassRequest{request.pass}, kKeepPassEvery),
                       Promise<Done>());
    }
  });
  while (true) {
    const Digests reply = co_await cluster.call_same(node, request, kPatience, Lane::kBulk);
    if (reply.state == Digests::State::kUnknown) co_return std::nullopt;
    if (reply.state == Digests::State::kStalled) throw Error(ErrorCode::kUnavailable, "{}", reply.trouble);
    if (reply.state == Digests::State::kNotYet) continue;
    co_await use(reply);
    if (reply.state == Digests::State::kLast) co_return reply.end;
    ++request.step;
    request.ranges.clear();
  }
}

Range hull_of(Range one, Range other) {
  if (one.empty() || other.empty()) return one.empty() ? other : one;
  return Range::between(std::min(one.offset, other.offset), std::max(one.end(), other.end()));
}

uint32_t sum_at(const Digests& reply, size_t index) { return half_at(reply.sums, index); }

std::vector<Record> changes_in(const Digests& reply) {
  std::vector<Record> changes;
  Bytes content = reply.content;
  for (const Digest& digest : reply.digests) {
    const auto [offset, length] = digest.range;
    if (digest.kind == Digest::Kind::kZeros) {
      changes.push_back(make_zero(offset, length));
      continue;
    }
    if (length > content.size() ||
        piece_checksum(content.slice(0, length)) != sum_at(reply, digest.first_sum))
      throw Error(ErrorCode::kUnavailable, "history was damaged on its way to this host");
    changes.push_back(make_write(offset, content.slice(0, length)));
    content = content.slice(length);
  }
  return changes;
}

Task<Range> check_digests(Primary& primary, const Digests& reply, std::function<void(Range)> differs) {
  co_return co_await Check(primary, reply, std::move(differs)).run();
}

}  // namespace varve::splitter
