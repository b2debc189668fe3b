// No supervisor knows of a successor until it has taken over. While this object lives, a shell waits beside
// the process, and runs its command line again if it dies.
#pragma once

#include <sys/types.h>

#include "base/io/descriptor.h"

namespace varve::service {

class Respawner {
 public:
  Respawner();
  Respawner(const Respawner&) = delete;
  Respawner& operator=(const Respawner&) = delete;
  ~Respawner();

 private:
  std::shared_ptr<Descriptor> pipe_;  // The shell reads it, and so hears when it closes.
  pid_t shell_ = 0;
};

}  // namespace varve::service
