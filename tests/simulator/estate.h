// Everything that a run consists of, apart from the hosts' software: the services, and the machines.
#pragma once

#include "protocol/cluster_client.h"
#include "simulator/excuses.h"
#include "simulator/scenario.h"
#include "simulator/verdict.h"
#include "stored/format/cipher.h"
#include "world/sim_disk.h"
#include "world/sim_kv.h"
#include "world/sim_network.h"
#include "world/sim_store.h"

namespace varve::sim {

struct Estate;

// A machine with one process, which is started again a second after it fails.
class Machine {
 public:
  Machine(Estate& estate, std::string name);
  virtual ~Machine() = default;

  void start();
  void kill();
  virtual void power_cut();

  const std::string& name() const { return process.name(); }

  Process& process;
  SimDisk disk;
  bool claimed = false;  // By a fault that stops or starts it.

 protected:
  // All that the process has lives in this task.
  virtual Task<> live() = 0;

  Estate& estate_;
  Scope life_;
};

class NodeMachine : public Machine {
 public:
  NodeMachine(Estate& estate, std::string name, SimKv& kv) : Machine(estate, std::move(name)), kv_(kv) {}
  ~NodeMachine() override { kill(); }
  void power_cut() override;

  // Until it is next killed, `past` stands for it: see snapshot.h.
  void live_as(NodeMachine& past);
  SimDisk& disk_in_use() { return double_ != nullptr ? double_->disk : disk; }

  SimDisk index_disk{world()};

 private:
  World& world() const;
  Task<> live() override;

  SimKv& kv_;
  NodeMachine* double_ = nullptr;  // While it lives as that.
};

// It dies by itself, all through a run, since that may cost nothing but space.
class UpkeepMachine : public Machine {
 public:
  explicit UpkeepMachine(Estate& estate) : Machine(estate, "upkeep") {}
  ~UpkeepMachine() override { kill(); }

 private:
  Task<> live() override;
};

struct Estate {
  explicit Estate(uint64_t seed);

  std::vector<Address> addresses() const;

  // An administrator's request, whose failure is no fault of the product while faults go on.
  template <class Reply>
  Task<std::optional<Reply>> attempt(Task<Reply> call) {
    try {
      co_return co_await call;
    } catch (const Error& error) {
      note_failure(error);
    }
    co_return std::nullopt;
  }

  World world;
  const Scenario plan;
  const Key key{1};
  Tally tally;
  SimNetwork network{world};
  SimKv kv{world};
  SimStore store{world};
  Excuses excuses;
  std::deque<NodeMachine> nodes;
  std::optional<UpkeepMachine> upkeep;

  Estate* past = nullptr;  // These three are for snapshot.h.
  std::optional<uint64_t> snapshot_trace;
  Signal snapshot_taken;

  uint64_t bytes_written = 0;
  Signal trouble_ahead;  // Applications write then, so that a fault meets writes in flight.

  std::unique_ptr<Network> admin_network = network.attach({Role::kAdmin, "admin"});
  RpcClient admin_rpc{*admin_network};
  ClusterClient admin{admin_rpc, addresses()};

 private:
  static void note_failure(const Error& error);
};

}  // namespace varve::sim
