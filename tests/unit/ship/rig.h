// Three real nodes in the simulated world, with a hook on every request that they make of etcd and the
// store, and one volume of each group whose every point is remembered.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "history/moment.h"
#include "history/point.h"
#include "node/admin/messages.h"
#include "node/collect/jobs.h"
#include "node/wiring/node.h"
#include "protocol/attachment.h"
#include "unit/ship/hooks.h"
#include "world/failure.h"
#include "world/sim_disk.h"
#include "world/sim_kv.h"
#include "world/sim_network.h"
#include "world/sim_store.h"

namespace varve::rig {

constexpr uint64_t kVolumeSize = 512 * kKiB;
constexpr Duration kPatience = 90s;

inline std::string noise(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string content(size, '\0');
  for (char& byte : content) byte = static_cast<char>(random());
  return content;
}

struct KnownPoint {
  std::string group;
  Timestamp time;
  std::string image;
};

// All but the bucket, so that two clusters can share one.
class Site {
 public:
  struct Machine {
    Machine(sim::World& world, const std::string& name)
        : process(world.add_process(name)), journal(world), index(world) {}
    sim::Process& process;
    sim::SimDisk journal;
    sim::SimDisk index;
    sim::SimStore* other_store = nullptr;  // In place of the site's, from its next start.
    Node* node = nullptr;                  // While it runs.
    Scope life;
  };

  Site(sim::World& world, sim::SimStore& store, Key site_key = {1})
      : key(site_key), network(world), kv(world), store_(store) {
    // Shows the nodes' logs. Off, as they bury the results. Set it to trace a failure. No journal entry.
    spdlog::set_level(std::getenv("VARVE_TEST_LOG") != nullptr ? spdlog::level::info : spdlog::level::off);
    for (const char* name : {"n1", "n2", "n3"}) machines.try_emplace(name, world, name);
    for (const auto& [name, machine] : machines) start(name);
  }
  ~Site() {
    for (const auto& [name, machine] : machines) kill(name);
  }

  void start(const std::string& name) {
    Machine& machine = machines.at(name);
    machine.process.enter(
        [&] { machine.life.spawn(repeat("starting", 1s, [this, name] { return live(name); })); });
  }

  void kill(const std::string& name) {
    Machine& machine = machines.at(name);
    machine.process.enter([&] { machine.life.cancel(); });
    machine.process.resume();
  }

  Task<> restart_each() {
    for (const auto& [name, machine] : machines) {
      kill(name);
      start(name);
      co_await sleep_for(3s);
    }
  }
  // A restart seals their segments, and once those are released, they are of no use without their tables.
  Task<> forget_released_records() {
    co_await restart_each();
    for (auto& [name, machine] : machines) {
      for (const std::string& file : co_await machine.journal.list()) {
        if (file.ends_with(".table")) co_await machine.journal.remove(file);
      }
    }
    co_await restart_each();
  }
  Task<> collect_by_itself() {
    collects_by_itself_ = true;
    return restart_each();
  }

  Task<> watch_the_store() {
    trend_period_ = 10s;
    return restart_each();
  }

  Task<> resize_journals(uint64_t size) {
    journal_size_ = size;
    return restart_each();
  }

  Task<> create(std::string group, GroupPolicy policy = {}) {
    co_await sleep_for(1s);
    co_await admin.call_any(CreateGroupRequest{{GroupId{runtime().random() | 1}, group, policy}}, kPatience);
    co_await attach(group);
    co_await save(group, make_record(RecordKind::kSynced));
  }

  Task<> attach(std::string group) {
    const AttachRequest request{.volume = "v", .size = kVolumeSize, .session = {runtime().random() | 1}};
    const VolumeView view = co_await host_.call_leader(group, request, kPatience);
    volumes_.erase(group);
    volumes_[group].attachment.emplace(host_, view);
  }

  Task<> save(std::string group, Record record) {
    Attachment& attachment = volumes_.at(group).attachment.value();
    co_await attachment.wait_until_saved(attachment.append(std::move(record)));
    if (attachment.progress().doubted)
      co_await attachment.wait_until_saved(
          attachment.append(make_record(RecordKind::kVouch, encode(Vouch{}))));
  }

  Task<> write(std::string group, uint64_t offset, std::string content) {
    volumes_.at(group).image.replace(offset, content.size(), content);
    for (size_t at = 0; at < content.size(); at += 8 * kKiB)
      co_await save(group, make_write(offset + at, Bytes(content.substr(at, 8 * kKiB))));
  }

  Task<KnownPoint> point(std::string group) {
    const LogStatus status = co_await admin.call_leader(group, LogStatusRequest{}, kPatience);
    co_return KnownPoint{group, status.state.time, volumes_.at(group).image};
  }

  Task<KnownPoint> ship(std::string group) {
    KnownPoint now = co_await point(group);
    co_await admin.call_leader(group, WaitShippedRequest{.patience = kPatience}, 2 * kPatience);
    co_return now;
  }

