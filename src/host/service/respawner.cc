#include "host/service/respawner.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/io/kept_program.h"
#include "base/util/error.h"
#include "host/service/process_family.h"

namespace varve::service {

Respawner::Respawner() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const std::shared_ptr<Descriptor> input = Descriptor::adopt(ends[0], "a pipe");
  pipe_ = Descriptor::adopt(ends[1], "a pipe");
  std::vector<std::string> words = own_command_line();
  words.insert(words.begin(), {"/bin/sh", "-c", R"(read -r _; exec "$@")", "sh"});
  shell_ = start_family(std::move(words), own_environment(), input->number());
  spdlog::info("if this splitter dies now, process {} takes its place", shell_);
}

Respawner::~Respawner() {
  ::kill(shell_, SIGKILL);
  ::waitpid(shell_, nullptr, 0);
}

}  // namespace varve::service
