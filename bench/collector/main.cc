// What routine collections cost on a store of many packs. Real nodes adopt it, in the simulated world. There
// computing takes no time, so the time of the store's requests and the processor's time are given apart.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "bench/collector/past.h"
#include "node/admin/messages.h"
#include "node/collect/jobs.h"
#include "node/collect/ledger.h"
#include "node/wiring/node.h"
#include "world/sim_disk.h"
#include "world/sim_kv.h"
#include "world/sim_network.h"

namespace varve::bench {
namespace {

constexpr Duration kPatience = 1h;
constexpr Key kKey{1};

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

struct Machine {
  sim::Process& process;
  sim::SimDisk journal;
  sim::SimDisk index;
  BareStore store;
  Scope life;
};

class Bench {
 public:
  Bench(sim::World& world, size_t nodes) : world_(world), nodes_(nodes) { own_.is_instant = true; }
  ~Bench() {
    for (const auto& machine : machines_) machine->process.enter([&] { machine->life.cancel(); });
  }

  Task<> run(PastShape shape) {
    past_ = co_await write_past(world_, objects_, {own_, kKey}, shape);
    for (size_t index = 0; index < nodes_; ++index) start(fmt::format("n{:03}", index));
    co_await sleep_for(10s);
    co_await await_job(admin_, AdoptRequest{}, kPatience);
    // Its short retention makes collections follow each other.
    co_await admin_.call_any(CreateGroupRequest{{GroupId{2}, "pace", {.keep_all = 30s, .keep = {}}}},
                             kPatience);
    fmt::print("{:<16}{:>9}{:>9}{:>8}{:>8}{:>10}{:>9}{:>8}{:>11}{:>9}{:>9}{:>10}\n", "", "packs", "objects",
               "s", "CPU s", "requests", "MB down", "MB up", "most: req.", "MB down", "deleted", "verified");
    co_await measure("first");
    for (int settling = 0; settling < 2; ++settling) co_await measure("settling");
    co_await measure("nothing to free");
    int expired = 0;
    for (const int hours : {1, 24}) {
      co_await forget_last(hours);
      co_await shorten_retention(1h * (expired += hours));
      co_await measure(fmt::format("{} h", hours));
      co_await measure("the next");
    }
  }

 private:
  void start(const std::string& name) {
    Machine& machine = *machines_.emplace_back(new Machine{
        world_.add_process(name), sim::SimDisk(world_), sim::SimDisk(world_), {world_, objects_}, {}});
    machine.process.enter([&] { machine.life.spawn(live(machine, name)); });
  }

  Task<> live(Machine& machine, std::string name) {
    const auto links = network_.attach({Role::kNode, name});
    const auto kv = etcd_.attach(name);
    const auto node = co_await Node::start({.self = {name, name + ":1"},
                                            .network = *links,
                                            .kv = *kv,
                                            .bucket = {machine.store, kKey},
                                            .journal_disk = machine.journal,
                                            .index_disk = machine.index,
                                            .journal_size = 64 * kMiB,
                                            .index_memory = kMiB,
                                            .ship = {.cache_size = 8 * kMiB},
                                            .link = {{.background_reads = 200'000'000}}});
    co_await node->wait_until_removed();
  }

  // The ledger then is one that a collection could have left that many hours ago.
  Task<> forget_last(int hours) {
    Ledger ledger(*kv_, {own_, kKey});
    co_await ledger.load(1);
    for (int hour = 1; hour <= hours; ++hour) ledger.table.remove(past_.packs_by_hour[kHoursOfPast - hour]);
    for (auto& [group, sheets] : ledger.root.sheets)
      std::erase_if(sheets, [&](const SheetRef& sheet) { return sheet.to > began_ - 1h * hours; });
    co_await ledger.save();
  }

  // As if that much time had passed.
  Task<> shorten_retention(Duration by) {
    co_await parallel_for(past_.groups.size(), past_.groups.size(), [&](size_t index) -> Task<> {
      const GroupInfo group = (co_await load<GroupInfo>(*kv_, group_key(past_.groups[index]))).value;
      const GroupPolicy policy{.keep_all = 72h - by, .keep = {{1h, 720h - by}}};
      co_await admin_.call_any(SetPolicyRequest{group, policy}, kPatience);
    });
  }

  // Until the next collection has ended. It counts all that the nodes do meanwhile.
  Task<> measure(std::string what) {
    for (const auto& machine : machines_) machine->store.traffic = {};
    const double cpu = cpu_seconds();
    const size_t objects = objects_.objects.size();
    const auto packs =
        std::distance(objects_.objects.lower_bound("packs/"), objects_.objects.lower_bound("q"));
    CollectorStatus status = co_await load_collector_status(*kv_);
    for (const auto last = status.last_collection; status.last_collection == last;) {
      co_await sleep_for(100ms);
      status = co_await load_collector_status(*kv_);
      if (!status.trouble.empty()) throw Error(ErrorCode::kFailed, "{}", status.trouble);
    }
    Traffic all;
    Traffic most;
    for (const auto& machine : machines_) {
      for (const auto count :
           {&Traffic::requests, &Traffic::downloaded, &Traffic::uploaded, &Traffic::verified}) {
        all.*count += machine->store.traffic.*count;
        most.*count = std::max(most.*count, machine->store.traffic.*count);
      }
    }
    const auto mb = [](uint64_t bytes) { return static_cast<double>(bytes) / 1e6; };
    fmt::print("{:<16}{:>9}{:>9}{:>8.1f}{:>8.1f}{:>10}{:>9.1f}{:>8.1f}{:>11}{:>9.1f}{:>9}{:>10}\n", what,
               packs, objects, to_seconds(status.took), cpu_seconds() - cpu, all.requests, mb(all.downloaded),
               mb(all.uploaded), most.requests, mb(most.downloaded), status.last_report.deleted_objects,
               all.verified);
    std::fflush(stdout);
  }

  sim::World& world_;
  size_t nodes_;
  Timestamp began_ = runtime().wall_time();
  BareBucket objects_;
  BareStore own_{world_, objects_};
  Past past_;
  sim::SimNetwork network_{world_};
  sim::SimKv etcd_{world_};
  std::unique_ptr<Kv> kv_ = etcd_.attach();
  std::vector<std::unique_ptr<Machine>> machines_;
  std::unique_ptr<Network> links_ = network_.attach({Role::kAdmin, "admin"});
  RpcClient rpc_{*links_};
  ClusterClient admin_{rpc_, {"n000:1"}};
};

}  // namespace
}  // namespace varve::bench

int main(int argc, char** argv) try {
  varve::bench::PastShape shape;
  size_t nodes = 12;
  CLI::App app("What routine collections cost on a store of many packs");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", nodes)->check(CLI::Range(2, 1000));
  app.add_option("--writers", shape.writers, "Of the history. Each has four groups");
  app.add_option("--packs-in-hour", shape.packs_in_hour, "Of each writer")->check(CLI::Range(4, 1000));
  app.add_option("--pieces-in-pack", shape.pieces_in_pack)->check(CLI::Range(4, 8192));
  app.add_option("--deltas", shape.deltas, "The share of packs that copy from others")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--base-hours", shape.base_hours, "How much older a base may be");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  varve::sim::World world;
  world.run([&]() -> varve::Task<> {
    varve::bench::Bench bench(world, nodes);
    co_await bench.run(shape);
  });
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
