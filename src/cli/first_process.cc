#include "cli/first_process.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/io/in_use.h"

namespace varve::cli {
namespace {

// A killed splitter's has a write to finish.
void wait_for_finishers() {
  std::error_code gone;
  for (std::filesystem::directory_iterator entry("/proc", gone), end; entry != end; entry.increment(gone)) {
    const auto id = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    std::string name;
    if (id > 0 && std::ifstream(entry->path() / "comm") >> name && name == kFinisherName)
      ::waitpid(id, nullptr, 0);
  }
}

[[noreturn]] void be_init(pid_t worker, const sigset_t& heard) {
  while (true) {
    siginfo_t signal{};
    if (::sigwaitinfo(&heard, &signal) < 0) continue;
    // A terminal sends its signals to both.
    if (signal.si_signo != SIGCHLD && signal.si_code != SI_KERNEL) ::kill(worker, signal.si_signo);
    int status = 0;
    for (pid_t ended = 0; (ended = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended != worker) continue;
      wait_for_finishers();
      ::_exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
    }
  }
}

}  // namespace

void leave_init_as_first_process() {
  if (::getpid() != 1) return;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  if (const pid_t worker = ::fork(); worker > 0) be_init(worker, all);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace varve::cli
