// A group's TimelineWriter, and the objects that it has named but that no commit has yet.
#pragma once

#include "clients/s3/forwarding_store.h"
#include "node/ship/bucket_proof.h"
#include "node/ship/uploader.h"
#include "stored/timeline/writer.h"

namespace varve {

class TimelineDraft : ForwardingStore {
 public:
  TimelineDraft(Bucket bucket, Uploader& uploader, TimelineBudget& budget)
      : ForwardingStore(bucket.store), bucket_{*this, bucket.key}, uploader_(uploader), budget_(budget) {}

  // What draw() has named is stored through this.
  Bucket bucket() const { return bucket_; }

  // The last result has been committed or dropped. Returns the writer, for one call.
  TimelineWriter& begin() {
    if (!writer_) writer_.emplace(bucket_, [this] { return draw(); }, budget_);
    const std::optional<ObjectId> pending = writer_->first_pending();
    drawn_.erase(drawn_.begin(), std::ranges::find(drawn_, pending.value_or(ObjectId{})));
    std::erase_if(stored_, [&](ObjectId id) { return std::ranges::count(drawn_, id) == 0; });
    return *writer_;
  }

  ObjectId draw() { return drawn_.emplace_back(uploader_.ids().draw()); }

  // Every new object that the result of that call, or of a later one, may name.
  std::set<ObjectId> drawn() const { return {drawn_.begin(), drawn_.end()}; }

  Referents referents() const { return {drawn(), {.timelines = stored_}}; }

  // Background work whose objects are condemned can never be committed.
  void drop_if_condemned(const CondemnedObjects& condemned) {
    if (std::ranges::none_of(drawn_, [&](ObjectId id) { return condemned.contains(id); })) return;
    writer_.reset();
    drawn_.clear();
    stored_.clear();
  }

 private:
  Task<> put(std::string key, Chain content, Urgency urgency) override {
    if (!co_await uploader_.ids().may_store(key, content))
      throw Error(ErrorCode::kUnavailable, "the name {} may have been used already", key);
    co_await ForwardingStore::put(key, std::move(content), urgency);
    const auto drawn = std::ranges::find(drawn_, key, timeline_key);
    if (drawn != drawn_.end()) stored_.insert(*drawn);
  }

  Bucket bucket_;
  Uploader& uploader_;
  TimelineBudget& budget_;
  std::deque<ObjectId> drawn_;
  std::set<ObjectId> stored_;  // Of those.
  std::optional<TimelineWriter> writer_;
};

}  // namespace varve
