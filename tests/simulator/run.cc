#include "simulator/run.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "node/admin/messages.h"
#include "node/catalogue/condemned.h"
#include "node/collect/jobs.h"
#include "simulator/adopter.h"
#include "simulator/auditor.h"
#include "simulator/mover.h"
#include "simulator/nemesis.h"
#include "simulator/snapshot.h"
#include "simulator/standby.h"
#include "simulator/stray_judge.h"
#include "stored/pack/pack_file.h"

namespace varve::sim {
namespace {

constexpr Duration kLongestStorm = 10min;
constexpr Duration kLongestWait = 2min;

// Labels each line with the simulated time and the process.
class SimulatedLog : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedLog(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    Runtime* current = enter_runtime(nullptr);
    enter_runtime(current);
    fmt::print(stderr, "{:>11} {:6} {}\n", clock_text(world_.true_time()),
               current == nullptr ? "" : dynamic_cast<Process&>(*current).name(), message.payload);
  }
  void flush_() override {}

  const World& world_;
};

class Run {
 public:
  explicit Run(Estate& estate) : estate_(estate), world_(estate.world) {
    for (size_t host = 0; host < estate.plan.hosts; ++host) hosts_.emplace_back(estate, host);
    for (const GroupInfo& group : estate.plan.groups) {
      std::vector<const Application*> volumes;
      for (const HostMachine& host : hosts_) {
        for (const Application& application : host.applications) {
          if (application.group.id == group.id) volumes.push_back(&application);
        }
      }
      auditors_.emplace_back(estate, group, volumes);
    }
  }

  Task<> all() {
    co_await begin();
    if (has_standby_) following_.spawn(standby_.run(auditors_));
    const Promise<> moved;
    if (estate_.plan.moves) moving_.spawn(deliver(mover_.run(), moved));
    co_await with_timeout(kLongestStorm, "undoing the faults", storm());
    spdlog::info("the faults are over");
    if (estate_.plan.adoption) co_return co_await end_with_an_adoption();
    Scope admitting;
    admitting.spawn(repeat("admitting nodes", 15s, [&] { return readmit_nodes(); }));
    mover_.stop();
    co_await calm_down();
    if (estate_.plan.moves)
      co_await with_timeout(2 * kLongestWait, "with no fault left, a move to a new disk", moved.get());
    judge();
    for (Auditor& auditor : auditors_) co_await auditor.audit_cluster();
    if (estate_.plan.short_memory && world_.chance(0.7)) co_await collect_while_packs_are_away();
    if (estate_.plan.short_memory || estate_.plan.absences || world_.chance(0.2))
      co_await collect_and_check();
    following_.cancel();
    for (Machine& host : hosts_) host.kill();
    if (auditors_.size() > 1 && world_.chance(0.2)) co_await delete_last_group();
    admitting.cancel();
    co_await judge_strays(estate_, std::span(estate_.plan.groups).first(auditors_.size()));
    if (has_standby_) co_await standby_.catch_up(auditors_);
    co_await audit_store();
    judge();
  }

 private:
  Task<> begin() {
    for (HostMachine& host : hosts_) {
      for (Application& application : host.applications) co_await application.install();
    }
    for (Machine& node : estate_.nodes) node.start();
    for (const GroupInfo& group : estate_.plan.groups) {
      while (!co_await estate_.attempt(estate_.admin.call_any(CreateGroupRequest{group}, 5s)))
        co_await sleep_for(50ms);
    }
    for (Machine& host : hosts_) {
      const Duration delay = world_.chance(0.2) ? world_.between({}, estate_.plan.storm) : 0s;
      latecomers_.spawn([&host, delay]() -> Task<> {
        co_await sleep_for(delay);
        if (!host.claimed) host.start();
      });
    }
    co_await sleep_for(spread(world_, 10ms, 2s));
  }

  Task<> storm() {
    Scope probes;
    co_await race(Nemesis(estate_, hosts_).run(), keep_probing(probes, 1s));
    co_await latecomers_.join();
    co_await probes.join();
  }

  Task<> keep_probing(Scope& probes, Duration longest_pause) {
    while (true) {
      co_await sleep_for(world_.between({}, longest_pause));
      if (world_.chance(0.03)) probes.spawn(retire_a_writer());
      const bool collects = world_.chance(estate_.plan.compressed ? 0.5 : 0.1);
      if (probes.size() < 4) probes.spawn(collects ? collect() : pick(world_, auditors_).probe());
    }
  }

