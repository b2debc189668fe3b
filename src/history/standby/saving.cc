#include "history/standby/saving.h"

namespace varve::standby {
namespace {

constexpr size_t kPage = 4 * kKiB;
constexpr size_t kReadsAtOnce = 16;

}  // namespace

std::string SavedBytes::draft(std::string_view kind) const {
  return fmt::format("{}/{}.{}{}", kStateFolder, volume_.name, kind, tag_);
}

Task<> SavedBytes::begin() {
  co_await folder_.remove(draft("saved"));
  co_await folder_.remove(draft("ranges"));
  copy_ = co_await folder_.open(draft("saved"));
  if (!disk_.is_device()) co_await keep_data(Range::between(volume_.size, kMaxVolumeSize));
}

Task<> SavedBytes::add(const RedoBatch& batch) {
  for (const auto& [volume, range] : batch.zeros) {
    if (volume == id_) co_await keep_data(range.within(Range::between(from_, kMaxVolumeSize)));
  }
  co_await parallel_for(batch.writes.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    const auto& [spot, content] = batch.writes[index];
    if (spot.volume != id_ || spot.offset + content.size() <= from_) co_return;
    const uint64_t skipped = from_ - std::min(from_, spot.offset);
    Bytes old = co_await disk_.read_or_mark({spot.offset + skipped, content.size() - skipped});
    co_await keep(spot.offset + skipped, std::move(old), content.slice(skipped));
  });
}

Task<> SavedBytes::keep_data(Range range) {
  return read_data(disk_, range, [this](uint64_t offset, Bytes old) { return keep(offset, std::move(old)); });
}

Task<bool> SavedBytes::keep(uint64_t offset, Bytes old, Bytes next) {
  std::vector<Filled> pages;
  for (size_t at = 0; at < old.size(); at += kPage) {
    const Bytes page = old.slice(at, std::min(kPage, old.size() - at));
    if (next.empty() ? is_all_zero(page) : page == next.slice(at, page.size())) continue;
    pages.push_back({{id_, offset + at}, page});
    ranges_.add({offset + at, page.size()});
  }
  if (!pages.empty()) co_await copy_->write(pages);
  co_return true;
}

Task<std::map<std::string, std::string>> SavedBytes::finish(std::string suffix) {
  std::map<std::string, std::string> renames;
  if (ranges_.count() == 0) {
    co_await folder_.remove(draft("saved"));
    co_return renames;
  }
  std::string lines;
  for (const Range& range : ranges_.parts_in({0, kMaxVolumeSize}))
    lines += fmt::format("{} {}\n", range.offset, range.length);
  const Filled text{.content = Bytes(std::move(lines))};
  const auto list = co_await folder_.open(draft("ranges"));
  co_await list->write({&text, 1});
  co_await list->sync();
  if (!disk_.is_device()) co_await copy_->resize(disk_.size());
  co_await copy_->sync();
  for (const char* kind : {"saved", "ranges"})
    renames[draft(kind)] = fmt::format("{}.{}.{}", volume_.name, suffix, kind);
  co_return renames;
}

}  // namespace varve::standby
