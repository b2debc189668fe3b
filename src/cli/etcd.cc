#include <unistd.h>

#include "cli/command.h"
#include "node/etcd_member.h"

namespace varve::cli {
namespace {

struct Options {
  bool alone = false;
  bool yes = false;
};

Task<> run(Invocation& invocation, const Options& options) {
  require_etcd_member(invocation.config());
  if (options.alone) {
    confirm(
        "This member becomes the whole of etcd. Changes that only the other members held are lost, and they "
        "must not be running.",
        options.yes);
  }
  std::vector<std::string> command = co_await prepare_etcd_member(invocation.config().etcd, options.alone);
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  execvp(arguments[0], arguments.data());
  throw_errno("cannot run etcd, which Debian's package etcd-server has");
}

const Registration kEtcd([](CLI::App& varve) {
  auto [command, options] = add_command(
      varve, "etcd", "Run one etcd member, safely on its own disk, an old one or an empty one", run);
  add_setting(command, "--data-dir", "etcd.data_dir");
  command.add_flag("--recover-alone", options.alone,
                   "Once, after a majority of etcd's disks is lost for good");
  command.add_flag("--yes", options.yes, "Do not ask");
  add_examples(command, {"varve etcd --config /etc/varve/etcd.toml"});
});

}  // namespace
}  // namespace varve::cli
