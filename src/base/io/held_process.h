// A process that is named by a handle. Its id may pass to any other process once it has ended, but the handle
// cannot.
#pragma once

#include <sys/types.h>

#include "base/io/descriptor.h"

namespace varve {

class HeldProcess {
 public:
  // Holds none, which counts as one that has ended.
  HeldProcess() = default;

  // Holds whichever process has that id now, if any. So check afterwards that it is the one that was meant.
  explicit HeldProcess(pid_t id);

  pid_t id() const { return id_; }
  bool has_ended() const;

  // False if it has gone, or is another user's.
  bool signal(int number) const;

  // Even if the file has been deleted. Throws if the process has ended, or is another user's.
  std::shared_ptr<Descriptor> open_program() const;

 private:
  pid_t id_ = 0;
  std::shared_ptr<Descriptor> handle_;
};

}  // namespace varve
