#include "host/splitter/early_writes.h"

namespace varve::splitter {
namespace {

class SavedSource : public nbd::Source {
 public:
  SavedSource(std::shared_ptr<const Source> source, std::shared_ptr<const EarlyWrites> early)
      : source_(std::move(source)), early_(std::move(early)) {}

  bool read_cached(uint64_t offset, std::span<uint8_t> room) const override {
    return source_->read_cached(offset, room) && early_->batches_in({offset, room.size()}).empty();
  }

  void read(uint64_t offset, std::span<uint8_t> room) const override {
    source_->read(offset, room);
    early_->wait_for({offset, room.size()});
  }

 private:
  std::shared_ptr<const Source> source_;
  std::shared_ptr<const EarlyWrites> early_;
};

}  // namespace

void EarlyWrites::add(uint64_t batch, std::span<const Edit> edits) {
  const std::lock_guard lock(mutex_);
  for (const Edit& edit : edits) ranges_.emplace(batch, changed_by(edit.record));
}

void EarlyWrites::remove(uint64_t batch) {
  const std::lock_guard lock(mutex_);
  ranges_.erase(batch);
  changed_.notify_all();
}

void EarlyWrites::fail(const Error& reason) {
  const std::lock_guard lock(mutex_);
  failure_ = reason;
  changed_.notify_all();
}

std::vector<uint64_t> EarlyWrites::batches_in(Range range) const {
  std::vector<uint64_t> batches;
  const std::lock_guard lock(mutex_);
  for (const auto& [batch, written] : ranges_) {
    if (!written.within(range).empty()) batches.push_back(batch);
  }
  return batches;
}

bool EarlyWrites::has(uint64_t batch) const {
  const std::lock_guard lock(mutex_);
  return has_with_lock(batch);
}

void EarlyWrites::wait_for(Range range) const {
  for (const uint64_t batch : batches_in(range)) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !has_with_lock(batch); });
  }
}

bool EarlyWrites::has_with_lock(uint64_t batch) const {
  if (!ranges_.contains(batch)) return false;
  if (failure_) throw Error(*failure_);
  return true;
}

std::shared_ptr<const nbd::Source> only_saved(std::shared_ptr<const nbd::Source> source,
                                              std::shared_ptr<const EarlyWrites> early) {
  return source ? std::make_shared<SavedSource>(std::move(source), std::move(early)) : nullptr;
}

}  // namespace varve::splitter
