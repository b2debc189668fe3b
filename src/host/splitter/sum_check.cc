#include "host/splitter/sum_check.h"

#include "host/splitter/digest_check.h"

namespace varve::splitter {
namespace {

using Sum = Overwritten::Sum;

// History's bytes come in the order of its packs, so those of a whole pass are held until it has ended.
constexpr uint64_t kBytesInPass = 32 * kMiB;

// A sum of zeros may be of any length, and needs no room.
uint64_t room_for(const Sum& sum) { return sum.checksum == 0 ? 0 : sum.range.length; }

// How many of `sorted` one pass can serve.
size_t size_of_pass(std::span<const Sum> sorted) {
  size_t count = 1;
  for (uint64_t bytes = room_for(sorted.front()); count < std::min(sorted.size(), kMaxRangesInPass);
       ++count) {
    const Sum& next = sorted[count];
    bytes += room_for(next);
    if (next.at != sorted.front().at || next.range.offset < sorted[count - 1].range.end() ||
        bytes > kBytesInPass)
      break;
  }
  return count;
}

// What history has under some sums, which are in order and disjoint.
class Gathered {
 public:
  explicit Gathered(std::span<const Sum> sums) : sums_(sums), has_data_(sums.size()) {
    for (const Sum& sum : sums) content_.emplace_back(room_for(sum));
  }

  void take(const Record& write) {
    const Range range{write.offset, write.length};
    const auto end_of = [](const Sum& sum) { return sum.range.end(); };
    for (size_t i = std::ranges::upper_bound(sums_, range.offset, {}, end_of) - sums_.begin();
         i < sums_.size() && sums_[i].range.offset < range.end(); ++i) {
      const Range part = range.within(sums_[i].range);
      const Bytes bytes = write.payload.slice(part.offset - range.offset, part.length);
      if (sums_[i].checksum != 0) {
        copy_bytes(bytes, &content_[i][part.offset - sums_[i].range.offset]);
      } else if (!is_all_zero(bytes)) {
        has_data_[i] = true;
      }
    }
  }

  void list_wrong(std::vector<Range>& wrong) const {
    for (size_t i = 0; i < sums_.size(); ++i) {
      if (sums_[i].checksum == 0 ? has_data_[i] : sums_[i].checksum != Overwritten::checksum_of(content_[i]))
        wrong.push_back(sums_[i].range);
    }
  }

 private:
  std::span<const Sum> sums_;
  std::vector<std::vector<uint8_t>> content_;
  std::vector<bool> has_data_;  // For sums of zeros.
};

Task<> run_pass(Replica& replica, VolumeId volume, std::span<const Sum> sums, std::vector<Range>& wrong) {
  const Position at = sums.front().at;
  DigestVolumeRequest request{
      .group = replica.name.group, .volume = volume, .at = at, .back_to = at, .is_exact = true};
  for (const Sum& sum : sums) request.ranges.push_back(sum.range);
  Gathered gathered(sums);
  const auto use = [&](const Digests& reply) -> Task<> {
    for (const Record& change : changes_in(reply)) {
      if (change.kind == RecordKind::kWrite) gathered.take(change);
    }
    co_return;
  };
  for (uint64_t reached = 0; reached < sums.back().range.end();) {
    reached = (co_await read_digests(replica.host.cluster, request, use)).value_or(reached);
    for (Range& range : request.ranges) range = range.within(Range::between(reached, UINT64_MAX));
    std::erase_if(request.ranges, std::mem_fn(&Range::empty));
  }
  gathered.list_wrong(wrong);
}

}  // namespace

Task<SumFindings> check_sums(Replica& replica, VolumeId volume, std::vector<Sum> sums,
                             DamagePatience* patience) {
  std::ranges::sort(sums, {}, [](const Sum& sum) { return std::pair(sum.at, sum.range.offset); });
  SumFindings findings;
  for (std::span<const Sum> rest = sums; !rest.empty();) {
    const std::span<const Sum> pass = rest.first(size_of_pass(rest));
    std::vector<Range>* unknown = nullptr;
    try {
      co_await run_pass(replica, volume, pass, findings.wrong);
    } catch (const Error& error) {
      const bool is_gone = error.code() == ErrorCode::kNotRetained || error.code() == ErrorCode::kInGap;
      if (!is_gone && error.code() != ErrorCode::kDamaged) throw;
      unknown = is_gone ? &findings.gone : &findings.damaged;
    }
    if (unknown == &findings.damaged && patience != nullptr && !patience->has_run_out()) {
      co_await patience->pause();
      continue;
    }
    if (unknown != nullptr) std::ranges::transform(pass, std::back_inserter(*unknown), &Sum::range);
    rest = rest.subspan(pass.size());
  }
  co_return findings;
}

}  // namespace varve::splitter
