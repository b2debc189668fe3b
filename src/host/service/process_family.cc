#include "host/service/process_family.h"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <sstream>

#include "base/util/error.h"

namespace varve::service {
namespace {

struct Process {
  pid_t id = 0;
  pid_t parent = 0;
  pid_t session = 0;
  std::filesystem::path folder;
};

// Nothing for a zombie, which nobody may ever reap.
std::optional<Process> look_up(pid_t id) {
  Process process{.id = id, .folder = fmt::format("/proc/{}", id)};
  std::string line;
  std::getline(std::ifstream(process.folder / "stat"), line, '\0');
  char state = 0;
  pid_t group = 0;
  std::istringstream columns(line.substr(line.rfind(')') + 1));
  if (columns >> state >> process.parent >> group >> process.session && state != 'Z') return process;
  return std::nullopt;
}

std::vector<Process> living_processes() {
  std::vector<Process> living;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry("/proc", gone), end; entry != end; entry.increment(gone)) {
    const auto id = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (id <= 1) continue;
    if (std::optional<Process> process = look_up(id)) living.push_back(*std::move(process));
  }
  return living;
}

// None if its id has passed to a process outside `family` since it was listed.
HeldProcess hold_member(pid_t id, const std::vector<pid_t>& family) {
  const HeldProcess held(id);
  const std::optional<Process> process = look_up(id);
  return process && std::ranges::count(family, process->parent) > 0 ? held : HeldProcess();
}

// The members that are outside the session, and their ancestors.
std::set<pid_t> find_spared(const std::map<pid_t, Process>& members, pid_t session) {
  std::set<pid_t> spared;
  for (const auto& [id, member] : members) {
    if (member.session == session) continue;
    for (pid_t next = id; members.contains(next) && spared.insert(next).second;)
      next = members.at(next).parent;
  }
  return spared;
}

// It shares the memory of a process with other threads, so it makes only system calls. Signals are blocked.
[[noreturn]] void become_leader(char* const* words, char* const* variables, int input) {
  constexpr std::array<uint64_t, 4> kDefaultAction{};
  constexpr uint64_t kNoSignals = 0;
  for (int signal = 1; signal < NSIG; ++signal)
    ::syscall(SYS_rt_sigaction, signal, kDefaultAction.data(), nullptr, sizeof kNoSignals);
  if (::setsid() >= 0 && ::prctl(PR_SET_CHILD_SUBREAPER, 1) == 0 && ::dup2(input, STDIN_FILENO) >= 0 &&
      ::dup2(STDERR_FILENO, STDOUT_FILENO) >= 0) {
    ::closefrom(STDERR_FILENO + 1);
    ::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &kNoSignals, nullptr, sizeof kNoSignals);
    ::execve(words[0], words, variables);
  }
  ::_exit(127);
}

}  // namespace

// posix_spawn() cannot make a subreaper, and fork() would copy the tables of all our buffers.
pid_t start_family(std::vector<std::string> words, const Environment& environment, int input) {
  const ExecList arguments(std::move(words));
  const ExecList variables(environment);
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t leader = ::vfork();  // NOLINT(bugprone-unsafe-functions)
  if (leader == 0) become_leader(arguments.get(), variables.get(), input);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (leader < 0) throw_errno(std::string("cannot run ") + *arguments.get());
  return leader;
}

std::vector<HeldProcess> find_families(const std::string& word) {
  std::vector<HeldProcess> leaders;
  for (const Process& process : living_processes()) {
    if (process.id != process.session) continue;
    const HeldProcess leader(process.id);
    // To read another program's arguments waits while it is stuck on a disk, so only shells' are read.
    std::string program;
    struct stat facts{};
    if (!(std::ifstream(process.folder / "comm") >> program) || program != "sh" ||
        ::stat(process.folder.c_str(), &facts) != 0 || facts.st_uid != ::geteuid()) {
      continue;
    }
    std::ifstream arguments(process.folder / "cmdline");
    for (std::string argument; std::getline(arguments, argument, '\0');) {
      if (argument == word) leaders.push_back(leader);
    }
  }
  return leaders;
}

bool kill_family(const HeldProcess& leader, bool spares_other_sessions) {
  leader.signal(SIGSTOP);
  std::multimap<pid_t, Process> children;
  for (Process& process : living_processes()) children.emplace(process.parent, std::move(process));
  if (leader.has_ended()) return true;  // Any children under its id are another's.
  // Parents go first, so that none goes on to its next step.
  std::vector<pid_t> family{leader.id()};
  std::map<pid_t, Process> members;
  for (size_t next = 0; next < family.size(); ++next) {
    for (auto [child, end] = children.equal_range(family[next]); child != end; ++child) {
      family.push_back(child->second.id);
      members[child->second.id] = child->second;
    }
  }
  const std::set<pid_t> spared =
      spares_other_sessions ? find_spared(members, leader.id()) : std::set<pid_t>();
  bool any_lives = false;
  bool any_waits = false;
  for (const pid_t id : std::span(family).subspan(1)) {
    const bool is_in_session = members.at(id).session == leader.id();
    if (spared.contains(id)) {
      any_waits |= is_in_session;
    } else {
      // Another user's command is waited for. Its daemon is not, since only the thaw may be able to end it.
      any_lives |= hold_member(id, family).signal(SIGKILL) || is_in_session;
    }
  }
  if (any_lives && !any_waits) return false;  // A shell that is spared may begin new steps for ever.
  leader.signal(spares_other_sessions ? SIGCONT : SIGKILL);
  return true;
}

}  // namespace varve::service
