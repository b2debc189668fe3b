#include "node/collect/upkeep_node.h"

#include <spdlog/spdlog.h>

#include "node/access/credential_list.h"
#include "node/collect/read_back.h"
#include "node/collect/trace.h"
#include "stored/catalogue/layout.h"

namespace varve {
namespace {

constexpr uint64_t kBytesInHand = 512 * kMiB;
constexpr size_t kRewritesAtOnce = 8;
constexpr size_t kReadersAtOnce = 8;
constexpr Duration kUnsentIsKept = 1min;

constexpr Duration kPingEvery = 2s;
constexpr Duration kPingPatience = 10s;
constexpr Duration kProbePatience = 30s;
constexpr Duration kProofLasts = 5min;
constexpr Duration kLeastRest = 15s;
constexpr int kRestForWastedTime = 10;

std::string answer_key(const std::string& probe_key) { return probe_key + "-answer"; }

}  // namespace

// A node's proof may be of an earlier process, which had another config.
template <class Request>
void UpkeepNode::serve(std::function<Task<typename Request::Reply>(Request)> handler) {
  server_.handle<Request>({Role::kNode}, [this, handler](const Identity&, Request request) {
    if (!is_proven_) throw Error(ErrorCode::kFailed, "it has not yet shown that it uses the nodes' bucket");
    return handler(std::move(request));
  });
}

UpkeepNode::UpkeepNode(Bucket bucket, size_t read_memory, std::unique_ptr<Listener> listener)
    : bucket_(bucket),
      memory_(kBytesInHand),
      threads_(kRewritesAtOnce),
      reading_(kReadersAtOnce),
      looker_(bucket, bucket, 2 * read_memory, nullptr) {
  server_.handle<UpkeepProbeRequest>({Role::kNode}, [this](const Identity&, UpkeepProbeRequest request) {
    return probe(std::move(request.key));
  });
  serve<RewriteRequest>([this](RewriteRequest request) { return rewrite(std::move(request.job)); });
  serve<StoreRewrittenRequest>([this](StoreRewrittenRequest request) { return store(request); });
  serve<TraceRequest>([=, this](TraceRequest request) -> Task<Traced> {
    const auto room = co_await reading_.acquire();
    co_return co_await answer_trace(bucket_, read_memory, std::move(request));
  });
  serve<LastLookRequest>([this](LastLookRequest request) { return looker_.serve(std::move(request)); });
  serve<VerifyPacksRequest>([this](VerifyPacksRequest request) -> Task<VerifyPacksRequest::Reply> {
    const auto room = co_await reading_.acquire();
    co_return co_await answer_verify(bucket_, std::move(request));
  });
  tasks_.spawn(repeat("dropping unclaimed packs", kUnsentIsKept / 4, [this]() -> Task<> {
    std::erase_if(unsent_, [](const auto& entry) { return now() - entry.second.since > kUnsentIsKept; });
    co_return;
  }));
  server_.start(std::move(listener));
}

Task<bool> UpkeepNode::probe(std::string key) {
  if (key.empty()) co_return true;
  is_proven_ = (co_await read_label_at(bucket_, key)).has_value();
  if (!is_proven_) co_return false;
  co_await write_label_at(bucket_, answer_key(key), {});
  co_return true;
}

Task<Rewritten> UpkeepNode::rewrite(HollowJob job) {
  Unsent unsent;
  unsent.memory = co_await memory_.acquire(job.size);
  job.needs_upkeep_node = true;
  Rewritten result = co_await rewrite_pack(bucket_, job, threads_, unsent.content);
  if (result.freed_bytes == 0) co_return result;
  for (const Bytes& part : unsent.content) result.checksum = std::rotl(result.checksum, 1) ^ checksum(part);
  unsent.since = now();
  unsent_.emplace(std::pair(job.pack, result.checksum), std::move(unsent));
  co_return result;
}

Task<Done> UpkeepNode::store(StoreRewrittenRequest request) {
  const auto unsent = unsent_.extract({request.pack, request.checksum});
  if (!unsent) throw Error(ErrorCode::kFailed, "it no longer has {} rewritten", request.pack);
  co_await bucket_.store.put(pack_key(request.pack, request.version), unsent.mapped().content,
                             Urgency::kData);
  co_return Done{};
}

// A copy of the bucket has all the old objects too. So only a new one proves that it reads the real bucket.
Task<bool> UpkeepClient::is_usable() {
  if (address_.empty()) co_return false;
  const auto alone = co_await probing_.acquire();
  if (now() < known_until_) co_return trouble_.empty();
  const Instant began = now();
  try {
    co_await rpc_.call(address_, UpkeepProbeRequest{}, kPingPatience);
    const std::string key = fmt::format("doctor/{:016x}", runtime().random());
    co_await write_label_at(bucket_, key, {});
    const Promise<bool> sees_it;
    co_await deliver(rpc_.call(address_, UpkeepProbeRequest{key}, kProbePatience), sees_it);
    co_await bucket_.store.remove({key, answer_key(key)});
    if (!co_await sees_it.get())
      throw Error(ErrorCode::kFailed, "it uses another bucket: check its store.url");
    trouble_.clear();
    known_until_ = now() + kProofLasts;
  } catch (const Error& error) {
    note_failure(error, began);
  }
  has_failed_probe_ = !trouble_.empty();
  try {
    if (trouble_.empty() && kv_ != nullptr)
      co_await with_timeout(kPingPatience, "asking", note_certificate());
  } catch (const Error& error) {
    spdlog::debug("the certificate of {} is noted at the next probe: {}", address_, error.what());
  }
  co_return trouble_.empty();
}

// It has no etcd in which to say so itself.
Task<> UpkeepClient::note_certificate() {
  const Identity peer = (co_await rpc_.network().connect(address_))->peer();
  if (!peer.serial.empty()) co_await put_in_service(*kv_, peer, peer.serial);
}

Task<> UpkeepClient::watch_alive() {
  while (true) {
    co_await sleep_for(kPingEvery);
    co_await rpc_.call(address_, UpkeepProbeRequest{}, kPingPatience);
  }
}

void UpkeepClient::note_failure(const Error& error, Instant began) {
  if (trouble_.empty()) spdlog::warn("upkeep goes on without {}: {}", address_, error.what());
  trouble_ = fmt::format("{}: {:.500}", address_, error.what());
  known_until_ = now() + std::max<Duration>(kLeastRest, kRestForWastedTime * (now() - began));
}

}  // namespace varve