  Task<KnownPoint> fill(std::string group, uint64_t seed) {
    co_await write(group, 0, noise(kVolumeSize, seed));
    co_return co_await ship(group);
  }

  Task<std::string> leader(std::string group) {
    co_return (co_await admin.call_leader(group, LogStatusRequest{}, kPatience)).leader;
  }
  Task<ShipStatus> status(std::string group) {
    return admin.call_leader(group, ShipStatusRequest{}, kPatience);
  }
  Task<CollectReport> collect() { return await_job(admin, CollectRequest{}, kPatience); }
  Task<CheckReport> check() { return await_job(admin, CheckRequest{.read_data = true}, kPatience); }

  // From the store alone, with nothing cached.
  Task<> expect_exact(const KnownPoint& point) { return expect_exact_at(point.time, point); }

  // By its label, as a bookmark names it, for one that the clocks cannot place.
  Task<> expect_labelled(const KnownPoint& point) { return expect_exact_at(Resolved{point.time}, point); }

  Task<> expect_exact_at(Point name, KnownPoint point) {
    const auto direct = store_.attach("reader");
    Archive archive({*direct, key}, 8 * kMiB);
    Source source(archive, point.group);
    const auto moment = co_await Moment::open(source, {co_await resolve_point(source, name)});
    const Bytes image = co_await moment->read(moment->volumes().begin()->first, 0, kVolumeSize);
    EXPECT_TRUE(image.text() == point.image) << "a point of " << point.group << " is wrong";
  }

  Key key;
  Interceptor hook;
  uint64_t rebuild_memory = 512 * kMiB;    // Of each node, from its next start.
  std::function<Timestamp()> store_clock;  // The same.
  uint64_t uplink = 0;                     // The same. Only collections go by it.
  uint64_t upload_cache = 0;               // The same.
  bool verifies_every_base = false;        // The same.
  bool takes_last_look = true;
  Prices prices = kFreeStore;  // The same.
  Address upkeep_node;         // The same.
  sim::SimNetwork network;
  sim::SimKv kv;
  std::map<std::string, Machine> machines;

 private:
  struct Volume {
    std::string image = std::string(kVolumeSize, '\0');
    std::optional<Attachment> attachment;
  };

  Task<> live(std::string name) {
    Machine& machine = machines.at(name);
    const auto links = network.attach({Role::kNode, name});
    HookedKv etcd(kv.attach(name), name, hook);
    HookedStore bucket((machine.other_store != nullptr ? *machine.other_store : store_).attach(name), name,
                       hook);
    bucket.clock = store_clock;
    const auto node = co_await Node::start({.self = {name, name + ":1"},
                                            .network = *links,
                                            .kv = etcd,
                                            .bucket = {bucket, key},
                                            .journal_disk = machine.journal,
                                            .index_disk = machine.index,
                                            .journal_size = journal_size_,
                                            .index_memory = kMiB,
                                            .upload_cache = upload_cache,
                                            .ship = {.cache_size = 8 * kMiB,
                                                     .effort = 3,
                                                     .span_segments = 3,
                                                     .block_entries = 16,
                                                     .verifies_every_base = verifies_every_base},
                                            .collect = {.uplink = uplink,
                                                        .takes_last_look = takes_last_look,
                                                        .automatic = collects_by_itself_,
                                                        .mark_memory = kMiB,
                                                        .read_memory = 8 * kMiB,
                                                        .rebuild_memory = rebuild_memory,
                                                        .prices = prices,
                                                        .upkeep_node = upkeep_node},
                                            .trend_period = trend_period_});
    machine.node = node.get();
    co_await node->wait_until_removed();
  }

  sim::SimStore& store_;
  bool collects_by_itself_ = false;
  Duration trend_period_{};
  uint64_t journal_size_ = 16 * kMiB;
  std::vector<Address> addresses_ = {"n1:1", "n2:1", "n3:1"};
  std::unique_ptr<Network> admin_links_ = network.attach({Role::kAdmin, "admin"});
  std::unique_ptr<Network> host_links_ = network.attach({Role::kHost, "host"});
  RpcClient admin_rpc_{*admin_links_};
  RpcClient host_rpc_{*host_links_};
  ClusterClient host_{host_rpc_, addresses_};
  std::map<std::string, Volume> volumes_;

 public:
  ClusterClient admin{admin_rpc_, addresses_};
};

inline uint64_t bytes_under(sim::SimStore& store, std::string_view prefix) {
  uint64_t bytes = 0;
  for (const auto& [key, content] : store.objects()) bytes += key.starts_with(prefix) ? content.size() : 0;
  return bytes;
}

inline void simulate(const std::function<Task<>(Site&, sim::SimStore&, sim::World&)>& test,
                     uint64_t seed = 1) {
  sim::World world(seed);
  sim::SimStore store(world);
  world.run([&]() -> Task<> {
    Site site(world, store);
    co_await test(site, store, world);
  });
}

}  // namespace varve::rig