  // The hosts and the old cluster run on, and know nothing of it. What that calls shipped must stay so.
  Task<> end_with_an_adoption() {
    for (Auditor& auditor : auditors_) co_await auditor.ship_before_adoption();
    if (estate_.store.objects().empty()) co_return judge();
    Scope probes;
    Adopter adopter(estate_);
    co_await race(adopter.run(), keep_probing(probes, 300ms));
    co_await probes.join();
    for (Machine& host : hosts_) host.kill();
    for (Machine& node : estate_.nodes) node.power_cut();
    co_await adopter.collect_and_check();
    following_.cancel();
    if (has_standby_) co_await standby_.catch_up(auditors_, true);
    for (Auditor& auditor : auditors_) co_await auditor.audit_adopted();
    judge();
  }

  Task<> collect() {
    spdlog::info("a collection is asked for");
    // Nobody waits long: writes go on meanwhile, and would make each collection longer than the last.
    auto collection = with_timeout(10s, "a collection", await_job(estate_.admin, CollectRequest{}, 5s));
    if (co_await estate_.attempt(std::move(collection))) ++estate_.tally.collections;
  }

  // As a collector may that was paused for long, whatever the writer has done since.
  Task<> retire_a_writer() {
    const auto kv = estate_.kv.attach("admin");
    Condemned condemned(*kv);
    const auto retire = [&]() -> Task<Done> {
      co_await condemned.refresh();
      const std::vector writers(condemned.objects().enrolled.begin(), condemned.objects().enrolled.end());
      if (writers.empty()) co_return Done{};
      spdlog::info("FAULT: a writer is retired");
      co_await condemned.retire({pick(world_, writers)});
      co_return Done{};
    };
    co_await estate_.attempt(retire());
  }

  Task<> collect_and_check() {
    co_await with_timeout(kLongestWait, "with no fault left, a collection",
                          await_job(estate_.admin, CollectRequest{}, 15s));
    ++estate_.tally.collections;
    const CheckReport report = co_await await_job(estate_.admin, CheckRequest{.read_data = true}, 15s);
    for (const Damage& damage : report.damage)
      require(false, "a check finds damage in {}: {}", damage.key, damage.what);
  }

  // Whatever the cluster makes of it, nothing may be lost once they are back.
  Task<> collect_while_packs_are_away() {
    if (world_.chance(0.5)) co_await collect();
    const double share = world_.chance(0.5) ? 0.1 : 0.5;
    const bool loses_ledger = world_.chance(0.5);
    std::map<std::string, Bytes> away;
    std::erase_if(estate_.store.objects(), [&](const auto& object) {
      const std::string& key = object.first;
      const bool is_base = key.find('.') != std::string::npos;  // A hollowed pack often is one, and no more.
      if (key.starts_with("packs/") && world_.chance(is_base ? 0.5 : share))
        return away.insert(object).second;
      return loses_ledger && key.starts_with("ledger/");
    });
    for (const auto& [key, content] : away) estate_.excuses.note_away(key);
    spdlog::info("FAULT: {} packs are away{}", away.size(), loses_ledger ? ", and the ledger is lost" : "");
    ++estate_.tally.faults;
    for (uint64_t rounds = 1 + world_.below(3); rounds > 0; --rounds) {
      co_await estate_.attempt(await_job(estate_.admin, CollectRequest{}, 15s));
      co_await sleep_for(spread(world_, 10ms, 4s));
    }
    spdlog::info("FAULT ENDS: the packs are back");
    estate_.store.objects().merge(away);
  }

  // Groups share packs, and lean on each other's data.
  Task<> delete_last_group() {
    auditors_.back().judge();
    auditors_.pop_back();
    co_await estate_.admin.call_any(DeleteGroupRequest{estate_.plan.groups.back()}, 15s);
    co_await collect_and_check();
  }

  // A drain or a removal that seemed to fail may have landed after it was undone.
  Task<> readmit_nodes() {
    for (const Machine& node : estate_.nodes) {
      const ChangeNodeRequest request{node.name(), NodeChange::kAdmit};
      while (!co_await estate_.attempt(estate_.admin.call_any(request, 5s))) co_await sleep_for(500ms);
    }
  }

