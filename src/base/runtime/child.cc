#include "base/runtime/child.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/runtime/sync.h"
#include "base/util/defer.h"
#include "base/util/error.h"

namespace varve {

Child::Child(std::vector<std::string> words, const ChildOptions& options) {
  posix_spawn_file_actions_t files;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&files);
  posix_spawnattr_init(&attributes);
  const Defer free([&] {
    posix_spawn_file_actions_destroy(&files);
    posix_spawnattr_destroy(&attributes);
  });
  if (options.input < 0) {
    posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  } else {
    posix_spawn_file_actions_adddup2(&files, options.input, STDIN_FILENO);
  }
  if (!options.output.empty()) {
    posix_spawn_file_actions_addopen(&files, STDERR_FILENO, options.output.c_str(),
                                     O_WRONLY | O_CREAT | O_TRUNC, S_IRUSR | S_IWUSR);
  }
  posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGDEF);
  Environment environment = options.environment;
  environment.insert(options.inherited.begin(), options.inherited.end());
  const std::string program = words.front();
  const int failure = posix_spawnp(&pid_, program.c_str(), &files, &attributes,
                                   ExecList(std::move(words)).get(), ExecList(environment).get());
  errno = failure;
  if (failure != 0) throw_errno("cannot run " + program);
}

Child::~Child() {
  if (code_) return;
  ::kill(-pid_, SIGKILL);
  // It may be stuck on a request that this loop has yet to serve, so another thread waits for it.
  runtime().submit(Pool::kBlocking, [pid = pid_] { ::waitpid(pid, nullptr, 0); });
}

std::optional<int> Child::poll() {
  int status = -1;
  if (!code_ && ::waitpid(pid_, &status, WNOHANG) != 0)
    code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return code_;
}

Task<int> Child::wait() {
  while (true) {
    if (const auto code = poll()) co_return *code;
    co_await sleep_for(5ms);
  }
}

}  // namespace varve
