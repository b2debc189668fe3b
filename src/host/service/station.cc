#include "host/service/station.h"

#include <spdlog/spdlog.h>

#include "base/io/kept_program.h"
#include "host/nbd/connections.h"
#include "host/service/bypass_door.h"
#include "host/service/door.h"
#include "host/service/standby.h"

namespace varve::service {
namespace {

// Writes that the cluster has not saved by then were never acknowledged, and are dropped.
constexpr Duration kDrainLimit = 10s;

// For the first primary that does not open. It halves with each one, so all of them cost under twice that.
constexpr Duration kPatienceWithPrimary = 1500ms;

}  // namespace

Task<> Station::start() {
  nbd::Server::check(options.server);
  if (has_kept_program(options.state) && co_await runs_older_release(cluster))
    run_kept_program(options.state);
  const Instant began = now();
  co_await open_primaries();
  state.emplace(options.state);
  report_to_upgrade();
  make_volumes();
  co_await volumes->start(began);
  try {
    door = co_await open_door(*state, options.state);
  } catch (const Error& error) {
    spdlog::warn("--replace will not find this splitter: {}", error.what());
  }
  server.emplace(options.server, volumes->exports());
}

// One that cannot be opened stops no other. Nor does one that hangs: its volume starts when it has opened.
Task<> Station::open_primaries() {
  auto use_check = std::make_shared<UseCheck>();
  Duration patience = kPatienceWithPrimary;
  for (const auto& [name, path] : options.paths) {
    try {
      auto primary = splitter::begin_to_open_primary(path, use_check);
      co_await race(primary->wait_until_open(), sleep_for(patience));
      if (!primary->file()) {
        report_hung_primary(name);
        use_check = std::make_shared<UseCheck>();
        patience /= 2;
      }
      primaries.emplace(name, std::move(primary));
    } catch (const Error& error) {
      options.splitter.on_failure(name, error.what());
      if (primaries.empty() && name == options.paths.rbegin()->first) throw;
      spdlog::error("cannot protect {}: {}", name, error.what());
    }
  }
}

// The log knows nothing of a new volume yet, so only this keeps its group from being called protected.
void Station::report_hung_primary(const std::string& name) const {
  spdlog::warn("{} waits for its primary {} to open", name, options.paths.at(name));
  options.splitter.on_failure(name, "its primary hung when it was opened");
}

void Station::report_to_upgrade() {
  std::set<std::string> names;
  for (const auto& [name, path] : options.paths) names.insert(name);
  errands.spawn([this, names]() -> Task<> {
    co_await report_holding_until_switched(cluster, names);
    forget_kept_program(options.state);
  });
}

void Station::make_volumes() {
  splitter::SplitterOptions settings = options.splitter;
  settings.inherited = inherited;
  settings.boot_marks = splitter::marks_in_kernel(options.state);
  for (const auto& [name, primary] : primaries)
    settings.volumes.push_back({splitter::VolumeName::parse(name), primary.get()});
  volumes.emplace(*state, cluster, settings);
  bypassing_.spawn(answer_bypasses(*this));
}

Task<> Station::reopen(nbd::Connections connections) {
  while (!state) {
    try {
      state.emplace(options.state);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kExists) throw;
    }
    if (!state) co_await sleep_for(1ms);
  }
  make_volumes();
  server.emplace(options.server, volumes->exports(), std::move(connections));
  starting_.spawn(deliver(volumes->start(), Promise<>()));  // Each volume shows its own failure.
}

Task<> Station::drain() {
  door.reset();
  co_await volumes->thaw();
  co_await race(server->drain(), sleep_for(kDrainLimit));
}

Task<> Station::stop() {
  server.reset();
  starting_.cancel();
  if (volumes) co_await volumes->stop();
}

void Station::close() {
  server.reset();
  starting_.cancel();
  bypassing_.cancel();
  volumes.reset();
  state.reset();
}

}  // namespace varve::service
