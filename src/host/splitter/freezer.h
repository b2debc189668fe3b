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

  // If it is set, the command begins only once this has returned. It gets a name for the command's processes.
  std::function<Task<>(std::string name)> before_start;

  // Such a name, of an earlier splitter's command. What is left of that one is ended first.
  std::string leftover;

  bool may_start_daemons = false;  // As a thaw does that starts the application. Those are never killed.
};

// Throws unless the command succeeds. Cancelling it kills the command.
using Shell = std::function<Task<>(ShellCommand command)>;

class Freezer {
 public:
  // `is_stalled` tells whether requests to the host's volumes may be waiting.
  Freezer(Disk& state, std::string group, Hooks hooks, Shell shell, std::function<bool()> is_stalled);

  // Begins to thaw if an earlier process may have left the host frozen.
  Task<> start();

  // Thaws if the host is frozen. It waits for one try, and for no longer than the hooks' timeout.
  Task<> release();

  // Each of the host's volumes passes on the same order, and the commands run once for each token.
  Task<> freeze(uint64_t token);
  Task<> thaw(uint64_t token);

  // Not between two tries at a thaw.
  bool is_busy() const { return stage_ != Stage::kIdle; }

 private:
  enum class Stage : uint8_t { kIdle, kFreezing, kFrozen, kThawing };

  Task<> freeze_and_thaw();
  Task<> keep_thawing();
  Task<> run(const std::string& command);
  Task<> wait_until_idle(Duration limit);
  void enter(Stage stage);
  void fail(std::string reason);

  Disk& state_;
  std::string group_;
  std::string marker_;    // The file that exists while a thaw is owed. It names the last command,
  std::string leftover_;  // as here if that was an earlier splitter's, and may not have ended.
  Hooks hooks_;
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
