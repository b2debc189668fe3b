#include "estate.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "history/moment.h"
#include "history/point.h"
#include "node/admin/messages.h"

namespace varve::splitter {
namespace {

constexpr Duration kPatience = 30s;

}  // namespace

Task<> Estate::begin(GroupPolicy policy) {
  for (const char* name : {"n1", "n2", "n3"}) co_await start_node(name);
  co_await sleep_for(500ms);
  group_ = {{world.random()}, "g", std::move(policy)};
  co_await admin.call_any(CreateGroupRequest{group_}, kPatience);
}

Task<> Estate::start_node(NodeName name) {
  Machine& machine = machines.try_emplace(name, world).first->second;
  machine.network = network.attach({Role::kNode, name});
  machine.kv = etcd.attach(name);
  machine.store = store.attach(name);
  machine.node = co_await Node::start({.self = {name, name + ":1"},
                                       .network = *machine.network,
                                       .kv = *machine.kv,
                                       .bucket = {*machine.store, {}},
                                       .journal_disk = machine.journal,
                                       .index_disk = machine.index,
                                       .journal_size = 64 * kMiB,
                                       .index_memory = kMiB,
                                       .upload_cache = 8 * kMiB,
                                       .ship = {.cache_size = 4 * kMiB, .journal_size = 64 * kMiB},
                                       .refresh = refresh});
}

Task<> Estate::set_policy(GroupPolicy policy) {
  co_await admin.call_any(SetPolicyRequest{group_, policy}, kPatience);
  group_.policy = std::move(policy);
}

Task<> Estate::ship() { co_await admin.call_leader("g", WaitShippedRequest{}, 2min); }

Task<GroupState> Estate::state() {
  co_return (co_await admin.call_leader("g", LogStatusRequest{}, kPatience)).state;
}

Task<> Estate::wait_until_protected() {
  for (const Timestamp began = runtime().wall_time();; co_await sleep_for(50ms)) {
    const GroupState current = co_await state();
    if (current.is_protected() && current.settled_until() >= began) co_return;
  }
}

Task<Timestamp> Estate::moment() {
  co_await sleep_for(20ms);
  const Timestamp time = runtime().wall_time();
  co_await sleep_for(20ms);
  co_return time;
}

Task<Bytes> Estate::restore(Timestamp time, std::optional<Range> range) {
  Archive archive({*admin_store, {}}, 8 * kMiB);
  Source source(archive, "g", &admin);
  try {
    co_await resolve_point(source, time);
  } catch (const Error& error) {
    if (std::string_view(error.what()).find("--unproven") == std::string_view::npos ||
        point_at_or_before(time, source.newest_state(), {}, Naming::kByTime) != time)
      throw;
    source.accept_unproven();
  }
  if (source.accepts_unproven()) co_await resolve_point(source, time);
  const auto opened = co_await Moment::open(source, {time});
  const auto& [id, shape] = *opened->volumes().begin();
  const Range wanted = range.value_or(Range{0, shape.size});
  co_return co_await opened->read(id, wanted.offset, wanted.length);
}

Bytes Estate::noise(size_t length) {
  std::vector<uint8_t> bytes(length);
  std::ranges::generate(bytes, std::minstd_rand(world.random()));
  return Bytes(std::move(bytes));
}

TestHost::TestHost(Estate& estate, uint64_t size, std::string name)
    : state(estate.world),
      primary(std::make_unique<sim::SimPrimary>(estate.world, size)),
      estate_(estate),
      name_(std::move(name)) {}

Task<> TestHost::start() {
  options.volumes = {{{group_name, volume_name}, primary.get()}};
  if (second_primary) options.volumes.push_back({{group_name, "w"}, second_primary.get()});
  for (const ProtectedVolume& volume : options.volumes)
    dynamic_cast<sim::SimPrimary&>(*volume.primary).open();
  running_ = std::make_unique<Running>(*this, estate_.network.attach({Role::kHost, name_}));
  co_await running_->splitter.start();
}

Task<> TestHost::protect() {
  co_await start();
  co_await estate_.wait_until_protected();
}

Task<> TestHost::stop() {
  co_await running_->splitter.stop();
  kill();
}

void TestHost::power_cut() {
  kill();
  state.power_cut();
  primary->power_cut();
}

void TestHost::cut_off() {
  for (const auto& [node, machine] : estate_.machines) {
    estate_.network.cut(name_, node);
    estate_.network.cut(node, name_);
  }
}

Record TestHost::random_change(uint64_t longest) {
  sim::World& world = estate_.world;
  const uint64_t offset = world.below(world.chance(0.5) ? primary->size() : primary->size() / 50);
  const uint64_t length = 1 + world.below(std::min(longest, primary->size() - offset));
  return world.chance(0.1) ? make_zero(offset, length) : make_write(offset, estate_.noise(length));
}

Task<> TestHost::make(Record change) {
  if (change.kind == RecordKind::kZero) return volume().zero(change.offset, change.length, false);
  return volume().write(change.offset, change.payload);
}

Task<> TestHost::scribble(size_t count) {
  return parallel_for(count, 8, [this](size_t) { return make(random_change()); });
}

Task<> TestHost::expect_mirrored() {
  co_await estate_.wait_until_protected();
  const Bytes history = co_await estate_.restore(co_await Estate::moment());
  EXPECT_TRUE(history == primary->content()) << "history differs from the primary";
}

void simulate(const std::function<Task<>(Estate&)>& body, const GroupPolicy& policy, uint64_t seeds) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  // More seeds reach rarer orders of events. Off, to keep the suite short. Set it after a change to the
  // splitter. The gain was not measured, and it has no journal entry.
  if (const char* wanted = std::getenv("VARVE_SEEDS"))
    seeds = std::stoull(wanted);  // NOLINT(concurrency-mt-unsafe)
  for (uint64_t seed = 1; seed <= seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    sim::World world(seed);
    const auto main = [&]() -> Task<> {
      Estate estate(world);
      co_await estate.begin(policy);
      co_await body(estate);
    };
    try {
      world.run(main, 20min);
    } catch (const Error& error) {
      ADD_FAILURE() << error.what();
    }
  }
}

}  // namespace varve::splitter
