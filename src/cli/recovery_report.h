// What a run of `varve recover` leaves behind. See docs/plans.md.
#pragma once

#include "cli/command.h"
#include "history/standby/note.h"

namespace varve::cli {

struct GroupOutcome {
  std::string group;
  std::string result = "not started";
  std::optional<standby::Held> held;
  std::optional<Duration> started;  // These count from the command's start.
  std::optional<Duration> healthy;
  std::optional<Duration> checked;
};

struct RecoveryReport {
  std::filesystem::path folder;
  bool is_test = false;
  std::vector<GroupOutcome> groups;
  std::optional<Duration> serving;
  std::optional<Error> failure;
  Instant began = now();
  Timestamp began_at = runtime().wall_time();

  Duration elapsed() const { return now() - began; }

  // It keeps the first failure, unless a later one says that a disk is wrong.
  Task<> note_failure(Task<> work);

  // Prints it too.
  void write(Invocation& invocation) const;
};

}  // namespace varve::cli
