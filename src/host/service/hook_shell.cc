#include "host/service/hook_shell.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "base/io/descriptor.h"
#include "base/runtime/background.h"
#include "base/util/defer.h"
#include "host/service/process_family.h"

namespace varve::service {
namespace {

// An outer shell carries the command's name, by which any splitter finds it. After a freeze that has failed
// it sends the exit code and stays, so that what the freeze has left running is still its family.
constexpr const char* kThaw = R"(/bin/sh -c "$1" </dev/null; exit)";
constexpr const char* kFreeze = R"(/bin/sh -c "$1" </dev/null && exit
code=$?; trap '' PIPE; echo $code >&0; while :; do kill -STOP $$; done)";

// A thaw's shell ends by itself once its command has been killed.
constexpr Duration kTimeToEnd = 2s;

constexpr Duration kLeastTimeToThaw = 2s;  // For one whose time was up before it began.

std::string name_of(const splitter::ShellCommand& command, bool is_thaw) {
  return fmt::format("varve-{}-{}", is_thaw ? "thaw" : "freeze", command.name);
}

// Throws if the family still lives once `give_up` is set.
Task<> end_family(HeldProcess leader, bool is_thaw, Promise<> give_up = {}) {
  for (Duration pause = 5ms; !co_await in_background([=] { return kill_family(leader, is_thaw); });
       pause = std::min<Duration>(2 * pause, 500ms)) {
    if (give_up.settled()) throw Error(ErrorCode::kFailed, "an earlier command has not ended");
    co_await sleep_for(pause);
  }
}

Task<> end_earlier_commands(const splitter::ShellCommand& command) {
  for (const bool is_thaw : {false, true}) {
    const auto find = [name = name_of(command, is_thaw)] { return find_families(name); };
    for (const HeldProcess& leader : co_await in_background(find))
      co_await end_family(leader, is_thaw, command.kill);
  }
}

// A thaw that was not killed could end this freeze at any time.
Task<> require_no_thaw(std::string title) {
  for (const HeldProcess& leader : co_await in_background([title] { return find_families(title); })) {
    co_await end_family(leader, true);
    for (const Instant deadline = now() + kTimeToEnd; !leader.has_ended(); co_await sleep_for(5ms)) {
      if (now() < deadline) continue;
      throw Error(
          ErrorCode::kFailed,
          "an earlier thaw still waits for a step in another session. Wait for that, or end it: it is "
          "under process {}",
          leader.id());
    }
  }
}

// A thaw gets back the time that the search for earlier commands has taken from it.
Task<> pass_on_kill(Promise<> kill, Duration searched, Promise<> passed) {
  const Duration owed = kill.settled() ? std::max(searched, kLeastTimeToThaw) : searched;
  co_await kill.get();
  co_await sleep_for(owed);
  passed.set();
}

void reap_when_ended(pid_t leader) {
  std::thread([leader] { ::waitpid(leader, nullptr, 0); }).detach();
}

// For a splitter that is stopping. A family that takes longer to end is left for the next one to find.
void abandon(pid_t leader, bool is_thaw) {
  for (int tries = 0; tries < 100; ++tries) {
    try {
      if (kill_family(HeldProcess(leader), is_thaw)) return reap_when_ended(leader);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): files may be free at the next try.
    }
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace

Task<> run_in_shell(std::filesystem::path state, splitter::ShellCommand command) {
  // Unlike the name, this outlasts the thaw that is owed.
  const std::string title = fmt::format("thaw of {} in {}", command.group, state.string());
  Scope timer;
  if (command.is_thaw) {
    const Instant began = now();
    co_await end_earlier_commands(command);
    const Promise<> later;
    timer.spawn(pass_on_kill(std::exchange(command.kill, later), now() - began, later));
  } else {
    co_await race(end_earlier_commands(command), command.kill.get());
    co_await race(require_no_thaw(title), command.kill.get());
    if (command.kill.settled()) throw Error(ErrorCode::kFailed, "its time was up before it could start");
  }
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) throw_errno("cannot make a pipe");
  const auto heard = Descriptor::adopt(ends[0], "a pipe");
  const auto told = Descriptor::adopt(ends[1], "a pipe");
  const bool is_thaw = command.is_thaw;
  std::vector<std::string> words{"/bin/sh", "-c", is_thaw ? kThaw : kFreeze, name_of(command, is_thaw),
                                 command.text};
  if (is_thaw) words.push_back(title);
  const pid_t leader = start_family(std::move(words), environment_for_others(), told->number());
  int status = 0;
  bool is_reaped = false;
  const auto has_ended = [&] { return is_reaped = is_reaped || ::waitpid(leader, &status, WNOHANG) != 0; };
  const Defer if_cancelled([&] {
    if (!is_reaped) runtime().submit(Pool::kBlocking, [=] { abandon(leader, is_thaw); });
  });

  std::array<char, 8> sent{};
  while (!has_ended() && !command.kill.settled() &&
         ::read(heard->number(), sent.data(), sent.size() - 1) <= 0)
    co_await sleep_for(5ms);
  if (!is_reaped) co_await end_family(HeldProcess(leader), is_thaw);
  if (is_thaw && !has_ended()) {
    is_reaped = true;
    reap_when_ended(leader);
    throw Error(ErrorCode::kFailed, "it did not end in time");
  }
  while (!has_ended()) co_await sleep_for(5ms);
  const long code = sent[0] != 0        ? std::strtol(sent.data(), nullptr, 10)
                    : WIFEXITED(status) ? WEXITSTATUS(status)
                                        : 128 + WTERMSIG(status);
  if (code != 0) throw Error(ErrorCode::kFailed, "it exited with {}", code);
}

}  // namespace varve::service
