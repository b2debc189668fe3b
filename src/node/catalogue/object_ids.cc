#include "node/catalogue/object_ids.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "clients/etcd/table.h"

namespace varve {
namespace {

std::string uploads_key(std::string_view node) { return fmt::format("uploads/{}", node); }

}  // namespace

ObjectIds::ObjectIds(Kv& kv, std::string_view node, const Key& key, Condemned& condemned)
    : kv_(kv), claim_key_(uploads_key(node)), key_(key), condemned_(condemned) {}

PackId ObjectIds::draw() {
  const PackId id = next_;
  if (++next_.serial > kObjectsOfWriter) next_ = stopgap();
  return id;
}

Task<> ObjectIds::stay_enrolled() {
  const auto alone = co_await enrolling_.acquire();
  if (!condemned_.objects().contains(next_) && next_.serial <= kObjectsOfWriter / 8 * 7) co_return;
  if (claimed_ == 0) co_await claim();
  const uint64_t writer = co_await condemned_.enrol(key_);
  writers_.push_back(writer);
  next_ = {writer, 1};
}

Task<bool> ObjectIds::may_store(std::string key, Chain content) {
  const uint64_t sum = co_await offload(Pool::kCompute, [&] {
    uint64_t so_far = checksum(as_view(key));
    for (const Bytes& part : content) so_far = checksum(part, so_far);
    return so_far;
  });
  digest_ = checksum(encode(sum), digest_);
  co_await claim();
  co_return std::ranges::none_of(std::span(writers_).first(spoiled_), [&](uint64_t writer) {
    return key.find(fmt::format("/{:016x}-", writer)) != std::string::npos;
  });
}

// One change serves all who have waited for it.
Task<> ObjectIds::claim() {
  const uint64_t turn = ++asked_;
  const auto alone = co_await claiming_.acquire();
  while (claimed_ < turn) {
    if (!revision_) co_await look_at_claim();
    const uint64_t covered = asked_;
    const uint64_t digest = digest_;
    own_digests_.insert(digest);
    const Revision expected = std::exchange(revision_, std::nullopt).value();
    revision_ = co_await replace(kv_, claim_key_, expected, digest);
    if (!revision_) continue;
    own_digests_ = {digest};
    claimed_ = covered;
  }
}

Task<> ObjectIds::look_at_claim() {
  const auto found = co_await load<uint64_t>(kv_, claim_key_);
  if (!own_digests_.contains(found.value) && spoiled_ < writers_.size()) {
    spdlog::warn(
        "etcd shows uploads that this node does not remember, as after it went back to a snapshot: it "
        "takes new names for its objects");
    spoiled_ = writers_.size();
  }
  if (const size_t spoiled = spoiled_; retired_ < spoiled) {
    const auto writers = std::span(writers_).first(spoiled).subspan(retired_);
    co_await condemned_.retire({writers.begin(), writers.end()});
    co_await condemned_.refresh();
    retired_ = spoiled;
  }
  own_digests_.insert(found.value);
  revision_ = found.revision;
}

}  // namespace varve
