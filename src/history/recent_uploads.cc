#include "history/recent_uploads.h"

#include "base/range.h"

namespace varve {
namespace {

size_t weigh(const Chain& content) { return size_of(content) + (content.size() * 256); }

}  // namespace

RecentUploads::RecentUploads(ObjectStore& store, size_t memory, RpcServer& server)
    : store_(store), packs_(memory / 4 * 3, weigh), timelines_(memory / 4, weigh) {
  server.handle<ReadRecentRequest>({Role::kAdmin, Role::kOperator},
                                   [this](Identity, ReadRecentRequest request) -> Task<std::optional<Bytes>> {
                                     co_return find(request.read);
                                   });
}

Task<> RecentUploads::put(std::string key, Chain content, Urgency urgency) {
  co_await store_.put(key, content, urgency);
  if (Cache* cache = cache_for(key)) co_await cache->get(key, [&]() -> Task<Chain> { co_return content; });
}

// Only kinds whose keys are written once.
RecentUploads::Cache* RecentUploads::cache_for(const std::string& key) {
  if (key.starts_with("packs/")) return &packs_;
  return key.starts_with("timelines/") ? &timelines_ : nullptr;
}

std::optional<Bytes> RecentUploads::find(const ReadObjectRequest& request) {
  Cache* cache = cache_for(request.key);
  const auto content = cache == nullptr ? nullptr : cache->find(request.key);
  if (!content) return std::nullopt;
  const uint64_t size = size_of(*content);
  Range wanted{0, size};
  if (request.part == ReadObjectRequest::Part::kRange) wanted = {request.offset, request.length};
  if (request.part == ReadObjectRequest::Part::kTail)
    wanted = Range::between(size - std::min(size, request.length), size);
  Chain parts;
  uint64_t at = 0;
  for (const Bytes& part : *content) {
    const Range shared = wanted.within({at, part.size()});
    if (!shared.empty()) parts.push_back(part.slice(shared.offset - at, shared.length));
    at += part.size();
  }
  return flatten(parts);
}

}  // namespace varve
