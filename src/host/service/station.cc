#include "host/service/station.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/io/kept_program.h"
#include "host/nbd/connections.h"
#include "host/service/bypass_door.h"
#include "host/service/door.h"
#include "host/service/primary_claim.h"
#include "host/service/standby.h"
#include "host/splitter/note_file.h"

namespace varve::service {
namespace {

// Writes that the cluster has not saved by then were never acknowledged, and are dropped.
constexpr Duration kDrainLimit = 10s;

// For the first primary that does not open. It halves with each one, so all of them cost under twice that.
constexpr Duration kPatienceWithPrimary = 1500ms;

// Each time a process with threads outgrows its table of open files, they all wait for some tens of
// milliseconds. This much is enough for 2,048 volumes.
void make_room_for_files() {
  constexpr rlim_t kFiles = 32'768;
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const int high =
      ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(std::min(limit.rlim_cur, kFiles) - 1));
  if (high >= 0) ::close(high);
}

}  // namespace

Station::Station(StationOptions given, ClusterClient& client) : options(std::move(given)), cluster(client) {
  make_room_for_files();
  recall_volumes();
}

void Station::recall_volumes() {
  list = read_volume_list(options.state);
  is_list_unsaved = list.yield_to(command_line);
  // What the command line newly says of a disk counts, though that was added.
  const splitter::DiskTerms given = options.splitter.terms();
  for (auto& [name, volume] : list.added) {
    if (!command_line.contains(name) || std::filesystem::absolute(command_line.at(name)) != volume.path)
      continue;
    const auto parts = splitter::VolumeName::parse(name);
    const std::optional<splitter::Claim> claim = given.claim_for(parts);
    if (claim && !splitter::read_note(options.state, parts).find_claim(claim->sum)) volume.terms = given;
    volume.terms.supersedes_until = std::max(volume.terms.supersedes_until, given.supersedes_until);
  }
  name_volumes();
}

void Station::name_volumes() {
  options.paths = list.applied_to(command_line);
  options.splitter.may_idle = command_line.empty() || !list.added.empty() || !list.removed.empty();
  options.splitter.named.clear();
  std::vector<std::string> names;
  for (const auto& [name, path] : options.paths) {
    names.push_back(name);
    options.splitter.named.push_back(splitter::VolumeName::parse(name));
  }
  options.on_named(names);
  if (volumes) volumes->name_volumes(options.splitter.named);
}

splitter::DiskTerms Station::terms_of(const std::string& name) const {
  return list.added.contains(name) ? list.added.at(name).terms : options.splitter.terms();
}

splitter::ProtectedVolume Station::describe(const std::string& name) const {
  splitter::ProtectedVolume volume{splitter::VolumeName::parse(name), primaries.at(name).get()};
  if (const auto added = list.added.find(name); added != list.added.end()) {
    volume.terms = added->second.terms;
    volume.is_held = added->second.is_held;
  }
  return volume;
}

std::unique_ptr<splitter::FilePrimary> Station::begin_to_open(const std::string& name,
                                                              std::shared_ptr<UseCheck> check,
                                                              std::optional<Promise<>> leave) const {
  const splitter::DiskTerms terms = terms_of(name);
  PrimaryRequest request{name, options.paths.at(name), options.state};
  request.is_vouched_for =
      terms.claim_for(splitter::VolumeName::parse(name)) || terms.supersedes_until != Timestamp{};
  request.is_of_machine = list.added.contains(name) && !list.added.at(name).machine.uuid.empty();
  return splitter::begin_to_open_primary(
      [request, check = std::move(check)] { return claim_primary(request, *check); }, std::move(leave));
}

Task<> Station::start() {
  nbd::Server::check(options.server);
  if (has_kept_program(options.state) && co_await runs_older_release(cluster))
    run_kept_program(options.state);
  const Instant began = now();
  recall_volumes();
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
      auto primary = begin_to_open(name, use_check);
      co_await race(primary->wait_until_open(), sleep_for(patience));
      if (!primary->file()) {
        report_hung_primary(name);
        use_check = std::make_shared<UseCheck>();
        patience /= 2;
      }
      primaries.emplace(name, std::move(primary));
    } catch (const Error& error) {
      options.splitter.on_failure(name, error.what());
      if (!options.splitter.may_idle && primaries.empty() && name == options.paths.rbegin()->first) throw;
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
  settings.trouble_of_host = [this] { return server ? server->trouble() : ""; };
  settings.boot_marks = splitter::marks_in_kernel(options.state);
  for (const auto& [name, primary] : primaries) settings.volumes.push_back(describe(name));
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
