#include "splitter/shell.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/defer.h"
#include "base/error.h"
#include "base/sync.h"

namespace varve::splitter {
namespace {

pid_t spawn_shell(std::string command) {
  posix_spawn_file_actions_t files;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&files);
  posix_spawnattr_init(&attributes);
  const Defer free([&] {
    posix_spawn_file_actions_destroy(&files);
    posix_spawnattr_destroy(&attributes);
  });
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGDEF);
  std::string name = "sh";
  std::string flag = "-c";
  const std::array<char*, 4> arguments{name.data(), flag.data(), command.data(), nullptr};
  pid_t child = 0;
  errno = posix_spawn(&child, "/bin/sh", &files, &attributes, arguments.data(), environ);
  if (errno != 0) throw_errno("cannot run /bin/sh");
  return child;
}

}  // namespace

Task<> run_in_shell(std::string command) {
  const pid_t child = spawn_shell(std::move(command));
  bool ended = false;
  const Defer kill([&] {
    if (ended) return;
    ::kill(-child, SIGKILL);
    // A freeze may be stuck on a write that this loop has yet to serve, so another thread waits for it.
    runtime().submit(Pool::kBlocking, [child] { ::waitpid(child, nullptr, 0); });
  });
  int status = -1;
  while (::waitpid(child, &status, WNOHANG) == 0) co_await sleep_for(5ms);
  ended = true;
  if (!WIFEXITED(status)) throw Error(ErrorCode::kFailed, "it was killed");
  if (WEXITSTATUS(status) != 0) throw Error(ErrorCode::kFailed, "it exited with {}", WEXITSTATUS(status));
}

}  // namespace varve::splitter
