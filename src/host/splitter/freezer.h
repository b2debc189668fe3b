// Runs a host's freeze and thaw commands for one group. Thaw follows every freeze: when it is ordered, when
// the freeze fails, when time is up, at a stop, and at the start after a crash. It runs only once nothing is
// left of the freeze command, and again until it succeeds.
#pragma once

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "config/config.h"

namespace varve::splitter {

struct ShellCommand {
  std::string text;
  Promise<> kill;  // Setting it kills the command, whose run then ends once all of its processes have.

  // Shared by one group's commands on this host, also by those of a splitter that crashed with a thaw owed.
  // Any of them that still runs is ended first.
  std::string name;

  // What a thaw starts in another session, such as the application, is never killed, and nor is what waits
  // for that. No freeze of the group runs until such a thaw has ended. A freeze that does not succeed leaves
  // nothing running.
  bool is_thaw = false;
  std::string group;
};

// Throws unless the command succeeds. Cancelling it kills the command.
using Shell = std::function<Task<>(ShellCommand command)>;

using GroupHooks = std::map<std::string, Hooks>;

// What the host's config has now.
using ReadHooks = std::function<Task<GroupHooks>()>;

class Freezer {
 public:
  // `hooks` count until `read_hooks`, if that is set, gives others for a freeze. `is_stalled` tells whether
  // requests to the host's volumes may be waiting.
  Freezer(Disk& state, std::string group, const GroupHooks& hooks, ReadHooks read_hooks, Shell shell,
          std::function<bool()> is_stalled);

  // Begins to thaw if an earlier process may have left the host frozen.
  Task<> start();

  // Thaws if the host is frozen. It waits for one try, and for no longer than the hooks' timeout.
  Task<> release();

  // Each of the host's volumes passes on the same order, and the commands run once for each token.
  // False if the host has no hooks for the group.
  Task<bool> freeze(uint64_t token);
  Task<> thaw(uint64_t token);

  // Not between two tries at a thaw.
  bool is_busy() const { return stage_ != Stage::kIdle; }

 private:
  enum class Stage : uint8_t { kIdle, kFreezing, kFrozen, kThawing };

  void take_hooks(const GroupHooks& all);
  Task<> freeze_and_thaw();
  Task<> keep_thawing();
  Task<> run(const std::string& command);
  Task<> wait_until_idle(Duration limit);
  void enter(Stage stage);
  void fail(std::string reason);

  Disk& state_;
  std::string group_;
  std::string marker_;  // The file that exists while a thaw is owed,
  std::string name_;    // and what it holds: the name that the commands run under.
  Hooks hooks_;         // They outlast their removal from the config, for a thaw that is owed.
  bool has_hooks_ = false;
  ReadHooks read_hooks_;
  Shell shell_;
  std::function<bool()> is_stalled_;
  Stage stage_ = Stage::kIdle;
  std::optional<uint64_t> token_;       // Of the last freeze,
  std::optional<std::string> failure_;  // the first thing that went wrong with it,
  bool is_thaw_wanted_ = false;         // and whether it is to end.
  Signal changed_;
  Scope work_;
};

}  // namespace varve::splitter
