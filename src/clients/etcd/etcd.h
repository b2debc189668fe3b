// A Kv on etcd 3.4 or later, through its JSON gateway. Use it on one event loop, and let it outlive its
// calls and watches. Rows, changes and the outcomes of commits count only once two members have given them.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/util/time.h"
#include "clients/etcd/kv.h"
#include "clients/net/network.h"

namespace varve {

struct EtcdOptions {
  std::vector<Address> endpoints;  // The members' client addresses.
  std::string ca;                  // These three in PEM.
  std::string certificate;
  std::string key;
  std::string prefix = "varve/";  // Comes before every key.
  Duration patience = 4s;         // The longest that a call takes.
};

struct EtcdMember {
  uint64_t id = 0;
  std::vector<std::string> peer_urls;
};

// A key that a client writes with each of its commits, and nobody else does. An etcd in which it is older has
// forgotten one of those commits, however far others have taken it since.
struct EtcdMark {
  std::string key;
  std::string cluster_id;
  Revision revision;
};

class Etcd : public Kv {
 public:
  // Members must tell idle watches of their progress this often: a watch that hears nothing counts as broken.
  static constexpr std::chrono::milliseconds kWatchProgressEvery{500};

  // Sends nothing yet.
  explicit Etcd(EtcdOptions options);
  ~Etcd() override;

  Task<std::optional<KvEntry>> get(std::string key) override;
  Task<KvListing> list(std::string prefix) override;
  Task<std::optional<Revision>> commit(KvTransaction transaction) override;
  std::unique_ptr<KvWatch> watch(std::string prefix, Revision after) override;
  Task<std::vector<std::string>> silent_members() override;

  // Once its database has outgrown the quota, etcd refuses every change until someone shrinks it and says so.
  // This does that if it is needed, and returns whether it was.
  Task<bool> reclaim_space();

  // Calls go to these members from now on. A member keeps its index for good: that of the options comes
  // first.
  void use_endpoints(const std::vector<Address>& endpoints);

  // For the calls from now on. Both in PEM.
  void use_certificate(std::string certificate, std::string key);

  // Raft's term in the last answer.
  uint64_t term() const;

  // Each founding of etcd has another id. Members with any but the trusted one count as unavailable.
  std::string cluster_id() const;
  void trust_only(std::string cluster_id);

  // As a member that has a quorum lists them. A change that throws kUnavailable may still take effect.
  Task<std::vector<EtcdMember>> members();
  Task<> remove_member(uint64_t id);
  Task<std::vector<EtcdMember>> add_member(std::string peer_url);  // Returns all, the new one too.

  // Of all keys and values that this very member holds at `revision`. Nothing if a seal is broken.
  Task<std::optional<uint64_t>> digest(Address member, Revision revision);

  // Commits seal their values from now on, which releases up to 0.4.0 cannot read. Reads always take both
  // kinds. A key that ends in '/' stands for all that begin with it.
  void seal_values_but(std::set<std::string> keys);

  // Writes each value that should have a seal, and has none, once more. That moves its revision.
  Task<> seal_old_values();

  // With a key, every commit moves the mark, or throws kUnavailable if it is older in etcd. Such a commit,
  // like any with an expectation, has room for two changes and expectations fewer.
  EtcdMark& mark();

  // Whether etcd lacks a change of `key` that it once gave. It says no if it cannot tell any more: the key
  // has been changed or is absent, and that revision is compacted.
  Task<bool> has_forgotten(std::string key, Revision revision);

  // Throws kUnavailable unless each member has every change that was made before the call.
  Task<> require_every_member();

  Task<> put_without_mark(std::string key);  // With an empty value.

  // How many keys list() asks for after a page of `keys`, at least one, whose values had `bytes` in all.
  static size_t next_page_keys(size_t keys, size_t bytes);

 private:
  class Gateway;
  class Watch;
  class Batches;
  struct Pages;
  std::unique_ptr<Gateway> gateway_;
  std::string prefix_;
  std::unique_ptr<Batches> batches_;
};

}  // namespace varve
