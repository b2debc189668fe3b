#include "node/admin/expiries.h"

#include "config/pki.h"
#include "node/access/credential_list.h"
#include "node/etcd/member_list.h"

namespace varve {
namespace {

constexpr std::string_view kPrefix = "expiries/";

}  // namespace

Task<> note_expiry(Kv& kv, std::string role, std::string holder, std::string certificate) {
  KvChange change{fmt::format("{}{}/{}", kPrefix, role, holder)};
  if (!certificate.empty()) change.value = encode(inspect_certificate(certificate).expires);
  const std::optional<KvEntry> noted = co_await kv.get(change.key);
  if (change.value == (noted ? std::optional(noted->value) : std::nullopt)) co_return;
  co_await kv.commit({.changes = {change}});
}

Task<std::vector<Expiry>> load_expiries(Kv& kv, Directory& directory, CredentialList& credentials) {
  const KvListing noted = co_await kv.list(std::string(kPrefix));
  Versioned<MemberList> members;
  if (!noted.entries.empty()) members = co_await load<MemberList>(kv, MemberList::kKey);
  std::vector<Expiry> expiries;
  for (const KvEntry& entry : noted.entries) {
    const std::string name = entry.key.substr(kPrefix.size());
    const size_t slash = name.find('/');
    Expiry expiry{name.substr(0, slash), name.substr(slash + 1), decode<Timestamp>(entry.value)};
    const bool is_there =
        expiry.role == "etcd"
            ? !members.exists() || std::ranges::count(members.value.endpoints(), expiry.holder) > 0
            : directory.nodes().find(expiry.holder) != nullptr;
    if (is_there) expiries.push_back(std::move(expiry));
  }
  for (const auto& [id, each] : credentials.known().all()) {
    if (each.in_service && each.holder.role == Role::kNode &&
        directory.nodes().find(each.holder.name) != nullptr)
      expiries.push_back({"node", each.holder.name, each.expires});
  }
  co_return expiries;
}

}  // namespace varve
