#include "node/etcd/connections.h"

#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/io/descriptor.h"
#include "base/util/error.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

bool has_option(const Descriptor& socket, int option, int wanted) {
  int value = 0;
  socklen_t size = sizeof value;
  return ::getsockopt(socket.number(), SOL_SOCKET, option, &value, &size) == 0 && value == wanted;
}

}  // namespace

// The leave covers the descendants of the process that it names. It fails only without Yama, where none is
// needed.
void let_children_close_connections() { ::prctl(PR_SET_PTRACER, ::getpid()); }

void close_connections(pid_t member) {
  const auto handle = static_cast<int>(::syscall(SYS_pidfd_open, member, 0));
  if (handle < 0) throw_errno("cannot reach etcd's process");
  const std::shared_ptr<Descriptor> process = Descriptor::adopt(handle, {});
  if (::getppid() != member) return;  // It has ended, and the id may be another's.
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", member), error), end; !error && entry != end;
       entry.increment(error)) {
    const auto copy =
        static_cast<int>(::syscall(SYS_pidfd_getfd, handle, std::stoi(entry->path().filename()), 0));
    if (copy < 0 && errno == EBADF) continue;
    if (copy < 0) throw_errno("cannot reach etcd's connections");
    const std::shared_ptr<Descriptor> file = Descriptor::adopt(copy, {});
    if (has_option(*file, SO_PROTOCOL, IPPROTO_TCP) && has_option(*file, SO_ACCEPTCONN, 0))
      ::shutdown(copy, SHUT_RDWR);
  }
  if (error) throw Error(ErrorCode::kFailed, "cannot list etcd's connections: {}", error.message());
}

}  // namespace varve
