#include "log_cluster.h"

#include <spdlog/spdlog.h>

#include <cstring>

namespace varve {

LogCluster::LogCluster(sim::World& in, uint64_t journal_capacity)
    : world(in), journal_capacity_(journal_capacity) {}

Task<> LogCluster::begin(size_t count, GroupPolicy policy) {
  for (size_t i = 1; i <= count; ++i) co_await start(fmt::format("n{}", i));
  co_await sleep_for(200ms);
  co_await add_group("g", policy);
}

Task<> LogCluster::add_group(std::string name, GroupPolicy policy) {
  co_await machine("n1").running->logs->continue_group({{world.random()}, std::move(name), std::move(policy)},
                                                       {}, 0, {});
}

Task<> LogCluster::start(NodeName name) {
  if (!machines_.contains(name)) {
    machines_.emplace(std::piecewise_construct, std::tie(name),
                      std::forward_as_tuple(world.add_process(name), world));
    co_await kv->commit({.changes = {{node_key(name), encode(NodeInfo{name, name + ":1"})}}});
  }
  Machine& host = machine(name);
  const auto boot = [&]() -> Task<> {
    auto journal = co_await Journal::open(host.disk, journal_capacity_);
    host.running.reset(
        new Running{network.attach({Role::kNode, name}), etcd.attach(name), std::move(journal)});
    Running& node = *host.running;
    node.logs = LogService::start({name, *node.kv, node.directory, *node.journal, node.rpc, node.server,
                                   record_memory, bucket_of ? std::optional(bucket_of(name)) : std::nullopt,
                                   &host.disk, host.boot});
    node.server.start(node.network->listen(name + ":1"));
  };
  const Promise<> booted;
  host.process.enter([&] { host.starting.spawn(deliver(boot(), booted)); });
  co_await booted.get();
}

void LogCluster::power_cut(const NodeName& name) {
  kill(name);
  machine(name).disk.power_cut();
}

void LogCluster::isolate(const NodeName& name) {
  etcd.cut(name);
  std::vector<std::string> others = {"host", "admin"};
  for (const auto& [other, ignored] : machines_) others.push_back(other);
  std::erase(others, name);
  for (const std::string& other : others) {
    network.cut(name, other);
    network.cut(other, name);
  }
}

void LogCluster::heal() {
  network.heal();
  etcd.heal();
}

Task<> LogCluster::unlist(NodeName name) { co_await kv->commit({.changes = {{node_key(name)}}}); }

Task<LogStatus> LogCluster::status(std::string group) {
  return admin.call_leader(std::move(group), LogStatusRequest{}, 20s);
}

Task<std::shared_ptr<GroupLog>> LogCluster::log(std::string group) {
  // A quick answer may come from a leader that is just being replaced.
  while (true) {
    const LogStatus current = co_await admin.call_leader(group, LogStatusRequest{.quick = true}, 20s);
    if ((co_await load<Placement>(*kv, placement_key(current.group.id))).value.leader() != current.leader)
      continue;
    for (const auto& led : machine(current.leader).running->logs->all()) {
      if (led->group().id == current.group.id) co_return led;
    }
  }
}

Task<std::vector<Record>> LogCluster::read_all() {
  std::vector<Record> all;
  for (Position next = (co_await status()).released + 1;; next = all.back().position + 1) {
    const auto more = co_await admin.call_leader("g", ReadLogRequest{.from = next, .max_bytes = kMiB}, 20s);
    if (more.empty()) co_return all;
    all.insert(all.end(), more.begin(), more.end());
  }
}

Task<size_t> LogCluster::drain(std::string group, size_t max_bytes) {
  const auto led = co_await log(std::move(group));
  GroupState state = led->released();
  size_t bytes = 0;
  for (const Position end = led->committed().position; state.position < end && bytes < max_bytes;) {
    for (const Record& record : co_await led->read(state.position + 1, std::min(kMiB, max_bytes - bytes))) {
      state.apply(record);
      bytes += record.footprint();
    }
  }
  co_await led->release(state);
  co_return bytes;
}

TestHost::TestHost(LogCluster& cluster, std::string name, std::string group)
    : network(cluster.network.attach({Role::kHost, std::move(name)})), group_(std::move(group)) {}

Task<> TestHost::attach(std::string volume) {
  const VolumeView before = co_await client.call_leader(group_, DescribeVolumeRequest{.volume = volume}, 10s);
  const AttachRequest request{{}, volume, kGiB, {runtime().random()}, before.state.session};
  const VolumeView attached = co_await client.call_leader(group_, request, 10s);
  volume_ = attached.id;
  attachment = std::make_unique<Attachment>(client, attached);
  co_await attachment->wait_until_saved(attachment->append(make_record(RecordKind::kSynced)));
}

WriteId TestHost::send(size_t size) {
  // It does not compress, so it takes its whole size in a journal.
  std::vector<uint8_t> content(size);
  for (size_t at = 0; at + sizeof(uint64_t) <= size; at += sizeof(uint64_t)) {
    const uint64_t noise = checksum({}, at);
    std::memcpy(content.data() + at, &noise, sizeof noise);
  }
  std::memcpy(content.data(), &++sent, sizeof(sent));
  return attachment->append(make_write(0, Bytes(std::move(content))));
}

Task<> TestHost::write(size_t size) {
  const Instant began = now();
  co_await attachment->wait_until_saved(send(size));
  longest_wait = std::max(longest_wait, now() - began);
}

void TestHost::keep_writing(Duration pause, size_t size) {
  stopping_ = false;
  writing_.spawn([this, pause, size]() -> Task<> {
    while (!stopping_ && !co_await failure_of(write(size))) co_await sleep_for(pause);
  });
}

Task<> TestHost::stop() {
  stopping_ = true;
  return writing_.join();
}

void TestHost::expect_all_in(const std::vector<Record>& log, uint64_t held_back) const {
  uint64_t seen = 0;
  Timestamp time;
  for (const Record& record : log) {
    ASSERT_GT(record.time, std::exchange(time, record.time));
    if (record.kind != RecordKind::kWrite || record.volume != volume_) continue;
    uint64_t number = 0;
    std::memcpy(&number, record.payload.data(), sizeof(number));
    ASSERT_EQ(number, ++seen);
  }
  EXPECT_EQ(seen, sent - held_back);
}

Task<> TestChannel::wait_until_open() {
  while (!channel.is_open() && !failure) co_await changed.wait();
  if (failure) throw Error(*failure);
}

Task<FrameBody> TestChannel::next_answer(Duration timeout) {
  if (answers.empty() && !failure) co_await changed.wait_for(timeout);
  if (answers.empty()) throw Error(failure.value_or(Error(ErrorCode::kUnavailable, "no answer came")));
  co_return answers.take_front();
}

Task<FrameBody> exchange_frame(Paths& paths, Address to, FrameBody body, std::vector<Record> records,
                               Duration timeout) {
  TestChannel test(paths, to);
  co_await test.wait_until_open();
  test.channel.send(std::move(body), records);
  co_return co_await test.next_answer(timeout);
}

void simulate(const std::function<Task<>(LogCluster&)>& body, uint64_t seeds, uint64_t journal_capacity) {
  // Shows the nodes' logs. Off, as they bury the results. Set it to trace a failure. No journal entry.
  spdlog::set_level(std::getenv("VARVE_TEST_LOG") != nullptr ? spdlog::level::info : spdlog::level::off);
  for (uint64_t seed = 1; seed <= seeds && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    sim::World world(seed);
    world.run(
        [&]() -> Task<> {
          LogCluster cluster(world, journal_capacity);
          co_await body(cluster);
        },
        10min);
  }
}

}  // namespace varve
