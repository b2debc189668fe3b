#include "node/access/credential_list.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "clients/net/role.h"
#include "config/enrolment.h"
#include "config/pki.h"
#include "node/access/rights.h"
#include "node/access/stored_revocations.h"

namespace varve {
namespace {

constexpr size_t kMostTokensEach = 100;
constexpr Duration kLongestToken = kCertificateLifetime;

constexpr Duration kArchivePatience = 8s;

constexpr Duration kWatchIsLate = 300ms;
constexpr Duration kEtcdPatience = 3s;

constexpr size_t kPeersAsked = 3;
constexpr Duration kAskPeersEvery = 1s;
constexpr Duration kAskBucketEvery = 5s;

std::string id_of_name(const std::string& name) { return "name:" + name; }

// `name` is the entry of its holder's name, or null.
bool is_revoked_under(const Credential& listed, const Credential* name) {
  return listed.revoked || (listed.self_listed && name != nullptr && *listed.self_listed <= name->expires);
}

// `find` gives the entry with an id, or null. Whoever holds a listed invitation may hear why it is of no use.
template <class Find>
bool is_holder_revoked(const Identity& holder, const Find& find) {
  const Credential* listed = find(holder.serial);
  if (holder.role == Role::kInvited) return listed == nullptr || listed->kind != CredentialKind::kInvitation;
  // A node that is revoked can still sign, but can list nothing.
  if (listed == nullptr && !holder.signer.empty() &&
      is_holder_revoked({.name = holder.signer, .serial = holder.signer_serial}, find))
    return true;
  if (listed != nullptr && !listed->self_listed) return listed->revoked;
  const Credential* name = find(id_of_name(holder.name));
  return listed != nullptr ? is_revoked_under(*listed, name) : name != nullptr;
}

const Credential* find_in(const Credentials& all, std::string_view id) {
  const auto found = all.find(id);
  return found == all.end() ? nullptr : &found->second;
}

bool is_renewal_of(const Credentials& all, const Credential& certificate, std::string_view id) {
  const Credential* renewal = &certificate;
  for (size_t left = all.size(); renewal != nullptr && renewal->renews != id && left > 0; --left)
    renewal = find_in(all, renewal->renews);
  return renewal != nullptr && renewal->renews == id;
}

void check_id(const std::string& id) {
  if (id.empty() || id.size() > 64 || id.find_first_not_of("0123456789ABCDEF") != std::string::npos) {
    throw Error(ErrorCode::kUsage, "a credential's id is upper-case hex");
  }
}

// A revocation may be written at the same time, and must stay.
Task<> mark_service(Kv& kv, std::string id, bool in_service) {
  for (const std::string key = credential_key(id);;) {
    auto [listed, revision] = co_await load<Credential>(kv, key);
    listed.in_service = in_service;
    if (revision == Revision{} || co_await replace(kv, key, revision, listed)) co_return;
  }
}

// An id that was only guessed takes no room in `known`.
Task<> read_ahead_of_watch(Kv& kv, Mirror<Credential>& known, std::string id) {
  const auto read = [&]() -> Task<> {
    if (co_await kv.get(credential_key(id))) co_await known.refresh(id);
  };
  try {
    co_await with_timeout(kEtcdPatience, "asking etcd", read());
  } catch (const Error& error) {
    spdlog::debug("the credential {} stays unknown: {}", id, error.what());
  }
}

}  // namespace

std::map<std::pair<std::string, Role>, Timestamp> certificate_expiries(
    const std::vector<Credential>& credentials) {
  std::map<std::pair<std::string, Role>, Timestamp> expiries;
  for (const Credential& credential : credentials) {
    if (credential.kind != CredentialKind::kCertificate || credential.revoked) continue;
    Timestamp& expires = expiries[{credential.holder.name, credential.holder.role}];
    expires = std::max(expires, credential.expires);
  }
  for (const Credential& credential : credentials) {
    if (!credential.in_service || credential.revoked) continue;
    Timestamp& expires = expiries.at({credential.holder.name, credential.holder.role});
    expires = std::min(expires, credential.expires);
  }
  return expiries;
}

// The others lose their mark first, so that a repeat finishes what a failure left.
Task<> put_in_service(Kv& kv, Identity holder, std::string id) {
  check_id(id);
  const auto is_holders = [&](const Credential& each) {
    return each.kind == CredentialKind::kCertificate && each.holder.name == holder.name &&
           each.holder.role == holder.role;
  };
  const Credential own = (co_await load<Credential>(kv, credential_key(id))).value;
  if (!is_holders(own) || own.in_service) co_return;
  for (const Credential& other : co_await load_all<Credential>(kv, credential_key(""))) {
    if (is_holders(other) && other.in_service) co_await mark_service(kv, other.id, false);
  }
  co_await mark_service(kv, id, true);
}

std::vector<std::string> revoked_for_etcd(const Credentials& all) {
  std::vector<std::string> serials;
  for (const auto& [id, each] : all) {
    const Credential* node = each.kind == CredentialKind::kEtcd ? find_in(all, each.holder.serial) : nullptr;
    if (node != nullptr && is_revoked_under(*node, find_in(all, id_of_name(node->holder.name))))
      serials.push_back(id);
  }
  return serials;
}

bool is_revoked_in(const Credentials& all, const Identity& holder) {
  return is_holder_revoked(holder, [&](std::string_view id) { return find_in(all, id); });
}

Identity holder_in(const std::string& pem) {
  const CertificateFacts facts = inspect_certificate(pem);
  return {.name = facts.subject.name, .serial = facts.serial};
}

void require_renewable(const Credentials& all, const Identity& holder) {
  // Otherwise an older copy of the config would undo the revocation of its renewal.
  const bool has_revoked_renewal = std::ranges::any_of(std::views::values(all), [&](const Credential& each) {
    return each.revoked && is_renewal_of(all, each, holder.serial);
  });
  if (has_revoked_renewal || is_revoked_in(all, holder)) {
    throw Error(ErrorCode::kDenied,
                "that certificate, or a renewal of it, was revoked. To trust {} again, add --trust-again",
                holder.name);
  }
}

std::vector<Credential> entries_for(const RecordCertificateRequest& request, bool is_self_listed) {
  const CertificateFacts facts = inspect_certificate(request.certificate);
  const auto role = parse_role(facts.subject.role);
  if (!role) throw Error(ErrorCode::kUsage, "the certificate of {} has no Varve role", facts.subject.name);
  std::vector<Credential> entries = {
      {.id = facts.serial,
       .holder = {.role = *role, .name = facts.subject.name, .groups = facts.subject.groups},
       .expires = facts.expires,
       .self_listed = is_self_listed ? std::optional(facts.issued) : std::nullopt,
       .renews = request.renews.empty() ? "" : inspect_certificate(request.renews).serial}};
  if (!request.for_etcd.empty()) {
    const CertificateFacts other = inspect_certificate(request.for_etcd);
    entries.push_back(
        {other.serial, CredentialKind::kEtcd, {*role, facts.subject.name, facts.serial}, other.expires});
  }
  return entries;
}

CredentialList::CredentialList(Kv& kv, RpcServer& server, RpcClient& rpc, Directory& directory,
                               std::function<Timestamp()> cluster_time, std::function<bool()> is_time_agreed)
    : kv_(kv),
      rpc_(rpc),
      directory_(directory),
      cluster_time_(std::move(cluster_time)),
      is_time_agreed_(std::move(is_time_agreed)),
      known_(kv, credential_key("")) {
  const Roles people = {Role::kAdmin, Role::kOperator, Role::kViewer};
  server.handle<RecordCertificateRequest>({Role::kAdmin},
                                          [this](Identity, RecordCertificateRequest request) -> Task<Done> {
                                            if (!request.renews.empty())
                                              co_await require_not_revoked(holder_in(request.renews));
                                            co_await record_certificate(request, false);
                                            co_return Done{};
                                          });
  server.handle<RecordTokenRequest>(people, std::bind_front(&CredentialList::record_token, this));
  server.handle<ListCredentialsRequest>({Role::kAdmin, Role::kNode}, [this](auto, auto) { return list(); });
  server.handle<RevokeRequest>(
      {Role::kAdmin}, [this](auto, auto request) { return revoke(request.holder_or_id, request.warrant); });
  server.handle<CheckTokenRequest>({Role::kNode},
                                   [this](auto, auto request) { return check_token(request.id); });
  server.handle<RevocationsRequest>({Role::kNode}, [this](auto, auto) -> Task<std::vector<Credential>> {
    Credentials all = known_.all();
    for (const auto& [id, each] : heard_) merge(all, each);
    const auto values = std::views::values(all);
    co_return of_revoked_names({values.begin(), values.end()});
  });
  tasks_.spawn(repeat("asking nodes for revocations", kAskPeersEvery, [this] { return hear_from_peers(); }));
  tasks_.spawn(repeat("reading the revocations", kAskBucketEvery, [this] { return hear_from_bucket(); }));
}

Task<> CredentialList::hear_from_peers() {
  if (known_.is_following() || known_.state_age() < kAskPeersEvery) co_return;
  std::vector<Address> peers = directory_.addresses();
  for (size_t left = peers.size(); left > 1; --left)
    std::swap(peers[left - 1], peers[runtime().random() % left]);
  co_await parallel_for(std::min(peers.size(), kPeersAsked), kPeersAsked, [&](size_t index) -> Task<> {
    try {
      for (const Credential& each : co_await rpc_.call(peers[index], RevocationsRequest{}, kAskPeersEvery))
        merge(heard_, each);
    } catch (const Error& error) {
      spdlog::debug("{} tells of no revocations: {}", peers[index], error.what());
    }
  });
}

Task<> CredentialList::hear_from_bucket() {
  if (known_.is_following() || !archive_) co_return;
  for (const auto& [id, each] : co_await archive_->read_all()) merge(heard_, each);
}

const Credential* CredentialList::find(std::string_view id) const {
  const Credential* known = known_.find(id);
  const Credential* heard = find_in(heard_, id);
  if (known == nullptr || heard == nullptr) return known != nullptr ? known : heard;
  return heard->revoked && (!known->revoked || heard->expires > known->expires) ? heard : known;
}

Task<> CredentialList::wait_for_archive() {
  if (archive_) co_await archive_->wait_until_read();
}

void CredentialList::keep_in(Bucket bucket, const std::string& authority) {
  archive_.emplace(kv_, known_, bucket, inspect_certificate(authority).serial, has_adopted);
}

void CredentialList::keep_on(Disk& disk, const std::string& authority) {
  tasks_.spawn(keep_revocations_on(disk, kv_, known_, inspect_certificate(authority).serial));
}

Task<> CredentialList::wait_until_loaded() { return known_.wait_until_loaded(); }

bool CredentialList::is_revoked(const Credential& listed) const {
  return is_revoked_under(listed, listed.self_listed ? find(id_of_name(listed.holder.name)) : nullptr);
}

bool CredentialList::is_revoked(const Identity& holder) const {
  return is_holder_revoked(holder, [this](std::string_view id) { return find(id); });
}

bool CredentialList::is_shut_out(const Identity& peer) const {
  const bool is_person = peer.role != Role::kNode && peer.role != Role::kHost && peer.role != Role::kInvited;
  // After a recovery etcd lists only those whom the operator has enrolled or renewed since.
  if (is_person && peer.name != kFounder && archive_ && archive_->may_lack_some() &&
      find(peer.serial) == nullptr)
    return true;
  return is_revoked(peer) || (is_person && peer.expires < cluster_time_());
}

// A renewal carries a token on, so that Prometheus does not lose its own with an administrator's old
// certificate.
bool CredentialList::has_live_maker(const Credential& made) const {
  Identity maker = made.holder;
  if (made.kind == CredentialKind::kInvitation) {
    maker.role = Role::kAdmin;
    maker.name = made.inviter;
  }
  const Timestamp time = cluster_time_();
  if (is_revoked(maker)) return false;
  if (maker.expires >= time) return true;
  const auto is_of_maker = [&](const Credential& certificate) {
    // Release 0.2.0 did not record a token's maker.
    return maker.serial.empty() || is_renewal_of(known_.all(), certificate, maker.serial);
  };
  bool is_listed = false;
  for (const auto& [id, each] : known_.all()) {
    if (each.kind != CredentialKind::kCertificate || each.holder.name != maker.name) continue;
    if (!each.revoked && each.expires >= time && each.holder.role <= maker.role && is_of_maker(each))
      return true;
    is_listed = true;
  }
  return !is_listed && maker.serial.empty();
}

bool CredentialList::has_revoked_signer(const Identity& host) const {
  return !host.signer.empty() && is_revoked(Identity{.name = host.signer, .serial = host.signer_serial});
}

bool CredentialList::is_host_revoked(const std::string& host) const {
  bool has_any = false;
  for (const auto& [id, credential] : known_.all()) {
    if (credential.kind != CredentialKind::kCertificate || credential.holder.role != Role::kHost ||
        credential.holder.name != host)
      continue;
    if (!credential.revoked) return false;
    has_any = true;
  }
  return has_any;
}

Task<> CredentialList::record(Credential credential) {
  check_id(credential.id);
  if (known_.find(credential.id) == nullptr)
    co_await replace(kv_, credential_key(credential.id), {}, credential);
}

Task<> CredentialList::record_certificate(RecordCertificateRequest request, bool is_own) {
  const CertificateFacts facts = inspect_certificate(request.certificate);
  const std::vector<Credential> entries = entries_for(request, is_own);
  for (const Credential& entry : entries) co_await record(entry);
  const Credential* listed = known_.find(facts.serial);
  if (is_own && (listed == nullptr || !listed->in_service))
    co_await put_in_service(kv_, entries.front().holder, facts.serial);
}

Task<Timestamp> CredentialList::last_revocation_of(std::string name) {
  co_await known_.refresh(id_of_name(name));
  const Credential* entry = find(id_of_name(name));
  co_return entry == nullptr ? Timestamp{} : entry->expires;
}

Task<> CredentialList::require_not_revoked(Identity holder) {
  co_await known_.refresh(holder.serial);
  co_await known_.refresh(id_of_name(holder.name));
  Credentials all = known_.all();
  for (const auto& [id, each] : heard_) merge(all, each);
  require_renewable(all, holder);
}

Task<> CredentialList::stay_listed(std::string pem, std::string for_etcd) {
  Scope listing;
  listing.spawn(repeat("listing this node's certificate", 10s,
                       [&] { return record_certificate({pem, "", for_etcd}, true); }));
  for (const std::string serial = inspect_certificate(pem).serial;; co_await known_.changed().wait()) {
    if (const Credential* own = known_.find(serial); own != nullptr && is_revoked(*own)) {
      throw Error(ErrorCode::kDenied,
                  "the certificate of {} has been revoked. To trust this machine again, run `varve "
                  "credentials renew --trust-again` on its config",
                  own->holder.name);
    }
  }
}

Task<Credential> CredentialList::record_token(Identity caller, RecordTokenRequest request) {
  // Roles are declared from the most rights to the fewest.
  if (request.role < caller.role || request.role > Role::kViewer) {
    throw Error(ErrorCode::kDenied, "{} may not make a token with that role", caller.name);
  }
  check_grants(request.role, request.groups);
  const Identity holder{request.role, caller.name, caller.serial, caller.expires,
                        request.groups.empty() ? caller.groups : request.groups};
  if (!has_all_rights_of(caller, holder)) {
    throw Error(ErrorCode::kDenied, "{} is limited to {}, and may make no token with more rights",
                caller.name, fmt::join(caller.groups, " "));
  }
  if (request.lifetime <= 0s || request.lifetime > kLongestToken) {
    throw Error(ErrorCode::kUsage, "a token is valid for more than 0s, and at most 730d");
  }
  co_await drop_expired_tokens();
  const auto is_held = [&](const Credential& each) {
    return each.kind == CredentialKind::kToken && each.holder.name == caller.name && !each.revoked &&
           has_live_maker(each);
  };
  const Error too_many(ErrorCode::kFailed, "{} has {} tokens: let some expire, or have them revoked",
                       caller.name, kMostTokensEach);
  if (std::cmp_greater_equal(std::ranges::count_if(std::views::values(known_.all()), is_held),
                             kMostTokensEach))
    throw Error(too_many);
  const Credential token{request.id, CredentialKind::kToken, holder, cluster_time_() + request.lifetime};
  co_await record(token);
  // Others may have been made meanwhile, through any node. Those that etcd had first stand.
  KvListing listing = co_await kv_.list(credential_key(""));
  std::erase_if(listing.entries,
                [&](const KvEntry& entry) { return !is_held(peek<Credential>(entry.value)); });
  std::ranges::sort(listing.entries, {}, &KvEntry::revision);
  if (std::ranges::count(listing.entries | std::views::drop(kMostTokensEach), credential_key(token.id),
                         &KvEntry::key) > 0) {
    co_await kv_.commit({.changes = {{credential_key(token.id), std::nullopt}}});
    throw Error(too_many);
  }
  co_return token;
}

// Certificates stay listed: were one dropped by a clock that ran ahead, its revocation would go with it.
Task<> CredentialList::drop_expired_tokens() {
  if (!is_time_agreed_()) co_return;
  KvTransaction expired;
  for (const auto& [id, credential] : known_.all()) {
    if (credential.kind != CredentialKind::kToken || credential.expires > cluster_time_()) continue;
    if (expired.changes.size() < kMostTokensEach) expired.changes.push_back({credential_key(id)});
  }
  if (!expired.changes.empty()) co_await kv_.commit(expired);
}

Task<std::vector<Credential>> CredentialList::list() {
  std::vector<Credential> all = co_await load_all<Credential>(kv_, credential_key(""));
  std::erase_if(all, [](const Credential& each) {
    return each.kind == CredentialKind::kName || each.kind == CredentialKind::kEtcd ||
           !each.joined_key.empty();
  });
  for (Credential& each : all) {
    each.revoked = is_revoked(each);
    if (each.kind == CredentialKind::kInvitation) each.revoked = each.revoked || !has_live_maker(each);
    if (each.kind == CredentialKind::kToken && !has_live_maker(each))
      each.expires = std::min(each.expires, each.holder.expires);
  }
  std::ranges::sort(all, {}, [](const Credential& each) { return std::tie(each.holder.name, each.expires); });
  co_return all;
}

Task<Revoked> CredentialList::revoke(std::string holder_or_id, Warrant warrant) {
  if (holder_or_id == kFounder) {
    throw Error(ErrorCode::kUsage,
                "{} is the cluster file, which can issue any certificate. Revoke its tokens by id. If the "
                "file was stolen, "
                "create a new cluster that adopts the bucket",
                kFounder);
  }
  std::vector<Credential> chosen = co_await list();
  Credentials all;
  for (const Credential& each : chosen) all[each.id] = each;
  std::erase_if(chosen, [&](const Credential& each) {
    const bool was_made_by_it = !each.holder.serial.empty() && each.holder.serial == holder_or_id;
    // Whoever has a joined host's key can renew it.
    const bool was_renewed_by_it =
        each.self_listed && each.holder.role == Role::kHost && is_renewal_of(all, each, holder_or_id);
    return each.id != holder_or_id && each.holder.name != holder_or_id && !was_made_by_it &&
           !was_renewed_by_it;
  });
  if (chosen.empty()) {
    throw Error(ErrorCode::kNotFound,
                "no credential has the holder or id {:?}: see `varve credentials list`. To shut out a config "
                "that is not on "
                "the list, enrol its name once more, and revoke that name",
                holder_or_id);
  }
  if (chosen.front().holder.name == holder_or_id) {
    const Timestamp time = std::max(runtime().wall_time(), co_await last_revocation_of(holder_or_id) + 1ns);
    const Credential name{
        id_of_name(holder_or_id), CredentialKind::kName, {.name = holder_or_id}, time, true};
    co_await commit_under(kv_, warrant, {.changes = {{credential_key(name.id), encode(name)}}});
  }
  for (Credential& credential : chosen) {
    if (std::exchange(credential.revoked, true)) continue;
    co_await commit_under(kv_, warrant, {.changes = {{credential_key(credential.id), encode(credential)}}});
  }
  try {
    if (archive_) co_await with_timeout(kArchivePatience, "writing to the store", archive_->exchange());
  } catch (const Error& error) {
    co_return Revoked{chosen, error.what()};
  }
  co_return Revoked{chosen};
}

Task<Identity> CredentialList::check_token(std::string id) {
  check_id(id);
  // A token that was made a moment ago may not have reached this node's memory.
  if (known_.find(id) == nullptr) co_await known_.changed().wait_for(kWatchIsLate);
  if (known_.find(id) == nullptr) co_await read_ahead_of_watch(kv_, known_, id);
  const Credential* token = find(id);
  if (token == nullptr || token->kind != CredentialKind::kToken || token->revoked ||
      token->expires < cluster_time_() || !has_live_maker(*token)) {
    throw Error(ErrorCode::kDenied,
                "the token is unknown, expired or revoked, or its maker's certificate is: `varve token` "
                "makes another");
  }
  co_return token->holder;
}

}  // namespace varve
