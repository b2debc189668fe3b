// Results go to standard output; progress and questions go to standard error.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "base/util/time.h"

namespace varve::cli {

using Json = nlohmann::json;

// Aligns the columns. The first row is the heading.
using Table = std::vector<std::vector<std::string>>;
std::string format_table(const Table& rows);
void sort_rows(Table& rows);

// One line that shows bytes done, speed and time left: redrawn on a terminal, and now and then elsewhere.
class Progress {
 public:
  explicit Progress(std::string what);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  // Cheap, so call it as often as you like.
  void update(uint64_t done, uint64_t total);

 private:
  std::string what_;
  Instant began_;
  Instant last_shown_;
  bool on_terminal_;
};

// Whether a person is at the terminal.
bool can_ask();

// Says what will be lost, and returns if `yes` is set or the user agrees. Without a terminal it throws
// kUsage.
// `--yes` lets a script run. It is off, so that a slip destroys nothing, and has no journal entry.
void confirm(const std::string& consequence, bool yes);

// The same, but the command's other tasks run while it waits for the answer.
Task<> confirm_while_running(std::string consequence, bool yes);

}  // namespace varve::cli
