// varve invite and varve join.
#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "cli/groups_option.h"
#include "cli/joined_host.h"
#include "protocol/invitation_messages.h"

namespace varve::cli::invite_cc {
namespace {

struct Options {
  std::string host;
  std::vector<std::string> groups;
  Duration valid = 1h;
  std::string token;
  std::filesystem::path file;
  bool replaces = false;
};

Task<> invite(Invocation& invocation, const Options& options) {
  const InviteRequest request{options.host, options.groups, options.valid, invocation.config().nodes};
  const auto [listed, token] = co_await invocation.cluster().call_any(request, kPatience);
  if (!invocation.json()) {
    spdlog::info(
        "this works once, until {}. On {}, run `varve host setup TOKEN`, or `varve join TOKEN -o FILE`",
        format_time(std::chrono::floor<std::chrono::seconds>(listed.expires)), options.host);
  }
  invocation.print({{"token", token},
                    {"id", listed.id},
                    {"name", options.host},
                    {"groups", groups_or_null(listed.holder.groups)},
                    {"expires", format_time(listed.expires)}},
                   token);
}

Task<> join(Invocation& invocation, const Options& options) {
  const Invitation invitation = read_invitation(options.token);
  if (!options.replaces && exists(options.file)) {
    throw Error(ErrorCode::kExists,
                "{} exists, and the invitation is still unused. --replace gives it new credentials",
                options.file.string());
  }
  co_await join_cluster(invitation, options.file);
  const CertificateFacts facts = inspect_certificate(load_config_file(options.file).credentials.certificate);
  invocation.print({{"config", options.file},
                    {"name", facts.subject.name},
                    {"role", facts.subject.role},
                    {"groups", groups_or_null(facts.subject.groups)},
                    {"id", facts.serial},
                    {"expires", format_time(facts.expires)}},
                   fmt::format("Wrote {} for the host {}. Its splitter will renew the certificate by itself.",
                               options.file.string(), facts.subject.name));
}

const Registration kInvite([](CLI::App& varve) {
  {
    auto [command, options] =
        add_command(varve, "invite", "Print a token with which one host can join, once", invite);
    command.add_option("HOST", options.host, "The host's volumes belong to this name")->required();
    add_groups_option(command, options.groups);
    add_duration(command, "--valid", options.valid, "How long the token can be used");
    add_examples(command,
                 {"varve invite db7 --groups orders",
                  "varve invite db7 --groups orders | ssh db7 sudo varve join - -o /etc/varve/host.toml"});
  }
  auto [command, options] =
      add_command(varve, "join", "Make this host's key and config from an invitation. Needs no config", join);
  command
      .add_option("TOKEN", options.token, "What `varve invite` printed, or - to read it from standard input")
      ->required();
  command.add_option("-o,--out", options.file, "Where to write the config")->type_name("FILE")->required();
  command.add_flag("--replace", options.replaces,
                   "If the file exists, keep all of it but its nodes and credentials");
  add_examples(command, {"varve join - -o /etc/varve/host.toml"});
});

}  // namespace
}  // namespace varve::cli::invite_cc
