#include "node/etcd/conference.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/runtime/event_loop.h"
#include "clients/net/address_book.h"

namespace varve {
namespace {

using State = EtcdPeerView::State;

constexpr Duration kPatience = 2s;
constexpr Duration kTellEvery = 3s;

struct CompareDisksRequest {
  static constexpr std::string_view kMethod = "etcd.compare_disks";
  using Reply = MemberDisk;
  MemberDisk disk;
};

Task<PortState> knock_once(boost::asio::ip::tcp::endpoint place) {
  const Promise<PortState> state;
  const auto timer = runtime().at(now() + 1s, [state] { state.set(PortState::kSilent); });
  boost::asio::ip::tcp::socket socket(EventLoop::current().context());
  socket.async_connect(place, [state](auto error) {
    if (error == boost::asio::error::connection_refused) state.set(PortState::kClosed);
    state.set(error ? PortState::kSilent : PortState::kOpen);
  });
  co_return co_await state.get();
}

}  // namespace

// A member that goes by a name listens at all of its addresses, so the first that answers speaks for all.
Task<PortState> knock_at(Address address) {
  const IpAddresses numbers = co_await look_up(host_of(address));
  const auto port = static_cast<uint16_t>(std::stoi(port_of(address)));
  for (const auto& number : numbers) {
    if (const PortState state = co_await knock_once({number, port}); state != PortState::kSilent)
      co_return state;
  }
  co_return PortState::kSilent;
}

Conference::Conference(const EtcdConfig& config, MemberDisk own, std::string_view last_added)
    : own_(std::move(own)),
      consent_(config.data_dir / "start-without-missing"),
      network_(config.credentials) {
  std::filesystem::remove(consent_);  // It was meant for an earlier start.
  for (size_t member = 0; member < listed_.size(); ++member)
    members_[member].is_voter = listed_[member].state == ListedMember::State::kVoting;
  hear(own_);
  if (const size_t self = index_of(own_.peer); self < listed_.size()) {
    members_[self].has_unlisted_member =
        !last_added.empty() && std::ranges::none_of(listed_, [&](const ListedMember& member) {
          return last_added.find('"' + url_of(member.peer) + '"') != std::string_view::npos;
        });
  }
  server_.handle<CompareDisksRequest>({Role::kNode},
                                      [this](Identity, CompareDisksRequest request) -> Task<MemberDisk> {
                                        hear(request.disk);
                                        co_return own_;
                                      });
  server_.start(network_.listen(listen_address(own_.peer)));
  for (size_t member = 0; member < listed_.size(); ++member) {
    if (listed_[member].peer != own_.peer)
      tasks_.spawn(repeat("looking at etcd", 50ms, [this, member] { return look_at(member); }));
  }
}

Task<EtcdMove> Conference::await_move() {
  const size_t self = index_of(own_.peer);
  for (bool has_explained = false; own_.list.version == list_version_; co_await sleep_for(20ms)) {
    if (self == listed_.size()) continue;
    const EtcdMove move = choose_etcd_move(members_, self, now() - changed_at_);
    if (move == EtcdMove::kWait) continue;
    if (move != EtcdMove::kWaitForOperator) co_return move;
    if (std::filesystem::remove(consent_)) co_return EtcdMove::kResume;
    if (std::exchange(has_explained, true)) continue;
    spdlog::warn(
        "a member is missing or frozen, and it alone may have the last changes: start it. If it is gone, and "
        "no member's disk was put back from a copy, run `touch {}`",
        consent_.string());
  }
  co_return EtcdMove::kWait;
}

bool Conference::has_seen_waiting(const Address& endpoint) const {
  const size_t member = std::ranges::find(listed_, endpoint, &ListedMember::endpoint) - listed_.begin();
  return member < listed_.size() && members_[member].seen_waiting;
}

void Conference::see(size_t member, EtcdPeerView view) {
  if (std::exchange(members_[member], view) != view) changed_at_ = now();
}

void Conference::hear(const MemberDisk& disk) {
  if (disk.list.version > own_.list.version) own_.list = disk.list;
  const size_t member = index_of(disk.peer);
  if (member == listed_.size()) return;
  if (std::ranges::none_of(std::span(members_).first(member), &EtcdPeerView::is_voter) &&
      members_[member].is_voter)
    founding_token_ = disk.founding_token;
  const EtcdPeerView& known = members_[member];
  see(member, {State::kWaiting, disk.log, disk.ballot, disk.log.empty(), true, known.is_voter,
               known.has_unlisted_member});
}

size_t Conference::index_of(const Address& peer) const {
  return std::ranges::find(listed_, peer, &ListedMember::peer) - listed_.begin();
}

Task<> Conference::look_at(size_t member) {
  const bool running = co_await knock_at(listed_[member].endpoint) == PortState::kOpen;
  try {
    if (!running)
      co_return hear(co_await rpc_.call(listed_[member].peer, CompareDisksRequest{own_}, kPatience));
  } catch (const Error& error) {
    spdlog::debug("{}: {}", listed_[member].peer, error.what());
  }
  EtcdPeerView view = members_[member];
  view.state = running ? State::kRunning : State::kSilent;
  see(member, view);
}

Task<> tell_waiting_members(const EtcdConfig& config, Kv& etcd) {
  Mirror<MemberList> mirror(etcd, MemberList::kKey);
  for (;; co_await sleep_for(kTellEvery)) {
    const MemberList* list = mirror.find("");
    if (list == nullptr || !mirror.is_following()) continue;
    const CompareDisksRequest news{{.list = *list}};
    for (const ListedMember& member : news.disk.list.members) {
      try {
        if (co_await knock_at(member.endpoint) == PortState::kOpen) continue;
        TlsNetwork network(config.credentials);  // They may have been renewed.
        co_await RpcClient(network).call(member.peer, news, kPatience);
      } catch (const Error& error) {
        spdlog::debug("{}: {}", member.peer, error.what());
      }
    }
  }
}

}  // namespace varve
