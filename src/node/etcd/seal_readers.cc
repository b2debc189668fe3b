#include "node/etcd/seal_readers.h"

#include "clients/net/protocol_version.h"
#include "node/access/credential_list.h"
#include "node/etcd/member_list.h"
#include "protocol/protocol_key.h"

namespace varve {
namespace {

constexpr auto kReadersPrefix = "etcd/reads-seals/";

}  // namespace

// Before the switch the upgrade may be cancelled, and the member be started on the old release again.
Task<> tell_that_seals_are_read(const EtcdConfig& config, Etcd& etcd) {
  bool has_told = false;
  co_await repeat("telling that this member reads seals", 1s, [&]() -> Task<> {
    if (has_told) co_return;
    const MemberList members = remembered_members(config);
    const ListedMember* self = members.find(config.member);
    const auto protocol = co_await load<uint8_t>(etcd, std::string(kProtocolKey));
    if (self == nullptr || protocol.value < kProtocolVersion) co_return;
    const std::string key = kReadersPrefix + self->endpoint;
    if (!co_await etcd.get(key)) co_await etcd.commit({.changes = {{key, Bytes()}}});
    has_told = true;
  });
}

Task<bool> do_all_members_read_seals(Etcd& etcd, std::vector<Address> configured) {
  const auto listed = co_await load<MemberList>(etcd, MemberList::kKey);
  const std::vector<Address> members = listed.exists() ? listed.value.endpoints() : std::move(configured);
  const KvListing told = co_await etcd.list(kReadersPrefix);
  co_return std::ranges::all_of(members, [&](const Address& member) {
    return std::ranges::count(told.entries, kReadersPrefix + member, &KvEntry::key) > 0;
  });
}

// The old release must be able to read that it is over, and its members of etcd who the others are.
std::set<std::string> keys_without_seals(bool all_members_read_seals) {
  std::set<std::string> keys = {std::string(kProtocolKey), MemberList::kKey};
  if (!all_members_read_seals) keys.insert(credential_key(""));
  return keys;
}

}  // namespace varve
