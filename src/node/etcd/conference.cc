#include "node/etcd/conference.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/runtime/event_loop.h"
#include "clients/net/address_book.h"

namespace varve {
namespace {

using State = EtcdPeerView::State;

struct CompareDisksRequest {
  static constexpr std::string_view kMethod = "etcd.compare_disks";
  using Reply = MemberDisk;
  MemberDisk disk;
};

}  // namespace

Task<PortState> knock_at(Address address) {
  using boost::asio::ip::tcp;
  const IpAddresses numbers = co_await look_up(host_of(address));
  if (numbers.empty()) co_return PortState::kSilent;
  const Promise<PortState> state;
  const auto timer = runtime().at(now() + 1s, [state] { state.set(PortState::kSilent); });
  tcp::socket socket(EventLoop::current().context());
  socket.async_connect({numbers.front(), static_cast<uint16_t>(std::stoi(port_of(address)))},
                       [state](auto error) {
                         if (error == boost::asio::error::connection_refused) state.set(PortState::kClosed);
                         state.set(error ? PortState::kSilent : PortState::kOpen);
                       });
  co_return co_await state.get();
}

Conference::Conference(const EtcdConfig& config, MemberDisk own)
    : own_(std::move(own)),
      consent_(config.data_dir / "start-without-missing"),
      network_(config.credentials) {
  std::filesystem::remove(consent_);  // It was meant for an earlier start.
  hear(own_);
  server_.handle<CompareDisksRequest>({Role::kNode},
                                      [this](Identity, CompareDisksRequest request) -> Task<MemberDisk> {
                                        hear(request.disk);
                                        co_return own_;
                                      });
  server_.start(network_.listen(listen_address(own_.peer)));
  for (size_t member = 0; member < voters_.size(); ++member) {
    if (voters_[member].peer != own_.peer)
      tasks_.spawn(repeat("looking at etcd", 50ms, [this, member] { return look_at(member); }));
  }
}

Task<EtcdMove> Conference::await_move() {
  const size_t self = index_of(own_.peer);
  for (bool has_explained = false; own_.list.version == list_version_; co_await sleep_for(20ms)) {
    if (self == voters_.size()) continue;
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

void Conference::see(size_t member, EtcdPeerView view) {
  if (std::exchange(members_[member], view) != view) changed_at_ = now();
}

void Conference::hear(const MemberDisk& disk) {
  if (disk.list.version > own_.list.version) own_.list = disk.list;
  const size_t member = index_of(disk.peer);
  if (member == voters_.size()) return;
  if (member == 0) founding_token_ = disk.founding_token;
  see(member, {State::kWaiting, disk.log, disk.ballot, disk.log.empty(), true});
}

size_t Conference::index_of(const Address& peer) const {
  return std::ranges::find(voters_, peer, &ListedMember::peer) - voters_.begin();
}

Task<> Conference::look_at(size_t member) {
  const bool running = co_await knock_at(voters_[member].endpoint) == PortState::kOpen;
  try {
    if (!running) co_return hear(co_await rpc_.call(voters_[member].peer, CompareDisksRequest{own_}, 2s));
  } catch (const Error& error) {
    spdlog::debug("{}: {}", voters_[member].peer, error.what());
  }
  EtcdPeerView view = members_[member];
  view.state = running ? State::kRunning : State::kSilent;
  see(member, view);
}

}  // namespace varve
