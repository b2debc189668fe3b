// A node's groups read and commit at the same moments: after a batch of packs, and in a failover. So reads
// that wait together go to etcd as one request, and so do commits. Each commit still succeeds or fails by its
// own expectations, but several may have the same revision.
#pragma once

#include "clients/etcd/coalescer.h"
#include "clients/etcd/etcd_gateway.h"

namespace varve {

class Etcd::Batches {
 public:
  Batches(Gateway& gateway, std::string prefix);

  Task<std::optional<KvEntry>> get(std::string key) { return reads_.ask(std::move(key)); }
  Task<std::optional<Revision>> commit(KvTransaction transaction) {
    return commits_.ask(std::move(transaction));
  }

  void seal_values_but(std::set<std::string> keys) { unsealed_ = std::move(keys); }
  bool seals(const std::string& key) const;
  EtcdMark& mark() { return mark_; }

 private:
  nlohmann::json request_for(const KvTransaction& transaction) const;
  Task<nlohmann::json::array_t> read_together(nlohmann::json::array_t ranges);
  Task<nlohmann::json::array_t> read_all(nlohmann::json::array_t ranges);
  Task<> confirm(const std::vector<KvTransaction>& transactions, const nlohmann::json::array_t& outcomes,
                 const KvEntry& receipt);
  Task<std::vector<std::optional<KvEntry>>> get_all(const std::vector<std::string>& keys);
  Task<std::vector<std::optional<Revision>>> commit_all(const std::vector<KvTransaction>& transactions);

  Gateway& gateway_;
  std::string prefix_;
  std::optional<std::set<std::string>> unsealed_;  // Not set while no value gets a seal.
  EtcdMark mark_;
  Instant reads_alone_until_ = Instant::min();
  Coalescer<std::string, std::optional<KvEntry>> reads_;
  Coalescer<KvTransaction, std::optional<Revision>> commits_;
};

}  // namespace varve
