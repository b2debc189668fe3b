// All that a running `varve protect` holds: its primaries, its state directory, its volumes and their server.
#pragma once

#include "base/io/local_disk.h"
#include "host/service/volume_list.h"
#include "host/splitter/file_primary.h"
#include "host/splitter/splitter.h"

namespace varve::service {

struct StationOptions {
  std::filesystem::path state;
  nbd::ServerOptions server;
  PrimaryPaths paths;
  splitter::SplitterOptions splitter;             // Without its volumes.
  std::function<void()> on_standing_by = [] {};   // It will replace the running splitter at the upgrade.
  std::function<void()> on_ending_other = [] {};  // It is about to end that one.
  std::function<void(const std::vector<std::string>&)> on_named = [](auto&) {};  // All of `paths`, anew.
};

struct Station {
  Station(StationOptions given, ClusterClient& client);

  // Reads `list` again. It stays as it is while the splitter that runs has a successor at its door.
  void recall_volumes();

  // Makes the options follow `list`.
  void name_volumes();

  splitter::DiskTerms terms_of(const std::string& name) const;
  splitter::ProtectedVolume describe(const std::string& name) const;  // One of `primaries`.

  // As splitter::begin_to_open_primary(). Nobody else may use `check` until it is open.
  std::unique_ptr<splitter::FilePrimary> begin_to_open(const std::string& name,
                                                       std::shared_ptr<UseCheck> check,
                                                       std::optional<Promise<>> leave = {}) const;

  // An ordinary start. Returns once it serves.
  Task<> start();

  // Takes the state directory as soon as the last splitter has let go, and begins to start the volumes. The
  // server is left paused.
  Task<> reopen(nbd::Connections connections);

  // Its volume starts when that primary has opened, and counts as failed until then.
  void report_hung_primary(const std::string& name) const;

  // Until the cluster runs this release, lets an upgrade know that no old splitter serves these volumes.
  void report_to_upgrade();

  // Answers what is in progress, and takes no more requests.
  Task<> drain();

  Task<> stop();

  // Leaves only the primaries. Without stop() before it, the next start sees a crash.
  void close();

  StationOptions options;
  ClusterClient& cluster;
  const PrimaryPaths command_line = options.paths;
  VolumeList list;
  bool is_list_unsaved = false;  // The command line has overtaken some of it.
  Semaphore changing{1};         // Held while `list` changes, and by a successor.
  std::map<std::string, std::unique_ptr<splitter::FilePrimary>> primaries;  // Without those refused at once.
  std::shared_ptr<Descriptor> door;                                         // Where successors call.
  std::optional<LocalDisk> state;
  std::optional<splitter::Splitter> volumes;
  std::optional<nbd::Server> server;
  std::set<std::string> inherited;  // As in SplitterOptions.
  Scope errands;

 private:
  Task<> open_primaries();
  void make_volumes();

  Scope starting_;
  Scope bypassing_;
};

}  // namespace varve::service
