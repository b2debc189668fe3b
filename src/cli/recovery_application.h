// Runs the commands of one group of a plan, and never starts its application over itself.
#pragma once

#include "cli/recovery_plan.h"
#include "history/standby/note.h"

namespace varve::cli {

class Application {
 public:
  // In a test it notes nothing, and knows of no earlier run.
  Application(const PlannedGroup& group, std::filesystem::path socket, std::filesystem::path logs,
              bool is_test);

  // Whether an earlier run began its `start` on the splitter that serves it now, and with which moment.
  bool was_begun_here() const { return earlier_ && earlier_->is_of_this_splitter; }
  std::optional<standby::Held> earlier_moment() const {
    return was_begun_here() ? earlier_->held : std::nullopt;
  }

  // True if an earlier run has left it running, so that it only has to become healthy. Otherwise it stops
  // what that run has left, and throws if that still uses the volumes.
  Task<bool> is_left_running(std::function<Task<bool>()> has_clients);

  Task<> start(Instant deadline);
  Task<> wait_until_healthy(Instant deadline) const;
  Task<> stop() const;

  std::optional<standby::Held> moment;  // The one that is served.

 private:
  struct Earlier {
    bool is_of_this_splitter = false;
    bool has_started = false;
    std::optional<standby::Held> held;
  };

  std::filesystem::path note_path() const;
  void note(bool has_started) const;

  // With `repeats` it is run until it passes.
  Task<std::optional<Error>> attempt(std::string_view what, std::string command, Instant deadline,
                                     bool repeats = false) const;

  const PlannedGroup& group_;
  std::filesystem::path socket_;
  std::filesystem::path logs_;
  bool is_test_;
  std::optional<Earlier> earlier_;
};

}  // namespace varve::cli
