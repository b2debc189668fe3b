#include "node/etcd/conference.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/runtime/event_loop.h"
#include "clients/net/address_book.h"
#include "node/etcd/witness.h"

namespace varve {
namespace {

using State = EtcdPeerView::State;

struct CompareDisksRequest {
  static constexpr std::string_view kMethod = "etcd.compare_disks";
  using Reply = MemberDisk;
  MemberDisk disk;
};

EtcdOptions options_for(EtcdConfig config, const MemberList& list) {
  config.endpoints = list.endpoints();
  return etcd_options(config);
}

void explain(EtcdMove wait, const std::filesystem::path& consent) {
  if (wait == EtcdMove::kWaitForOperator) {
    spdlog::warn(
        "this disk is behind, so the missing member alone may have the last changes: start it. If it is "
        "gone, "
        "and no member's disk was put back, run `touch {}`",
        consent.string());
  } else if (wait == EtcdMove::kWaitForNodes) {
    spdlog::info(
        "a member is missing or frozen: waiting for it, even on an empty disk, or for two nodes to confirm "
        "that no change is lost without it");
  } else {
    spdlog::warn(
        "the nodes have seen changes that only the missing member has: start it. If its disk is gone, "
        "restart any other member that runs, and if that does not help, start etcd empty and run `varve "
        "adopt`");
  }
}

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
      network_(config.credentials),
      etcd_(options_for(config, own_.list)) {
  std::filesystem::remove(consent_);  // It was meant for an earlier start.
  hear(own_);
  server_.handle<EtcdSeenRequest>({Role::kNode},
                                  [this](Identity node, EtcdSeenRequest request) -> Task<Done> {
                                    seen_by_nodes_[node.name] = request.committed_index;
                                    co_return Done{};
                                  });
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
  for (EtcdMove said = EtcdMove::kWait; own_.list.version == list_version_; co_await sleep_for(20ms)) {
    if (self == voters_.size()) continue;
    std::vector<uint64_t> seen;
    for (const auto& [node, index] : seen_by_nodes_) seen.push_back(index);
    const EtcdMove move = choose_etcd_move(members_, self, now() - changed_at_, seen);
    if (move == EtcdMove::kFound || move == EtcdMove::kResume) co_return move;
    if (move == EtcdMove::kWaitForOperator && std::filesystem::remove(consent_)) co_return EtcdMove::kResume;
    if (move != EtcdMove::kWait && std::exchange(said, move) != move) explain(move, consent_);
  }
  co_return EtcdMove::kWait;
}

// Where a majority runs and has no quorum, any that does not answer may be the frozen one.
std::vector<Address> Conference::left_out() const {
  const size_t running = std::ranges::count(members_, State::kRunning, &EtcdPeerView::state);
  std::vector<Address> peers;
  for (size_t member = 0; member < voters_.size(); ++member) {
    const EtcdPeerView& view = members_[member];
    const bool is_frozen =
        view.state == State::kRunning && !view.answers && running >= majority_of(voters_.size());
    if (view.state == State::kSilent || is_frozen || keeps_failing(view))
      peers.push_back(voters_[member].peer);
  }
  return peers;
}

void Conference::see(size_t member, EtcdPeerView view) {
  const EtcdPeerView& before = members_[member];
  const bool has_come_back =
      view.state == State::kWaiting && before.state != State::kWaiting && !has_waited_.insert(member).second;
  view.failed_starts = before.failed_starts + (has_come_back ? 1 : 0);
  view.answers = before.answers && view.state == State::kRunning;
  view.is_stopped = before.is_stopped && view.state == State::kSilent;
  if (view != before && !keeps_failing(before)) changed_at_ = now();
  members_[member] = view;
}

void Conference::hear(const MemberDisk& disk) {
  if (disk.list.version > own_.list.version) own_.list = disk.list;
  const size_t member = index_of(disk.peer);
  if (member == voters_.size()) return;
  if (member == 0) founding_token_ = disk.founding_token;
  last_said_[member] = disk.log;
  see(member, {State::kWaiting, disk.log, disk.log.empty()});
}

size_t Conference::index_of(const Address& peer) const {
  return std::ranges::find(voters_, peer, &ListedMember::peer) - voters_.begin();
}

Task<> Conference::look_at(size_t member) {
  const bool running = co_await knock_at(voters_[member].endpoint) == PortState::kOpen;
  // One that has just started on its disk may not answer yet, and has what it last said.
  RaftLogEnd log = running ? last_said_[member] : RaftLogEnd{};
  if (running) see(member, {State::kRunning, log, members_[member].seen_empty});
  bool answers = false;
  try {
    if (running) {
      log.index = std::max(log.index, co_await etcd_.committed_index_of(member));
      last_said_[member] = log;
      answers = true;
    } else {
      co_return hear(co_await rpc_.call(voters_[member].peer, CompareDisksRequest{own_}, 2s));
    }
  } catch (const Error& error) {
    spdlog::debug("{}: {}", voters_[member].peer, error.what());
  }
  see(member, {running ? State::kRunning : State::kSilent, log, members_[member].seen_empty});
  members_[member].answers = answers;
  const bool is_stopped = !running && co_await knock_at(voters_[member].peer) == PortState::kClosed;
  members_[member].is_stopped = is_stopped && members_[member].state == State::kSilent;
}

}  // namespace varve
