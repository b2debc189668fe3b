#include "simulator/stale_disks.h"

#include <spdlog/spdlog.h>

#include "host/splitter/splitter.h"

namespace varve::sim {
namespace {

Task<> expect_refusal(Estate& estate, const HostMachine& host, splitter::SplitterOptions options) {
  SimDisk state(estate.world);
  const auto network = estate.network.attach({Role::kHost, host.name()});
  RpcClient rpc(*network);
  ClusterClient cluster(rpc, estate.addresses());
  splitter::Splitter stale(state, cluster, options);
  try {
    co_await stale.start();
  } catch (const Error& error) {
    co_return require(error.code() == ErrorCode::kUsage, "a stale disk failed unclearly: {}", error.what());
  }
  require(false, "at {} a stale disk has become {}", clock_text(estate.world.true_time()),
          options.volumes.front().name.text());
}

Task<> offer(Estate& estate, const HostMachine& host, const Application& application,
             SimPrimary::Content old) {
  World& world = estate.world;
  const splitter::VolumeName name{application.group.name, application.plan.name};
  const auto status = co_await estate.attempt(estate.admin.call_leader(name.group, LogStatusRequest{}, 5s));
  const auto id = status ? status->state.find_volume(name.volume) : std::nullopt;
  if (!id || status->state.volumes.at(*id).attached || !status->state.is_protected()) co_return;
  SimPrimary disk(world, 0, application.plan.is_device ? SimPrimary::Kind::kDevice : SimPrimary::Kind::kFile);
  splitter::SplitterOptions options{.volumes = {{name, &disk}}};
  if (world.chance(0.5))
    options.claims[name.group] = fmt::format("position:{}", status->state.position.value);

  // While a host of a `gap` group is awaited, an old copy may really be `latest`.
  const bool may_be_latest = options.claims.empty() && status->state.settled_until() < status->state.time;
  disk.put_back(world.chance(0.5) && !may_be_latest ? old : application.primary.take_copy());
  if (disk.content() == application.primary.content()) {
    const Range place = Range{world.below(disk.size()), 8}.within({0, disk.size()});
    std::string other(disk.peek(place).text());
    for (char& byte : other) byte = static_cast<char>(~byte);
    disk.tamper(make_write(place.offset, Bytes(std::move(other))));
  }
  ++estate.tally.faults;
  spdlog::info("FAULT: a splitter starts on a stale disk of {}", name.text());
  co_await expect_refusal(estate, host, std::move(options));
}

}  // namespace

Task<> offer_a_stale_disk(Estate& estate, HostMachine& host) {
  const Application& application = pick(estate.world, host.applications);
  SimPrimary::Content old = application.primary.take_copy();
  co_await sleep_for(spread(estate.world, 1ms, 4s));
  if (!host.is_serving()) co_return;
  co_await race(host.shut_down(), sleep_for(10s));
  host.kill();
  co_await offer(estate, host, application, std::move(old));
  host.start();
}

}  // namespace varve::sim
