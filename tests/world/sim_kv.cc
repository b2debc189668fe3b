#include "world/sim_kv.h"

#include <algorithm>
#include <set>

namespace varve::sim {
namespace {

constexpr Duration kTimeout = 3s;
constexpr size_t kRetainedChanges = 4096;

void check_limits(const KvTransaction& transaction) {
  size_t bytes = 0;
  std::set<std::string> keys;
  for (const KvChange& change : transaction.changes) {
    bytes += change.key.size() + (change.value ? change.value->size() : 0);
    invariant(keys.insert(change.key).second, "a transaction changes each key once");
  }
  invariant(transaction.expect.size() <= 128 && keys.size() <= 128 && bytes <= kMaxTransactionBytes / 2,
            "a transaction is within etcd's limits");
}

}  // namespace

struct SimKv::Server {
  explicit Server(World& in) : world(in), process(in.add_process("etcd")) {}

  Duration latency() { return world.between(faults.least, faults.most); }
  bool reaches(const std::string& machine) const { return !faults.down && !cuts.contains(machine); }

  // One leg of a call.
  Task<> travel(const std::string& machine) {
    co_await sleep_for(latency());
    const Instant deadline = now() + kTimeout;
    while (!reaches(machine)) {
      if (now() >= deadline) throw Error(ErrorCode::kUnavailable, "etcd cannot be reached");
      co_await sleep_for(world.between(100ms, 500ms));
    }
  }

  Task<> begin_read(const std::string& machine) {
    co_await travel(machine);
    ++reads;
    if (world.chance(faults.errors)) throw Error(ErrorCode::kUnavailable, "etcd: the leader changed");
  }

  std::optional<Revision> apply(KvTransaction transaction) {
    for (const auto& [key, expected] : transaction.expect) {
      const auto found = state.entries.find(key);
      if ((found == state.entries.end() ? Revision{} : found->second.revision) != expected) return {};
    }
    // As in etcd, erasing an absent key is no change, and no change takes no revision.
    std::erase_if(transaction.changes, [&](const KvChange& change) {
      return !change.value && !state.entries.contains(change.key);
    });
    if (transaction.changes.empty()) return state.revision;
    ++commits;
    ++state.revision;
    for (KvChange& change : transaction.changes) {
      change.revision = state.revision;
      if (change.value) {
        state.entries[change.key] = {change.key, *change.value, state.revision};
      } else {
        state.entries.erase(change.key);
      }
      history.push_back(std::move(change));
    }
    for (; history.size() > kRetainedChanges; history.pop_front()) compacted = history.front().revision;
    changed.notify();
    return state.revision;
  }

  // It lands whatever becomes of its sender.
  Promise<std::optional<Revision>> submit(KvTransaction transaction, Duration delay) {
    Promise<std::optional<Revision>> result;
    process.enter([&] {
      in_flight.spawn([this, result, delay, transaction = std::move(transaction)]() mutable -> Task<> {
        co_await sleep_for(delay);
        result.set(apply(std::move(transaction)));
      });
    });
    return result;
  }

  World& world;
  Process& process;
  KvFaults faults;
  std::set<std::string> cuts;
  Snapshot state;
  std::deque<KvChange> history;
  Revision compacted;
  uint64_t roll_backs = 0;
  uint64_t reads = 0;
  uint64_t bytes_got = 0;
  uint64_t commits = 0;
  Signal changed;
  Scope in_flight;
  std::shared_ptr<Server> successor;
};

class SimKv::Watch : public KvWatch {
 public:
  Watch(std::shared_ptr<Server> server, std::string machine, std::string prefix, Revision after)
      : server_(std::move(server)), machine_(std::move(machine)), prefix_(std::move(prefix)), seen_(after) {}

