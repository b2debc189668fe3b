// Simulated nodes that run only their logs, and a host that writes numbered blocks to them.
#pragma once

#include <gtest/gtest.h>

#include "node/log/log_service.h"
#include "node/log/placement.h"
#include "protocol/attachment.h"
#include "world/failure.h"
#include "world/sim_disk.h"
#include "world/sim_kv.h"
#include "world/sim_network.h"

namespace varve {

class LogCluster {
 public:
  struct Running {
    std::unique_ptr<Network> network;
    std::unique_ptr<Kv> kv;
    std::unique_ptr<Journal> journal;
    RpcClient rpc{*network};
    RpcServer server;
    Directory directory{*kv};
    std::unique_ptr<LogService> logs;
    ~Running() { server.stop(); }
  };

  struct Machine {
    sim::Process& process;
    sim::SimDisk disk;
    std::string boot;  // If it is set, the node keeps what it has witnessed for that boot.
    std::unique_ptr<Running> running;
    Scope starting;
    Machine(sim::Process& runs_in, sim::World& world) : process(runs_in), disk(world) {}
  };

  explicit LogCluster(sim::World& in, uint64_t journal_capacity = 64 * kMiB);

  // Starts nodes n1 to n`count`, and creates the group "g".
  Task<> begin(size_t count, GroupPolicy policy = {});
  Task<> add_group(std::string name, GroupPolicy policy = {});

  Machine& machine(const NodeName& name) { return machines_.at(name); }
  Task<> start(NodeName name);
  void kill(const NodeName& name) { machine(name).running.reset(); }
  void power_cut(const NodeName& name);
  void isolate(const NodeName& name);
  void heal();
  Task<> unlist(NodeName name);

  Task<LogStatus> status(std::string group = "g");
  Task<std::shared_ptr<GroupLog>> log(std::string group = "g");

  // Every unreleased record.
  Task<std::vector<Record>> read_all();

  // Releases up to `max_bytes` of a log, as a shipper would. Returns how many it did.
  Task<size_t> drain(std::string group = "g", size_t max_bytes = SIZE_MAX);

  sim::World& world;
  uint64_t record_memory = 0;                        // Of nodes that start from now on.
  std::function<Bucket(const NodeName&)> bucket_of;  // The same. Without it they have no store.
  sim::SimNetwork network{world};
  sim::SimKv etcd{world};
  std::unique_ptr<Kv> kv = etcd.attach("admin");
  std::unique_ptr<Network> admin_network = network.attach({Role::kAdmin, "admin"});
  RpcClient admin_rpc{*admin_network};
  ClusterClient admin{admin_rpc, seeds()};

  static std::vector<Address> seeds() { return {"n1:1", "n2:1", "n3:1"}; }

 private:
  uint64_t journal_capacity_;
  std::map<NodeName, Machine> machines_;
};

// A channel whose frames a test makes by hand.
struct TestChannel final : Channel::Listener {
  TestChannel(Paths& paths, const Address& to) : channel(paths, to, *this) {}
  Task<> wait_until_open();
  Task<FrameBody> next_answer(Duration timeout = 1s);

  void on_open() override { changed.notify(); }
  void on_answer(const FrameBody& answer) override {
    answers.push_back(answer);
    changed.notify();
  }
  void on_failure(const Error& error) override {
    failure = error;
    changed.notify();
  }

  Channel channel;
  Fifo<FrameBody> answers;
  std::optional<Error> failure;
  Signal changed;
};

class TestHost {
 public:
  explicit TestHost(LogCluster& cluster, std::string name = "host", std::string group = "g");

  Task<> attach(std::string volume = "v");

  // Each write holds its own number.
  WriteId send(size_t size = 512);
  Task<> write(size_t size = 512);

  // One write after another, `pause` apart, until stop().
  void keep_writing(Duration pause = 2ms, size_t size = 512);
  Task<> stop();

  // The writes that were sent, but for the last `held_back`, are in `log`, once each and in order.
  void expect_all_in(const std::vector<Record>& log, uint64_t held_back = 0) const;

  std::unique_ptr<Network> network;
  RpcClient rpc{*network};
  ClusterClient client{rpc, LogCluster::seeds()};
  std::unique_ptr<Attachment> attachment;
  uint64_t sent = 0;
  Duration longest_wait{};

 private:
  std::string group_;
  VolumeId volume_;
  bool stopping_ = false;
  Scope writing_;
};

// Sends one frame on a channel of its own. Returns the first answer, and throws a refusal.
Task<FrameBody> exchange_frame(Paths& paths, Address to, FrameBody body, std::vector<Record> records,
                               Duration timeout);

// Runs `body` in a cluster, for several seeds.
void simulate(const std::function<Task<>(LogCluster&)>& body, uint64_t seeds = 5,
              uint64_t journal_capacity = 64 * kMiB);

}  // namespace varve
