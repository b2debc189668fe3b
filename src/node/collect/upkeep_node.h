// A process near the store that does upkeep's reading and rewriting, so that those need not cross the site's
// link. It has no journal, no etcd and no say: it only answers the nodes. See docs/upkeep.md.
#pragma once

#include "clients/etcd/kv.h"
#include "node/collect/looker.h"
#include "node/collect/rewriter.h"

namespace varve {

// Whether it reads that object, and can open it. It then stores one beside it. With no key, whether it is
// alive.
struct UpkeepProbeRequest {
  static constexpr std::string_view kMethod = "upkeep.probe";
  using Reply = bool;
  std::string key;
};

class UpkeepNode {
 public:
  UpkeepNode(Bucket bucket, size_t read_memory, std::unique_ptr<Listener> listener);
  ~UpkeepNode() { server_.stop(); }

 private:
  struct Unsent {
    Chain content;
    Semaphore::Permit memory;
    Instant since;
  };

  template <class Request>
  void serve(std::function<Task<typename Request::Reply>(Request)> handler);
  Task<bool> probe(std::string key);
  Task<Rewritten> rewrite(HollowJob job);
  Task<Done> store(StoreRewrittenRequest request);

  Bucket bucket_;
  Semaphore memory_;
  Semaphore threads_;
  Semaphore reading_;
  std::map<std::pair<PackId, uint64_t>, Unsent> unsent_;  // With its checksum.
  Looker looker_;
  bool is_proven_ = false;
  RpcServer server_;
  Scope tasks_;
};

// A node's side of it.
class UpkeepClient {
 public:
  // `address` is empty if there is none. It notes in `kv` which certificate that runs on.
  UpkeepClient(RpcClient& rpc, Bucket bucket, Address address, Kv* kv = nullptr)
      : rpc_(rpc), bucket_(bucket), address_(std::move(address)), kv_(kv) {}

  // Whether it has lately shown that it uses this bucket, and has not failed since.
  Task<bool> is_usable();
  const std::string& trouble() const { return trouble_; }

  // The trouble is that of a probe, so the next one can show that it is over. A job's takes another job.
  bool has_failed_probe() const { return has_failed_probe_; }

  // Nothing if it is not usable, fails or takes too long. Throws only kDamaged.
  template <class Request>
  Task<std::optional<typename Request::Reply>> ask(Request request) {
    using Reply = Request::Reply;
    if (!co_await is_usable()) co_return std::nullopt;
    const auto watch = [&]() -> Task<Reply> {
      co_await watch_alive();
      co_return Reply{};
    };
    const Instant began = now();
    try {
      co_return co_await race(rpc_.call(address_, std::move(request), kPatience, Lane::kBulk), watch());
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kDamaged) throw;
      note_failure(error, began);
    }
    co_return std::nullopt;
  }

 private:
  static constexpr Duration kPatience = 10min;

  Task<> note_certificate();
  Task<> watch_alive();
  void note_failure(const Error& error, Instant began);

  RpcClient& rpc_;
  Bucket bucket_;
  Address address_;
  Kv* kv_;
  std::string trouble_;
  bool has_failed_probe_ = false;
  Instant known_until_ = Instant::min();
  Semaphore probing_{1};
};

}  // namespace varve
