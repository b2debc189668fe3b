#include "history/fill_plan.h"

#include <fcntl.h>

#include <algorithm>

#include "base/io/identity.h"
#include "base/util/codec.h"
#include "base/util/sealed.h"

namespace varve {
namespace {

constexpr SealedKind kPlanKind{"varve fill", 1};
constexpr size_t kSampleLength = 4 * kKiB;
constexpr size_t kMostSamples = 256;

}  // namespace

std::optional<ContentSample> ContentSample::of(uint64_t offset, const Bytes& content) {
  const Bytes start = content.slice(0, std::min(content.size(), kSampleLength));
  if (is_all_zero(start.view())) return std::nullopt;
  return ContentSample{{offset, start.size()}, varve::checksum(start)};
}

bool ContentSample::is_in(const Descriptor& file) const {
  return varve::checksum(file.read(range.offset, range.length)) == checksum;
}

// The first half stays, and the second holds the newest.
void FilledTarget::add_written(ContentSample sample) {
  if (written.size() >= kMostSamples) written.erase(written.begin() + (kMostSamples / 2));
  written.push_back(sample);
}

Bytes seal_plan(const FillPlan& plan) { return kPlanKind.seal(encode(plan)); }

FillPlan open_plan(const Bytes& sealed) { return decode<FillPlan>(kPlanKind.open(sealed)); }

Recognition recognise(const std::filesystem::path& path, const FilledTarget& target, PageSums& sums,
                      RangeSet changed, bool has_ended) {
  const Descriptor file(path, O_RDONLY);
  const auto is_there = [&](const ContentSample& sample) { return sample.is_in(file); };
  const auto is_blank = [&](const ContentSample& sample) {
    return is_all_zero(file.read(sample.range.offset, sample.range.length).view());
  };
  const auto is_missing = [&](const ContentSample& sample) { return sample.is_sure && !is_there(sample); };
  const auto lacks_a_write = [&] {
    return std::ranges::any_of(target.written, is_missing) || !sums.are_in(file);
  };
  const bool was_wiped = has_ended && !target.copied.empty() &&
                         std::ranges::all_of(target.copied, is_blank) &&
                         std::ranges::all_of(target.written, is_blank);
  if (!target.identity.empty() && identity_of(path) == target.identity) {
    // Once it has ended, it may have been handed over and written.
    return was_wiped || (!has_ended && lacks_a_write()) ? Recognition::kOther : Recognition::kSame;
  }
  const bool has_its_name = !target.lasting_name.empty() && lasting_name_of(path) == target.lasting_name;
  if (changed.count() == 0)
    return has_its_name || file.size() == 0 ? Recognition::kUnknown : Recognition::kOther;
  if (was_wiped || lacks_a_write()) return Recognition::kOther;
  if (has_its_name) return Recognition::kSame;
  if (!target.has_all_sums) return Recognition::kOther;  // A copy could lack the writes that have none.
  // The volume's old disk has most of the moment's bytes too, so those prove nothing.
  if (std::ranges::any_of(target.written, is_there)) return Recognition::kCopy;
  for (const Range& range : target.long_zeroings) changed.remove(range);
  const bool shows_every_write =
      changed.count() > 0 &&
      std::ranges::all_of(changed.parts_in({0, UINT64_MAX}), std::bind_front(&PageSums::covers, &sums));
  return shows_every_write ? Recognition::kCopy : Recognition::kOther;
}

}  // namespace varve
