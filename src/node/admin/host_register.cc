#include "node/admin/host_register.h"

#include "base/util/names.h"
#include "clients/etcd/table.h"
#include "config/pki.h"
#include "node/access/credential_list.h"

namespace varve {
namespace {

constexpr Duration kTimeToSetUp = 1h;

std::string host_key(std::string_view name) { return fmt::format("hosts/{}", name); }

// A host chooses these words, and an operator's terminal shows them.
void make_printable(std::string& text) {
  text.resize(std::min(text.size(), kLongestAnnouncedText));
  std::ranges::replace_if(text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
}

Task<AnnounceHostReply> record(Kv& kv, Identity host, AnnounceHostRequest request) {
  HostAnnouncement& announcement = request.announcement;
  check_name("host", host.name);
  if (announcement.volumes.size() > kMostAnnouncedVolumes)
    throw Error(ErrorCode::kUsage, "a host may announce at most {} volumes", kMostAnnouncedVolumes);
  make_printable(announcement.version);
  for (auto& [name, failure] : announcement.volumes) {
    const size_t slash = name.find('/');
    check_name("group", name.substr(0, slash));
    check_name("volume", slash == std::string::npos ? "" : name.substr(slash + 1));
    make_printable(failure);
  }
  const HostRecord record{host.name, runtime().wall_time(), std::move(announcement)};
  const std::string key = host_key(host.name);
  const std::optional<Revision> stored = co_await replace(kv, key, request.replaces, record);
  if (!stored) co_return AnnounceHostReply{false, (co_await load<HostRecord>(kv, key)).revision};
  if (!request.certificate.empty()) co_await put_in_service(kv, host, request.certificate);
  co_return AnnounceHostReply{true, *stored};
}

Task<std::vector<EnrolledHost>> list(Kv& kv) {
  std::map<std::string, EnrolledHost> hosts;
  const auto credentials = co_await load_all<Credential>(kv, credential_key(""));
  const auto expiries = certificate_expiries(credentials);
  std::map<std::string, Timestamp> last_expiry;
  for (const Credential& credential : credentials) {
    if (credential.holder.role != Role::kHost || credential.kind != CredentialKind::kCertificate) continue;
    EnrolledHost& host = hosts[credential.holder.name];
    if (Timestamp& latest = last_expiry[credential.holder.name];
        !credential.revoked && credential.expires > latest) {
      latest = credential.expires;
      host.groups = credential.holder.groups;
      // The list has no time of issue. A host that has joined has listed itself.
      host.awaits_its_config = !credential.self_listed &&
                               abs(latest - kCertificateLifetime - runtime().wall_time()) < kTimeToSetUp;
    }
    host.record.name = credential.holder.name;
    const auto expiry = expiries.find({credential.holder.name, Role::kHost});
    host.is_revoked = expiry == expiries.end();
    if (!host.is_revoked) host.expires = expiry->second;
  }
  for (const HostRecord& record : co_await load_all<HostRecord>(kv, host_key("")))
    hosts[record.name].record = record;
  std::vector<EnrolledHost> all;
  for (auto& [name, host] : hosts) all.push_back(std::move(host));
  co_return all;
}

}  // namespace

Task<std::vector<HostRecord>> load_host_records(Kv& kv) { return load_all<HostRecord>(kv, host_key("")); }

Task<std::vector<FailedVolume>> load_failed_volumes(Kv& kv) {
  std::vector<FailedVolume> failed;
  for (const HostRecord& host : co_await load_all<HostRecord>(kv, host_key(""))) {
    for (const auto& [name, reason] : host.announcement.volumes) {
      if (!reason.empty()) failed.push_back({name, host.name, reason, host.announced.value_or(Timestamp{})});
    }
  }
  if (failed.empty()) co_return failed;
  for (const EnrolledHost& host : co_await list(kv)) {
    if (host.is_revoked)
      std::erase_if(failed, [&](const FailedVolume& each) { return each.host == host.record.name; });
  }
  co_return failed;
}

void serve_host_register(Kv& kv, RpcServer& server) {
  server.handle<AnnounceHostRequest>({Role::kHost}, [&kv](Identity host, AnnounceHostRequest request) {
    return record(kv, std::move(host), std::move(request));
  });
  server.handle<ListHostsRequest>(kViewersAndUp, [&kv](auto, auto) { return list(kv); });
}

}  // namespace varve
