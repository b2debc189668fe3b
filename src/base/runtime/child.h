#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/runtime/environment.h"
#include "base/runtime/task.h"

namespace varve {

struct ChildOptions {
  Environment environment;  // Added to `inherited`.
  std::string output;       // A file for all that it prints, or else our standard error.
  int input = -1;           // A descriptor to read from, or else it has no input.
  Environment inherited = environment_for_others();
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

  pid_t id() const { return pid_; }

  // Its exit code once it has ended, or as in a shell 128 plus the signal that ended it.
  std::optional<int> poll();
  Task<int> wait();

  // It may then outlive this process.
  void leave_running() { code_ = code_.value_or(0); }

 private:
  pid_t pid_ = 0;
  std::optional<int> code_;
};

}  // namespace varve
