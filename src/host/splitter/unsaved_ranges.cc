#include "host/splitter/unsaved_ranges.h"

#include <ranges>

namespace varve::splitter {
namespace {

class SavedSource : public nbd::Source {
 public:
  SavedSource(std::shared_ptr<const nbd::Source> source, std::shared_ptr<const UnsavedRanges> unsaved)
      : source_(std::move(source)), unsaved_(std::move(unsaved)) {}

  bool read_cached(uint64_t offset, std::span<uint8_t> room) const override {
    try {
      return source_->read_cached(offset, room) && !unsaved_->awaited_by({offset, room.size()});
    } catch (const Error&) {
      return false;
    }
  }

  void read(uint64_t offset, std::span<uint8_t> room) const override {
    source_->read(offset, room);
    unsaved_->wait_out({offset, room.size()});
  }

 private:
  std::shared_ptr<const nbd::Source> source_;
  std::shared_ptr<const UnsavedRanges> unsaved_;
};

}  // namespace

void UnsavedRanges::add(uint64_t place, std::span<const Edit> edits) {
  const std::lock_guard lock(mutex_);
  for (const Edit& edit : edits) ranges_.emplace_back(place, changed_by(edit.record));
  is_empty_ = ranges_.empty();
}

void UnsavedRanges::remove(uint64_t place) {
  if (is_empty_) return;
  const std::lock_guard lock(mutex_);
  std::erase_if(ranges_, [&](const auto& entry) { return entry.first == place; });
  is_empty_ = ranges_.empty();
  changed_.notify_all();
}

void UnsavedRanges::abandon(const Error& reason) {
  const std::lock_guard lock(mutex_);
  if (!abandoned_) abandoned_ = reason;
  changed_.notify_all();
}

std::optional<uint64_t> UnsavedRanges::awaited_by(Range range, uint64_t newest) const {
  if (is_empty_) return std::nullopt;
  const std::lock_guard lock(mutex_);
  return find(range, newest);
}

void UnsavedRanges::wait_out(Range range) const {
  if (is_empty_) return;
  std::unique_lock lock(mutex_);
  for (auto awaited = find(range, UINT64_MAX); awaited; awaited = find(range, *awaited)) changed_.wait(lock);
}

std::optional<uint64_t> UnsavedRanges::find(Range range, uint64_t newest) const {
  for (const auto& [place, unsaved] : ranges_ | std::views::reverse) {
    if (place > newest || unsaved.within(range).empty()) continue;
    if (abandoned_) throw Error(*abandoned_);
    return place;
  }
  return std::nullopt;
}

std::shared_ptr<const nbd::Source> without_unsaved(std::shared_ptr<const nbd::Source> source,
                                                   std::shared_ptr<const UnsavedRanges> unsaved) {
  return std::make_shared<SavedSource>(std::move(source), std::move(unsaved));
}

}  // namespace varve::splitter