  Task<> calm_down() {
    for (HostMachine& host : hosts_) {
      host.start();
      co_await with_timeout(kLongestWait, "with no fault left, serving and saving writes",
                            host.come_to_rest());
      host.stays_at_rest = true;
    }
  }

  Task<> audit_store() {
    for (Auditor& auditor : auditors_) co_await auditor.audit_store(false);
    const std::string key = pick(world_, estate_.store.objects()).first;
    if (!key.starts_with("packs/") && !key.starts_with("timelines/")) co_return;
    spdlog::info("FAULT: {} is damaged or lost", key);
    world_.chance(0.5) ? estate_.store.damage(key) : void(estate_.store.objects().erase(key));
    for (Auditor& auditor : auditors_) co_await auditor.audit_store(true);
  }

  void judge() const {
    for (const Auditor& auditor : auditors_) auditor.judge();
  }

  Estate& estate_;
  World& world_;
  std::deque<HostMachine> hosts_;
  std::deque<Auditor> auditors_;
  StandbyMachine standby_{estate_};
  bool has_standby_ = estate_.plan.short_memory || world_.chance(0.3);
  Scope following_;
  Mover mover_{estate_};
  Scope moving_;
  Scope latecomers_;
};

// No key of a pack or a timeline is used twice, so a late put or remove can never hit one that is in use
// again.
void watch_the_store(Estate& estate) {
  estate.store.observe([&estate, seen = std::map<std::string, uint64_t>()](
                           const std::string& key, const std::optional<Bytes>& content) mutable {
    if (content) spdlog::debug("the store gets {}", key);
    if (!content) spdlog::debug("the store drops {}", key);
    Excuses& excuses = estate.excuses;
    if (content && key.starts_with("catalogues/")) {
      const std::string main = key.substr(0, key.find('-'));
      if (estate.store.objects().contains(key == main ? main + "-copy" : main))
        excuses.note_catalogue(main, estate.world.true_time());
    }
    if (!content || !(key.starts_with("timelines/") || key.starts_with("packs/"))) return;
    const uint64_t digest = checksum(*content);
    // Healing may store a pack's last version any number of times: see node/collect/versions.h.
    const std::string first = key.substr(0, key.find('.'));
    const bool is_healed =
        key == fmt::format("{}.{}", first, kMaxPackVersion) && excuses.may_be_rebuilt.contains(first);
    require(seen.try_emplace(key, digest).first->second == digest || excuses.may_be_rebuilt.contains(key) ||
                is_healed,
            "{} was written twice, differently", key);
  });
}

// A run that has stopped at its snapshot.
struct Past {
  explicit Past(uint64_t seed) : estate(seed) {
    const auto level = spdlog::get_level();
    spdlog::set_level(spdlog::level::off);
    restart_nonces();
    watch_the_store(estate);
    estate.world.run([&]() -> Task<> {
      running.spawn(deliver(run.all(), ended));
      co_await race(estate.snapshot_taken.wait_for(1h), ended.get());
    });
    spdlog::set_level(level);
  }

  Estate estate;
  Run run{estate};
  Promise<> ended;
  Scope running;
};

}  // namespace

Tally run_seed(uint64_t seed) {
  Estate estate(seed);
  spdlog::default_logger()->sinks() = {std::make_shared<SimulatedLog>(estate.world)};
  spdlog::info("{}", estate.plan.describe());
  watch_the_store(estate);
  const Instant began = estate.world.now();
  Run run(estate);
  try {
    // NOLINTNEXTLINE(cppcoreguidelines-owning-memory): its tasks wait on this estate, so it ends with the
    // process.
    if (estate.plan.snapshots) estate.past = &(new Past(seed))->estate;
    restart_nonces();
    estate.world.run([&] { return run.all(); }, 1h);
  } catch (const Error& error) {
    require(false, "{}", error.what());
  }
  estate.tally.seconds = (estate.world.now() - began) / 1s;
  estate.tally.trace = estate.world.random() ^ estate.world.now().time_since_epoch().count();
  for (const auto& [key, content] : estate.store.objects()) {
    estate.tally.trace = checksum(as_view(key), estate.tally.trace + content.size());
  }
  return estate.tally;
}

}  // namespace varve::sim
