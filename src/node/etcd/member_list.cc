#include "node/etcd/member_list.h"

#include <spdlog/spdlog.h>

#include "config/text.h"

namespace varve {
namespace {

std::filesystem::path copy_file(const EtcdConfig& config) { return config.data_dir / "members"; }

}  // namespace

std::vector<ListedMember> MemberList::voters() const {
  std::vector<ListedMember> voters = members;
  std::erase_if(voters, [](const ListedMember& each) { return each.state != ListedMember::State::kVoting; });
  return voters;
}

std::vector<Address> MemberList::endpoints() const {
  std::vector<Address> endpoints;
  for (const ListedMember& voter : voters()) endpoints.push_back(voter.endpoint);
  return endpoints;
}

const ListedMember* MemberList::find(const Address& peer) const {
  const auto found = std::ranges::find(members, peer, &ListedMember::peer);
  return found == members.end() ? nullptr : &*found;
}

void MemberList::set_state(const Address& peer, ListedMember::State state) {
  for (ListedMember& member : members) {
    if (member.peer == peer) member.state = state;
  }
}

EtcdOptions etcd_options(const EtcdConfig& config) {
  return {config.endpoints, config.credentials.authority, config.credentials.certificate,
          config.credentials.key};
}

MemberList configured_members(const EtcdConfig& config) {
  MemberList list;
  for (size_t i = 0; i < config.endpoints.size(); ++i)
    list.members.push_back({config.endpoints[i], i < config.peers.size() ? config.peers[i] : ""});
  return list;
}

Task<Versioned<MemberList>> follow_members(Etcd& etcd, const EtcdConfig& config) {
  auto list = co_await load<MemberList>(etcd, MemberList::kKey);
  if (!list.exists()) list.value = configured_members(config);
  etcd.use_endpoints(list.value.endpoints());
  co_return list;
}

Task<> store_members(Etcd& etcd, Versioned<MemberList>& list) {
  ++list.value.version;
  const auto revision = co_await replace(etcd, MemberList::kKey, list.revision, list.value);
  if (!revision) throw Error(ErrorCode::kUnavailable, "etcd's members have just been changed: try again");
  list.revision = *revision;
}

Task<size_t> count_others_in_raft(Etcd& etcd, Address peer) {
  const std::vector<EtcdMember> raft = co_await etcd.members();
  co_return raft.size() - std::ranges::count(raft, std::vector{url_of(peer)}, &EtcdMember::peer_urls);
}

Task<> remove_from_raft(Etcd& etcd, Address peer) {
  for (const EtcdMember& member : co_await etcd.members()) {
    if (std::ranges::count(member.peer_urls, url_of(peer)) > 0) co_await etcd.remove_member(member.id);
  }
}

MemberList remembered_members(const EtcdConfig& config) {
  try {
    if (exists(copy_file(config))) return decode<MemberList>(Bytes(read_text_file(copy_file(config))));
  } catch (const Error& error) {
    spdlog::warn("cannot read {}: {}", copy_file(config).string(), error.what());
  }
  return configured_members(config);
}

void note_members(const EtcdConfig& config, const MemberList& list) {
  write_private_file(copy_file(config), encode(list).text());
}

Task<> remember_members(const EtcdConfig& config, Etcd& etcd) {
  etcd.use_endpoints(remembered_members(config).endpoints());
  Mirror<MemberList> mirror(etcd, MemberList::kKey);
  for (;; co_await mirror.changed().wait()) {
    const MemberList* list = mirror.find("");
    if (list == nullptr) continue;
    etcd.use_endpoints(list->endpoints());
    try {
      note_members(config, *list);
    } catch (const Error& error) {
      spdlog::error("cannot note who the members are: {}", error.what());
    }
  }
}

}  // namespace varve
