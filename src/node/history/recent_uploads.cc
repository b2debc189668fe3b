#include "node/history/recent_uploads.h"

namespace varve {
namespace {

constexpr uint64_t kMostUnwritten = 128 * kMiB;
constexpr size_t kMostObjects = 512 * kKiB;

}  // namespace

RecentUploads::RecentUploads(ObjectStore& store, Disk& disk, uint64_t size, RpcServer& server)
    : ForwardingStore(store), cache_(disk, "uploads", size, kMostUnwritten) {
  server.handle<ReadRecentRequest>(kOperatorsAndUp, [this](const Identity&, ReadRecentRequest request) {
    return find(std::move(request.read));
  });
  server.handle<RecentWritersRequest>(kOperatorsAndUp,
                                      [this](const Identity&, RecentWritersRequest) { return writers(); });
}

Task<> RecentUploads::put(std::string key, Chain content, Urgency urgency) {
  co_await ForwardingStore::put(key, content, urgency);
  if (writer_in(key).empty() || places_.contains(key)) co_return;
  if (const auto place = cache_.append(content)) by_age_.push_back(places_.emplace(key, *place).first);
  while (!by_age_.empty() &&
         (by_age_.front()->second.offset < cache_.start() || by_age_.size() > kMostObjects)) {
    places_.erase(by_age_.front());
    by_age_.pop_front();
  }
}

Task<std::optional<Bytes>> RecentUploads::find(ReadObjectRequest request) {
  const auto found = places_.find(request.key);
  if (found == places_.end()) co_return std::nullopt;
  Range wanted = found->second;
  if (request.part != ReadObjectRequest::Part::kWhole) {
    const bool is_tail = request.part == ReadObjectRequest::Part::kTail;
    const uint64_t skip = is_tail ? wanted.length - std::min(request.length, wanted.length)
                                  : std::min(request.offset, wanted.length);
    wanted = {wanted.offset + skip, std::min(request.length, wanted.length - skip)};
  }
  const auto room = co_await bytes_in_reads_.acquire(wanted.length + StreamCache::kBlock);
  co_return co_await cache_.read(wanted);
}

// A writer's keys of one kind lie side by side.
Task<std::vector<std::string>> RecentUploads::writers() const {
  std::vector<std::string> writers;
  for (auto next = places_.begin(); next != places_.end();) {
    writers.push_back(writer_in(next->first));
    next = places_.upper_bound(next->first.substr(0, next->first.find('-')) + '.');
  }
  co_return writers;
}

}  // namespace varve
