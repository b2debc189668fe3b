#include "base/runtime/child.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>

#include "base/runtime/background.h"
#include "base/runtime/sync.h"
#include "base/util/defer.h"
#include "base/util/error.h"

namespace varve {
namespace {

constexpr const char* kSparing = " session";

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_with(const std::map<std::string, std::string>& added) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string text = *entry;
    if (!added.contains(text.substr(0, text.find('=')))) entries.push_back(text);
  }
  for (const auto& [name, value] : added) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

struct ProcessFacts {
  pid_t parent = 0;
  pid_t group = 0;
  pid_t session = 0;
  bool is_alive = false;  // A signal would reach zombies too, which nobody may ever reap.
  bool is_killed = false;
  uint64_t started = 0;  // In ticks since the boot.
};

// The columns are numbered as in proc(5).
ProcessFacts facts_of(const std::filesystem::path& process) {
  std::string line;
  std::getline(std::ifstream(process / "stat"), line, '\0');
  std::istringstream columns(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> from_third(std::istream_iterator<std::string>(columns), {});
  if (from_third.size() < 29) return {};
  const auto number = [&](size_t column) {
    return std::strtoull(from_third[column - 3].c_str(), nullptr, 10);
  };
  return {.parent = static_cast<pid_t>(number(4)),
          .group = static_cast<pid_t>(number(5)),
          .session = static_cast<pid_t>(number(6)),
          .is_alive = from_third[0] != "Z",
          .is_killed = ((number(31) >> (SIGKILL - 1)) & 1) != 0,
          .started = number(22)};
}

std::string name_of(pid_t process) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return fmt::format("{} {} {}", process, facts_of(fmt::format("/proc/{}", process)).started, boot);
}

// A process and all that it has started: the children of its members, and the groups and sessions that they
// have founded, which bear their founders' numbers.
class Family {
 public:
  Family(pid_t founder, bool spares_sessions) : numbers_{founder} {
    if (spares_sessions) only_session_ = founder;
  }

  // All are stopped first, since the child of one that is killed can no longer be traced to it.
  void kill() {
    std::set<pid_t> stopped;
    for (bool has_grown = true; std::exchange(has_grown, false);) {
      for (const auto& [pid, facts] : find_members())
        has_grown |= stopped.insert(pid).second && ::kill(pid, SIGSTOP) == 0;
    }
    for (const pid_t pid : stopped) ::kill(pid, SIGKILL);
  }

  bool is_alive(bool only_killed) {
    return std::ranges::any_of(find_members(), [&](const auto& member) {
      return member.second.is_alive && (member.second.is_killed || !only_killed);
    });
  }

 private:
  // It forgets the numbers that nobody bears any more, which a stranger may get.
  std::map<pid_t, ProcessFacts> find_members() {
    std::map<pid_t, ProcessFacts> all;
    std::error_code gone;
    for (std::filesystem::directory_iterator process("/proc", gone), end; process != end;
         process.increment(gone)) {
      const auto pid = static_cast<pid_t>(std::strtol(process->path().filename().c_str(), nullptr, 10));
      if (pid > 1) all[pid] = facts_of(process->path());
    }
    std::map<pid_t, ProcessFacts> members;
    std::set<pid_t> borne;
    for (bool has_grown = true; std::exchange(has_grown, false);) {
      for (const auto& [pid, facts] : all) {
        if (only_session_ && facts.session != only_session_) continue;
        for (const pid_t number : {pid, facts.parent, facts.group, facts.session}) {
          if (!numbers_.contains(number)) continue;
          members.emplace(pid, facts);
          borne.insert(number);
          has_grown |= numbers_.insert(pid).second;
        }
      }
    }
    numbers_ = std::move(borne);
    return members;
  }

  std::set<pid_t> numbers_;
  std::optional<pid_t> only_session_;
};

// Unless it `kills`, it waits only for those that someone else has killed.
Task<> end_family(Family members, bool kills) {
  const auto family = std::make_shared<Family>(std::move(members));
  if (kills) co_await in_background([family] { family->kill(); });
  for (Duration pause = 5ms; co_await in_background([=] { return family->is_alive(!kills); });
       pause = std::min<Duration>(2 * pause, 500ms)) {
    co_await sleep_for(pause);
  }
}

}  // namespace

Child::Child(std::vector<std::string> words, const ChildOptions& options)
    : has_session_(options.has_session), spares_sessions_(options.spares_sessions) {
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
  posix_spawnattr_setflags(&attributes, has_session_ ? POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF
                                                     : POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGDEF);
  std::vector<std::string> environment = environment_with(options.environment);
  errno = posix_spawnp(&pid_, words.front().c_str(), &files, &attributes, pointers_to(words).data(),
                       pointers_to(environment).data());
  if (errno != 0) throw_errno("cannot run " + words.front());
}

Child::~Child() {
  if (code_) return;
  if (!has_session_) ::kill(-pid_, SIGKILL);
  // It may be stuck on a request that this loop has yet to serve, so another thread waits for it.
  runtime().submit(Pool::kBlocking, [pid = pid_, has_session = has_session_, spares = spares_sessions_] {
    if (has_session) Family(pid, spares).kill();
    ::waitpid(pid, nullptr, 0);
  });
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

Task<> Child::kill() {
  if (code_) co_return;
  co_await end_family({pid_, spares_sessions_}, true);
  co_await wait();
}

std::string Child::name() const { return name_of(pid_) + (spares_sessions_ ? kSparing : ""); }

// If it is gone, its number may be another's by now. Waiting for those that someone has killed harms nobody.
Task<> Child::kill_named(std::string name) {
  pid_t pid = 0;
  if (!(std::istringstream(name) >> pid) || pid <= 1) co_return;
  const bool spares_sessions = name.ends_with(kSparing);
  if (spares_sessions) name.erase(name.rfind(kSparing));
  const bool is_running = facts_of(fmt::format("/proc/{}", pid)).is_alive && name_of(pid) == name;
  co_await end_family({pid, spares_sessions}, is_running);
}

}  // namespace varve
