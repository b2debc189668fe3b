#include "cli/joined_host.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <iomanip>
#include <iostream>

#include "base/runtime/offload.h"
#include "config/text.h"
#include "protocol/invitation_messages.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kAnswerLimit = 5s;
constexpr Duration kBetweenRounds = 200ms;

// A node refuses the handshake until it has heard of the invitation.
constexpr Duration kTimeToSpread = 2s;

constexpr Duration kBetweenRenewals = 1h;
constexpr Duration kAfterFailedRenewal = 10min;

// Before anything is used up.
void require_writable(const fs::path& file) {
  const fs::path folder = fs::absolute(file).parent_path();
  if (!fs::is_directory(folder) || ::access(folder.c_str(), W_OK) != 0 || fs::is_directory(file))
    throw Error(ErrorCode::kFailed, "cannot write the file {}, as its folder is missing or not writable",
                file.string());
}

// It changes only those two texts if it can, so that the file keeps its comments.
void store_credentials(const fs::path& file, const TlsCredentials& fresh) {
  Config config = load_config_file(file);
  std::string text = read_text_file(file);
  const TlsCredentials old = std::exchange(config.credentials, fresh);
  if (old.authority != fresh.authority || text.find(old.certificate) == std::string::npos ||
      text.find(old.key) == std::string::npos)
    return save_config(file, config, "The credentials of this host. Keep them secret.");
  boost::replace_all(text, old.certificate, fresh.certificate);
  boost::replace_all(text, old.key, fresh.key);
  write_private_file(file, text);
}

Task<Joined> ask_to_join(const Invitation& invitation, std::string public_key) {
  const KeyPair guest = credentials_of_guest(invitation.secret);
  TlsNetwork network({invitation.authority_key, guest.certificate, guest.key});
  RpcClient rpc(network);
  const Instant began = now();
  for (size_t next = runtime().random();; co_await sleep_for(kBetweenRounds)) {
    std::string trouble;
    bool is_refused = false;
    for (size_t left = invitation.nodes.size(); left > 0; --left) {
      const Address& node = invitation.nodes[next++ % invitation.nodes.size()];
      try {
        co_return co_await rpc.call(node, JoinRequest{public_key}, kAnswerLimit);
      } catch (const Error& error) {
        const bool is_refusal = error.code() == ErrorCode::kDenied;
        if (!is_refusal && error.code() != ErrorCode::kUnavailable) throw;
        if (is_refusal || !is_refused) trouble = error.what();
        is_refused = is_refused || is_refusal;
      }
    }
    if (is_refused && now() - began > kTimeToSpread) {
      throw Error(ErrorCode::kDenied,
                  "the nodes do not know that invitation, as it is old or for another cluster, or this "
                  "host's clock is "
                  "far off ({}). An administrator makes another with `varve invite {}`",
                  trouble, invitation.host);
    }
    if (now() - began > kPatience)
      throw Error(ErrorCode::kUnavailable, "no node lets this host join: {}", trouble);
  }
}

}  // namespace

Invitation read_invitation(const std::string& argument) {
  std::string text = argument;
  if (argument == "-") std::cin >> std::setw(16 * kKiB) >> text;
  return parse_invitation(text);
}

Task<> join_cluster(Invitation invitation, fs::path file) {
  file = fs::weakly_canonical(file);
  require_writable(file);
  Config config = fs::exists(file) ? load_config_file(file) : Config{};
  if (!config.authorities.cluster.key.empty() ||
      (!config.credentials.certificate.empty() &&
       inspect_certificate(config.credentials.certificate).subject.role != "host"))
    throw Error(ErrorCode::kUsage, "{} is not a host's config, so it is not replaced", file.string());
  const std::string key = create_key();
  const Joined joined = co_await ask_to_join(invitation, public_key_of(key));
  config.nodes = invitation.nodes;
  config.credentials = {joined.authority, joined.certificate, key};
  save_config(file, config,
              fmt::format("The credentials of the host {}. Keep them secret.", invitation.host));
}

Task<bool> renew_joined(ClusterClient& cluster, fs::path file, bool is_forced) {
  const std::string key = co_await offload(Pool::kBlocking, [&] {
    file = fs::weakly_canonical(file);
    require_writable(file);
    return create_key();
  });
  const std::optional<Joined> renewed =
      co_await cluster.call_any(RenewHostRequest{public_key_of(key), is_forced}, kPatience);
  if (!renewed) co_return false;
  co_await offload(Pool::kBlocking,
                   [&] { store_credentials(file, {renewed->authority, renewed->certificate, key}); });
  co_return true;
}

Task<> keep_renewed(Invocation& invocation) {
  const fs::path& file = invocation.options().config_file;
  while (inspect_certificate(invocation.config().credentials.certificate).is_signed_by_node) {
    Duration pause = kBetweenRenewals;
    try {
      const std::string stored = co_await offload(Pool::kBlocking, [&] {
        return fs::is_regular_file(file) ? load_config_file(file).credentials.certificate : "";
      });
      if (stored != invocation.config().credentials.certificate)
        throw Error(ErrorCode::kFailed, "the one in use is not that of a config file");
      // A connection of its own, since an open one keeps the certificate that it began with.
      RpcClient rpc(invocation.network());
      ClusterClient cluster(rpc, invocation.cluster().nodes());
      if (co_await renew_joined(cluster, file, false))
        spdlog::info("renewed the certificate in {}", file.string());
    } catch (const std::exception& error) {
      spdlog::warn("cannot see to the renewal of this host's certificate: {}", error.what());
      pause = kAfterFailedRenewal;
    }
    co_await sleep_for(pause);
  }
}

}  // namespace varve::cli
