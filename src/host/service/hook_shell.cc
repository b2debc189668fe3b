#include "host/service/hook_shell.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "base/io/descriptor.h"
#include "base/runtime/child.h"

namespace varve::service {
namespace {

// It waits for a line. If the splitter dies before it has sent one, the command never runs.
constexpr const char* kGate = R"(read -r line && exec /bin/sh -c "$1" </dev/null)";

}  // namespace

Task<> run_in_shell(splitter::ShellCommand command) {
  co_await race(Child::kill_named(command.leftover), command.kill.get());
  if (command.kill.settled()) throw Error(ErrorCode::kFailed, "an earlier command has not ended");
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const auto input = Descriptor::adopt(ends[0], "a pipe");
  const auto gate = Descriptor::adopt(ends[1], "a pipe");
  Child shell({"/bin/sh", "-c", kGate, "sh", command.text},
              {.input = input->number(), .has_session = true, .spares_sessions = command.may_start_daemons});
  if (command.before_start) co_await command.before_start(shell.name());
  if (!command.kill.settled() && ::write(gate->number(), "\n", 1) != 1) throw_errno("cannot start it");
  while (!shell.poll() && !command.kill.settled()) co_await sleep_for(5ms);
  co_await shell.kill();
  if (const int code = co_await shell.wait(); code != 0)
    throw Error(ErrorCode::kFailed, "it exited with {}", code);
}

}  // namespace varve::service
