#include "base/io/held_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/util/error.h"

namespace varve {

HeldProcess::HeldProcess(pid_t id) : id_(id) {
  const auto number = static_cast<int>(::syscall(SYS_pidfd_open, id, 0));
  if (number >= 0) {
    handle_ = Descriptor::adopt(number, "a process");
  } else if (errno != ESRCH && errno != EINVAL && errno != ENOENT) {
    throw_errno(fmt::format("cannot watch process {}", id));
  }
}

bool HeldProcess::has_ended() const {
  if (!handle_) return true;
  pollfd end{.fd = handle_->number(), .events = POLLIN};
  return ::poll(&end, 1, 0) > 0;
}

bool HeldProcess::signal(int number) const {
  return handle_ && ::syscall(SYS_pidfd_send_signal, handle_->number(), number, nullptr, 0) == 0;
}

// If it still lives afterwards, then the id was its own all along.
std::shared_ptr<Descriptor> HeldProcess::open_program() const {
  const std::string folder = fmt::format("/proc/{}", id_);
  auto program = std::make_shared<Descriptor>(folder + "/exe", O_RDONLY);
  struct stat facts{};
  if (::stat(folder.c_str(), &facts) != 0 || has_ended())
    throw Error(ErrorCode::kNotFound, "process {} has ended", id_);
  if (facts.st_uid != ::geteuid()) throw Error(ErrorCode::kDenied, "process {} is another user's", id_);
  return program;
}

}  // namespace varve
