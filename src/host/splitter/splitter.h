// The host's side of Varve: all of its protected volumes. It touches the world only through its parts, so
// the simulator runs it as it is. Destroying it is a crash.
#pragma once

#include <list>

#include "host/nbd/server.h"
#include "host/splitter/bypass.h"
#include "host/splitter/order_taker.h"

namespace varve::splitter {

constexpr uint64_t kDefaultCopyRate = 200'000'000;

struct ProtectedVolume {
  VolumeName name;
  Primary* primary = nullptr;      // It must outlive the volume.
  std::optional<DiskTerms> terms;  // In place of the splitter's.
  bool is_held = false;            // As in Protection::hold().
};

struct SplitterOptions {
  std::vector<ProtectedVolume> volumes;
  uint64_t copy_rate = kDefaultCopyRate;  // For all first copies and resyncs. Zero for no limit.
  uint64_t copy_head_start = 512 * kMiB;  // What first copies may have unshipped, however slowly it drains.
  GroupHooks hooks;
  ReadHooks read_hooks;
  Shell shell;
  std::shared_ptr<BootMarks> boot_marks = marks_in_memory();
  // Volumes that an older splitter served until this process ended it. They have every acknowledged write.
  std::set<std::string> inherited;
  Timestamp supersedes_until;     // Its disks may take the place of others that were last written by then.
  Claims claims;                  // The points that its disks hold.
  bool fills = false;             // They are to be filled from those instead.
  bool accepts_unproven = false;  // The claims may name doubtful moments: see ReadingOptions.
  uint64_t checked_first = 64 * kMiB;            // So much of a claim is checked before its disk is served.
  std::map<std::string, OlderFill> older_fills;  // By GROUP/VOLUME.
  std::function<void(const std::string& volume, std::string_view reason)> on_failure = [](auto&, auto) {};
  std::function<void(const std::string& volume)> on_start = [](auto&) {};

  // For a volume that the log does not have, and whose start takes a while.
  std::function<void(const std::string& volume, std::string_view reason)> on_delay = [](auto&, auto) {};

  // It is reported for each volume that has no trouble of its own.
  std::function<std::string()> trouble_of_host = [] { return ""; };

  std::vector<VolumeName> named;  // If set, all that it was given, whether or not their primaries opened.

  // It goes on with no volume to serve, since it may be given one.
  bool may_idle = false;

  DiskTerms terms() const { return {supersedes_until, claims, fills, accepts_unproven}; }
};

class Splitter {
 public:
  Splitter(Disk& state, ClusterClient& cluster, SplitterOptions options);
  Splitter(const Splitter&) = delete;
  Splitter& operator=(const Splitter&) = delete;
  ~Splitter() { cancel_volumes(); }

  // Volumes start one by one. Returns once each has started or failed, or a few seconds have passed and one
  // has started. Those count from `began`. Throws if none can be served.
  Task<> start(Instant began = now());

  // The next four are for a splitter that has started, and one at a time. Their names are GROUP/VOLUME.

  // All that it is given, whether or not their primaries open. From then on it may idle.
  void name_volumes(std::vector<VolumeName> named);

  // Begins to start them.
  Task<> add(std::vector<ProtectedVolume> added);

  // Throws if a stop would cut something short.
  void require_removable(const std::string& name);

  // Stops it for good. No client may be able to reach it.
  Task<> remove(std::string name);

  Volume* find(const std::string& name);

  // For one that it has.
  bool is_starting(const std::string& name) { return entry_of(name)->is_starting(); }
  std::optional<Error> failure_of(const std::string& name) { return entry_of(name)->failure; }

  // By GROUP/VOLUME. A client of one that is still starting waits.
  nbd::Exports exports();

  // The volumes that clients can use now, each with its group, or zero once its protection has ended.
  using Served = std::map<std::string, GroupId>;
  Served served() const;

  // Throws if one of them fails to start.
  Task<> wait_until_served(std::set<std::string> names);

  // Whether a stop would cut a freeze, a resize or a rollback short.
  bool is_busy() const;

  // A bypass has yet to end, and would not outlast this splitter.
  bool is_bypassed() const;

  // Each throws unless the volumes that are protected could start again after a stop.
  Task<> require_state_directory();
  Task<> require_cluster();

  // Throws once no volume is left to serve.
  Task<> watch_for_failures();

  Task<BypassOutcomes> bypass(std::string user);

  // Thaws whatever is frozen.
  Task<> thaw();

  // Call it once no client can reach the exports.
  Task<> stop();

  // The same, before its clients are handed over to another splitter, which takes the volumes that are
  // `kept`.
  Task<> stop_for_successor(const std::set<std::string>& kept);

 private:
  struct Entry {
    Entry(Host& host, const ProtectedVolume& given) : volume(host, given.name, *given.primary) {}
    bool is_starting() const { return !has_started && !failure; }

    Volume volume;
    bool has_started = false;
    std::optional<Error> failure;
    Scope running;
  };

  std::list<Entry>::iterator entry_of(const std::string& name);
  std::vector<Volume*> all_volumes();
  Entry& enter(const ProtectedVolume& given);
  bool add_freezer(const std::string& group);
  void count_volumes(size_t count);
  Task<> run(Entry& entry);
  void give_up(Entry& entry, Error reason);
  bool has_given_up() const;
  void cancel_volumes();

  SplitterOptions options_;
  Host host_;
  std::list<Entry> entries_;
  std::map<std::string, Freezer> freezers_;
  size_t bypasses_ = 0;  // That are being carried out.
  std::optional<Error> last_failure_;
  Signal changed_;
  Scope running_;
};

}  // namespace varve::splitter