  Task<std::vector<KvChange>> next() override {
    while (true) {
      if (!server_->reaches(machine_) || seen_ < server_->compacted || roll_backs_ != server_->roll_backs)
        break;
      std::vector<KvChange> changes;
      for (auto change = std::ranges::upper_bound(server_->history, seen_, {}, &KvChange::revision);
           change != server_->history.end(); ++change) {
        if (change->key.starts_with(prefix_)) changes.push_back(*change);
      }
      const Revision newest = std::max(seen_, server_->state.revision);
      if (changes.empty()) {
        seen_ = newest;
        co_await server_->changed.wait_for(kTimeout);
        continue;
      }
      co_await sleep_for(server_->latency() + server_->world.between({}, server_->faults.watch_lag));
      if (server_->world.chance(server_->faults.watch_breaks)) break;
      seen_ = newest;
      co_return changes;
    }
    throw Error(ErrorCode::kUnavailable, "etcd: the watch broke");
  }

 private:
  std::shared_ptr<Server> server_;
  std::string machine_;
  std::string prefix_;
  Revision seen_;
  uint64_t roll_backs_ = server_->roll_backs;
};

class SimKv::Client : public Kv {
 public:
  Client(std::shared_ptr<Server> server, std::string machine)
      : server_(std::move(server)), machine_(std::move(machine)) {}

  Task<std::optional<KvEntry>> get(std::string key) override {
    const auto server = current();
    co_await server->begin_read(machine_);
    std::optional<KvEntry> entry;
    if (server->state.entries.contains(key)) entry = server->state.entries.at(key);
    if (entry) server->bytes_got += entry->value.size();
    co_await server->travel(machine_);
    co_return entry;
  }

  Task<KvListing> list(std::string prefix) override {
    const auto server = current();
    co_await server->begin_read(machine_);
    KvListing listing{.revision = server->state.revision};
    const auto& entries = server->state.entries;
    for (auto it = entries.lower_bound(prefix); it != entries.end() && it->first.starts_with(prefix); ++it) {
      listing.entries.push_back(it->second);
    }
    co_await server->travel(machine_);
    co_return listing;
  }

  Task<std::optional<Revision>> commit(KvTransaction transaction) override {
    const auto server = current();
    check_limits(transaction);
    World& world = server->world;
    if (!server->reaches(machine_)) co_await server->travel(machine_);
    if (world.chance(server->faults.errors)) {
      if (world.chance(0.5)) {
        server->submit(std::move(transaction),
                       world.chance(0.5) ? 0s : world.between({}, server->faults.late));
      }
      co_await sleep_for(2 * server->latency());
      throw Error(ErrorCode::kUnavailable, "etcd: the request timed out");
    }
    const auto revision = co_await server->submit(std::move(transaction), server->latency()).get();
    co_await server->travel(machine_);
    if (server->faults.answers_to_lose > 0) {
      --server->faults.answers_to_lose;
      throw Error(ErrorCode::kUnavailable, "etcd lost its leader");
    }
    co_return revision;
  }

  std::unique_ptr<KvWatch> watch(std::string prefix, Revision after) override {
    return std::make_unique<Watch>(current(), machine_, std::move(prefix), after);
  }

 private:
  std::shared_ptr<Server> current() const { return server_->successor ? server_->successor : server_; }

  std::shared_ptr<Server> server_;
  std::string machine_;
};

SimKv::SimKv(World& world) : server_(std::make_shared<Server>(world)) {}
SimKv::~SimKv() = default;

std::unique_ptr<Kv> SimKv::attach(std::string machine) {
  return std::make_unique<Client>(server_, std::move(machine));
}

KvFaults& SimKv::faults() { return server_->faults; }
void SimKv::cut(const std::string& machine) { server_->cuts.insert(machine); }
void SimKv::heal() { server_->cuts.clear(); }
const SimKv::Snapshot& SimKv::snapshot() const { return server_->state; }
uint64_t SimKv::reads() const { return server_->reads; }
uint64_t SimKv::bytes_got() const { return server_->bytes_got; }
uint64_t SimKv::commits() const { return server_->commits; }

void SimKv::lead_to(SimKv& other) {
  server_->successor = other.server_;
  server_->faults.down = true;
  server_->process.resume();
}

void SimKv::roll_back(Snapshot to) {
  server_->state = std::move(to);
  server_->history.clear();
  server_->compacted = server_->state.revision;
  ++server_->roll_backs;
  server_->changed.notify();
}

}  // namespace varve::sim
