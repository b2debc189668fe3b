#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime/task.h"

namespace varve {

struct ChildOptions {
  std::map<std::string, std::string> environment;  // Added to ours.
  std::string output;  // A file for all that it prints, or else our standard error.
  int input = -1;      // A descriptor to read from, or else it has no input.

  // Then it has no terminal, and destroying it kills as much as kill() does.
  bool has_session = false;

  // With that: what has left the session is never killed, even while its parent still waits for it.
  bool spares_sessions = false;
};

// Another program, in a process group of its own. Destroying this kills the group, unless
// the program has been seen to end.
class Child {
 public:
  // The first word is looked up on PATH. Throws if it cannot be run.
  explicit Child(std::vector<std::string> words, const ChildOptions& options = {});
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  // Its exit code once it has ended, or as in a shell 128 plus the signal that ended it.
  std::optional<int> poll();
  Task<int> wait();

  // Kills it and all that it has started but daemons, and returns once those have ended. A process that waits
  // inside the kernel ends only after its call has, and that call may still take effect.
  Task<> kill();

  // Tells it from every other process, of any boot. Call it before it has been seen to end.
  std::string name() const;

  // As kill(), for a child of any process. If it has ended by itself, what it has started is left alone.
  static Task<> kill_named(std::string name);

 private:
  bool has_session_;
  bool spares_sessions_;
  pid_t pid_ = 0;
  std::optional<int> code_;
};

}  // namespace varve
