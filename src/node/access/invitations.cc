#include "node/access/invitations.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/util/names.h"
#include "base/util/units.h"
#include "config/enrolment.h"
#include "config/invitation.h"
#include "node/access/rights.h"

namespace varve {
namespace {

// So long its holder is told why it does not work.
constexpr Duration kKeptAfterExpiry = std::chrono::days(7);

constexpr size_t kMostOpenInvitations = 10'000;  // Of one inviter.
constexpr size_t kMostDroppedAtOnce = 100;
constexpr size_t kMostRenewalsADay = 20;

std::string describe(const Identity& host) {
  return host.is_limited() ? fmt::format("{} for {}", host.name, fmt::join(host.groups, " ")) : host.name;
}

size_t count_listed(CredentialList& credentials, const std::function<bool(const Credential&)>& counts) {
  return static_cast<size_t>(std::ranges::count_if(std::views::values(credentials.known().all()), counts));
}

}  // namespace

Invitations::Invitations(Parts parts, RpcServer& server) : parts_(std::move(parts)) {
  server.handle<InviteRequest>({Role::kAdmin}, std::bind_front(&Invitations::invite, this));
  server.handle<JoinRequest>({Role::kInvited}, std::bind_front(&Invitations::join, this));
  server.handle<RenewHostRequest>({Role::kHost}, std::bind_front(&Invitations::renew, this));
  server.open_to_limited(InviteRequest::kMethod);
  server.open_to_limited(RenewHostRequest::kMethod);
}

// A name has its volumes, and is revoked as a whole.
void Invitations::require_free_name(const Identity& caller, const std::string& host) const {
  const auto is_anothers = [&](const Credential& each) {
    const bool is_open = each.kind == CredentialKind::kInvitation && each.joined_key.empty() &&
                         each.expires > parts_.cluster_time() && parts_.credentials.has_live_maker(each);
    return each.holder.name == host && (each.kind == CredentialKind::kCertificate || is_open) &&
           !each.revoked &&
           (each.holder.role != Role::kHost ||
            !has_right_throughout(caller, Right::kManage, each.holder.groups));
  };
  if (host == kFounder || host == caller.name || count_listed(parts_.credentials, is_anothers) > 0) {
    throw Error(ErrorCode::kExists,
                "{} is the name of a person, of a node, or of a host that {} does not manage", host,
                caller.name);
  }
}

Task<Invited> Invitations::invite(Identity caller, InviteRequest request) {
  if (request.groups.empty() && caller.is_limited()) request.groups = patterns_with(caller, Right::kManage);
  check_name("host", request.host);
  check_grants(Role::kHost, request.groups);
  if (!has_right_throughout(caller, Right::kManage, request.groups)) {
    throw Error(ErrorCode::kDenied,
                "{} is limited to {}, and may invite a host only to groups that it manages", caller.name,
                fmt::join(caller.groups, " "));
  }
  if (request.lifetime <= 0s || request.lifetime > kLongestInvitation)
    throw Error(ErrorCode::kUsage, "an invitation is valid for more than 0s, and at most 30d");
  require_free_name(caller, request.host);
  const Timestamp time = parts_.cluster_time();
  const auto is_open = [&](const Credential& each) {
    return each.inviter == caller.name && each.joined_key.empty() && each.expires > time - kKeptAfterExpiry;
  };
  if (count_listed(parts_.credentials, is_open) >= kMostOpenInvitations)
    throw Error(ErrorCode::kFailed, "{} has made {} invitations that nobody used", caller.name,
                kMostOpenInvitations);

  if (request.nodes.empty()) request.nodes = parts_.directory.addresses();
  request.nodes.resize(std::min(request.nodes.size(), kMostNodesInInvitation));
  for (const Address& node : request.nodes) host_of(node);
  const Invitation invitation{request.host, request.nodes, public_key_of(parts_.signer.authority),
                              random_key()};
  // It, and every certificate that comes of it, ends with the next revocation of the name, and with no
  // earlier.
  const Timestamp revoked = co_await parts_.credentials.last_revocation_of(request.host);
  const Credential listed{
      .id = invitation_id(invitation),
      .kind = CredentialKind::kInvitation,
      .holder = {Role::kHost, request.host, caller.serial, caller.expires, request.groups},
      .expires = time + request.lifetime,
      .self_listed = revoked + 1ns,
      .inviter = caller.name};
  co_await drop_old_invitations();
  co_await replace(parts_.kv, credential_key(listed.id), {}, listed);
  co_await parts_.audit.record(
      caller, "invite-host",
      fmt::format("{} {} until {}", listed.id, describe(listed.holder), format_time(listed.expires)));
  co_return Invited{listed, format_invitation(invitation)};
}

Task<> Invitations::drop_old_invitations() {
  KvTransaction old;
  for (const auto& [id, each] : parts_.credentials.known().all()) {
    if (each.kind == CredentialKind::kInvitation && each.expires + kKeptAfterExpiry < parts_.cluster_time() &&
        old.changes.size() < kMostDroppedAtOnce)
      old.changes.push_back({credential_key(id)});
  }
  if (!old.changes.empty()) co_await parts_.kv.commit(old);
}

Task<> Invitations::require_usable(Credential invitation, std::string key) {
  const auto refusal = [&](std::string_view why) {
    return Error(ErrorCode::kFailed,
                 "that invitation {}. An administrator makes another with `varve invite {}`", why,
                 invitation.holder.name);
  };
  if (!invitation.joined_key.empty() && invitation.joined_key != key) throw refusal("has been used");
  if (invitation.expires <= parts_.cluster_time())
    throw refusal("expired at " + format_time(invitation.expires));
  const Timestamp revoked = co_await parts_.credentials.last_revocation_of(invitation.holder.name);
  // `renews` is the certificate that it gave, to a host that may have missed the reply.
  const Credential given = (co_await load<Credential>(parts_.kv, credential_key(invitation.renews))).value;
  if (invitation.revoked || invitation.self_listed <= revoked || given.revoked)
    throw refusal("has been revoked");
  co_await parts_.credentials.known().refresh(invitation.holder.serial);
  if (!parts_.credentials.has_live_maker(invitation))
    throw refusal("has ended with the certificate of " + invitation.inviter);
  // The name may have been given to another since.
  if (const Credential* inviter = parts_.credentials.known().find(invitation.holder.serial))
    require_free_name(inviter->holder, invitation.holder.name);
}

Invitations::Signed Invitations::sign(const Identity& host, const std::string& public_key) const {
  const std::string chain =
      sign_as_node({parts_.signer.certificate, parts_.signer.key}, {host.name, "host", {}, host.groups},
                   public_key, parts_.cluster_time(), kCertificateLifetime);
  const CertificateFacts facts = inspect_certificate(chain);
  return {{parts_.signer.authority, chain},
          {.id = facts.serial,
           .holder = {.role = Role::kHost, .name = host.name, .groups = host.groups},
           .expires = facts.expires}};
}

Task<Joined> Invitations::join(Identity guest, JoinRequest request) {
  const std::string key = key_digest(request.public_key);
  const std::string place = credential_key(guest.serial);
  while (true) {
    auto [invitation, revision] = co_await load<Credential>(parts_.kv, place);
    if (invitation.kind != CredentialKind::kInvitation)
      throw Error(ErrorCode::kFailed, "the cluster does not know that invitation");
    co_await require_usable(invitation, key);
    Signed made = sign(invitation.holder, request.public_key);
    made.entry.self_listed = invitation.self_listed;
    made.entry.renews = invitation.renews == made.entry.id ? "" : invitation.renews;
    const bool is_listed = invitation.renews == made.entry.id;
    invitation.joined_key = key;
    invitation.renews = made.entry.id;
    KvTransaction joining{.expect = {{place, revision}}, .changes = {{place, encode(invitation)}}};
    if (!is_listed) joining.changes.push_back({credential_key(made.entry.id), encode(made.entry)});
    if (!co_await parts_.kv.commit(std::move(joining))) continue;
    co_await parts_.audit.record(
        made.entry.holder, "join",
        fmt::format("{} with the invitation {} of {}", made.entry.id, invitation.id, invitation.inviter));
    co_return made.reply;
  }
}

Task<std::optional<Joined>> Invitations::renew(Identity host, RenewHostRequest request) {
  if (host.signer.empty()) {
    throw Error(
        ErrorCode::kDenied,
        "{} was enrolled with the cluster file, so that renews it. A host that joins by `varve invite` "
        "renews itself",
        host.name);
  }
  const Timestamp time = parts_.cluster_time();
  const Credential* own = parts_.credentials.known().find(host.serial);
  // A recovered etcd has lost the entry, which must be back before its signer is revoked.
  if (!request.is_forced && own != nullptr && host.expires - time > kCertificateLifetime / 2 &&
      !parts_.credentials.has_revoked_signer(host))
    co_return std::nullopt;
  const auto is_new = [&](const Credential& each) {
    return each.holder.name == host.name && each.expires > time + kCertificateLifetime - 24h;
  };
  if (count_listed(parts_.credentials, is_new) >= kMostRenewalsADay)
    throw Error(ErrorCode::kFailed, "{} has had {} certificates within a day", host.name, kMostRenewalsADay);
  Signed made = sign(host, request.public_key);
  made.entry.self_listed = own != nullptr ? own->self_listed : Timestamp{};
  made.entry.renews = host.serial;
  co_await parts_.credentials.require_not_revoked(host);
  co_await replace(parts_.kv, credential_key(made.entry.id), {}, made.entry);
  co_await parts_.credentials.require_not_revoked(host);  // A revocation may have missed the new entry.
  co_await parts_.audit.record(host, "renew-certificate",
                               fmt::format("{} after {}", made.entry.id, host.serial));
  co_return made.reply;
}

}  // namespace varve
