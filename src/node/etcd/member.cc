#include "node/etcd/member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/io/descriptor.h"
#include "base/io/local_disk.h"
#include "base/runtime/event_loop.h"
#include "clients/net/address_book.h"
#include "clients/net/rpc.h"
#include "config/text.h"
#include "node/etcd/start_rule.h"
#include "node/etcd/witness.h"

namespace varve {
namespace {

namespace fs = std::filesystem;
using State = EtcdPeerView::State;

// Members that wait to start tell each other about their disks, on the ports that etcd will use for Raft.
struct CompareDisksRequest {
  static constexpr std::string_view kMethod = "etcd.compare_disks";
  using Reply = RaftLogEnd;
  Address from;
  RaftLogEnd log;
};

std::string url_of(const Address& address) { return "https://" + address; }

Task<bool> accepts_connections(Address address) {
  using boost::asio::ip::tcp;
  const IpAddresses numbers = co_await look_up(host_of(address));
  if (numbers.empty()) co_return false;
  const Promise<bool> connected;
  const auto timer = runtime().at(now() + 1s, [connected] { connected.set(false); });
  tcp::socket socket(EventLoop::current().context());
  socket.async_connect({numbers.front(), static_cast<uint16_t>(std::stoi(port_of(address)))},
                       [connected](auto error) { connected.set(!error); });
  co_return co_await connected.get();
}

// A failover waits for an election, which takes one to two timeouts. But none succeeds while a vote, with its
// sync, takes longer than that. The fastest of several syncs counts, so that a busy moment does not.
std::chrono::milliseconds choose_election_timeout(const fs::path& data_dir) {
  constexpr Duration kShortest = 250ms;
  constexpr Duration kLongest = 10s;
  constexpr int kSyncsInTimeout = 3;
  constexpr int kTries = 5;
  Descriptor probe(data_dir / "sync-probe", O_WRONLY | O_CREAT);
  fs::remove(probe.path());
  Duration timeout = kLongest;
  for (int tries = 0; tries < kTries && timeout > kShortest; ++tries) {
    probe.write_from(as_view("probe"), 0);
    const Instant began = now();
    probe.sync();
    timeout = std::clamp(kSyncsInTimeout * (now() - began), kShortest, timeout);
  }
  const auto chosen = std::chrono::ceil<std::chrono::milliseconds>(timeout);
  if (timeout > kShortest) {
    spdlog::warn("this disk is slow to sync, so elections get {} ms until this member is restarted",
                 chosen.count());
  }
  return chosen;
}

// The list of members may be stale, or a change that an earlier try proposed may commit late. Then the member
// to remove is gone, or the one to add is there.
bool may_pass(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kNotFound || code == ErrorCode::kExists;
}

class Preparation {
 public:
  explicit Preparation(const EtcdConfig& config)
      : config_(config),
        self_(std::ranges::find(config.peers, config.member) - config.peers.begin()),
        members_(config.peers.size()) {
    heard_from(self_, read_raft_log_end(config.data_dir));
  }

  // Returns the flags that say how to join.
  Task<std::vector<std::string>> join() {
    spdlog::info("waiting for a majority of etcd's members: {}", fmt::join(config_.peers, ", "));
    Scope tasks;
    tasks.spawn(confer());
    EtcdOptions options = etcd_options(config_);
    if (options.endpoints.size() > 1) options.endpoints.erase(options.endpoints.begin() + self_);
    options.patience = 2s;
    Etcd others(options);
    while (true) {
      try {
        const auto move = co_await race(await_move(), await_quorum(others));
        if (move) co_return co_await start_on_disk(*move);
        // From here on the disk may be disowned, so it must no longer count in the others' choice.
        tasks.cancel();
        co_return co_await rejoin(others);
      } catch (const Error& error) {
        if (!may_pass(error.code())) throw;
        spdlog::warn("cannot rejoin etcd yet: {}", error.what());
        if (tasks.size() == 0) tasks.spawn(confer());
      }
      co_await sleep_for(200ms);
    }
  }

  std::vector<std::string> command(std::vector<std::string> how_to_join) const {
    const fs::path tls = config_.data_dir / "tls";
    fs::create_directories(tls);
    write_private_file(tls / "ca.pem", config_.credentials.authority);
    write_private_file(tls / "member.pem", config_.credentials.certificate + config_.credentials.key);
    const Address& endpoint = config_.endpoints[self_];
    std::vector<std::string> words = {
        "etcd", "--name=" + config_.member, "--data-dir=" + config_.data_dir.string(),
        "--listen-client-urls=" + url_of(listen_address(endpoint)),
        "--advertise-client-urls=" + url_of(endpoint),
        "--listen-peer-urls=" + url_of(listen_address(config_.member)),
        "--initial-advertise-peer-urls=" + url_of(config_.member), "--pre-vote", "--heartbeat-interval=50",
        fmt::format("--election-timeout={}", election_timeout_.count()),
        // Old revisions fill the quota, and by count they would be dropped only every five minutes.
        "--auto-compaction-mode=periodic", "--auto-compaction-retention=30s",
        "--quota-backend-bytes=8000000000", "--snapshot-count=10000", "--logger=zap",
        fmt::format("--max-request-bytes={}", kMaxTransactionBytes), Etcd::watch_progress_flag(),
        // At "warn" it logs a line for every request through its gateway.
        "--log-level=error",
        // The strict check refuses a rejoin for five seconds after any member has connected.
        "--strict-reconfig-check=false"};
    for (const std::string side : {"--", "--peer-"}) {
      words.insert(words.end(),
                   {side + "client-cert-auth", side + "trusted-ca-file=" + (tls / "ca.pem").string(),
                    side + "cert-file=" + (tls / "member.pem").string(),
                    side + "key-file=" + (tls / "member.pem").string()});
    }
    words.insert(words.end(), how_to_join.begin(), how_to_join.end());
    return words;
  }

 private:
  void see(size_t member, EtcdPeerView view) {
    const EtcdPeerView& before = members_[member];
    const bool has_come_back = view.state == State::kWaiting && before.state != State::kWaiting &&
                               !has_waited_.insert(member).second;
    view.failed_starts = before.failed_starts + (has_come_back ? 1 : 0);
    view.answers = before.answers && view.state == State::kRunning;
    if (view != before && !keeps_failing(before)) changed_at_ = now();
    members_[member] = view;
  }

  void heard_from(size_t member, RaftLogEnd log) {
    last_said_[member] = log;
    see(member, {State::kWaiting, log, log.empty()});
  }

  Task<> look_at(size_t member, RpcClient& rpc, Etcd& etcd) {
    const bool running = co_await accepts_connections(config_.endpoints[member]);
    // One that has just started on its disk may not answer yet, and has what it last said.
    RaftLogEnd log = running ? last_said_[member] : RaftLogEnd{};
    if (running) see(member, {State::kRunning, log, members_[member].seen_empty});
    bool answers = false;
    try {
      if (running) {
        log.index = std::max(log.index, co_await etcd.committed_index_of(member));
        last_said_[member] = log;
        answers = true;
      } else {
        const CompareDisksRequest request{config_.member, members_[self_].log};
        co_return heard_from(member, co_await rpc.call(config_.peers[member], request, 2s));
      }
    } catch (const Error& error) {
      spdlog::debug("{}: {}", config_.peers[member], error.what());
    }
    see(member, {running ? State::kRunning : State::kSilent, log, members_[member].seen_empty});
    members_[member].answers = answers;
  }

  Task<> confer() {
    TlsNetwork network(config_.credentials);
    RpcClient rpc(network);
    Etcd etcd(etcd_options(config_));
    RpcServer server;
    server.handle<EtcdSeenRequest>({Role::kNode},
                                   [this](Identity node, EtcdSeenRequest request) -> Task<Done> {
                                     seen_by_nodes_[node.name] = request.committed_index;
                                     co_return Done{};
                                   });
    server.handle<CompareDisksRequest>(
        {Role::kNode}, [this](Identity, CompareDisksRequest request) -> Task<RaftLogEnd> {
          const size_t member = std::ranges::find(config_.peers, request.from) - config_.peers.begin();
          if (member < members_.size()) heard_from(member, request.log);
          co_return members_[self_].log;
        });
    server.start(network.listen(listen_address(config_.member)));
    co_await parallel_for(members_.size(), members_.size(), [&](size_t member) -> Task<> {
      if (member != self_)
        co_await repeat("looking at etcd", 50ms, [&] { return look_at(member, rpc, etcd); });
    });
    co_await sleep_until(Instant::max());
  }

  static void explain(EtcdMove wait) {
    if (wait == EtcdMove::kWaitForNodes) {
      spdlog::info(
          "a member is missing or frozen: waiting for it, even on an empty disk, or for two nodes to confirm "
          "that no "
          "change is lost without "
          "it");
    } else {
      spdlog::warn(
          "the nodes have seen changes that only the missing member has: start it. If its disk is gone, "
          "restart "
          "any other member that runs, and if that does not help, start etcd empty and run `varve adopt`");
    }
  }

  Task<std::optional<EtcdMove>> await_move() {
    for (EtcdMove said = EtcdMove::kWait;;) {
      std::vector<uint64_t> seen;
      for (const auto& [node, index] : seen_by_nodes_) seen.push_back(index);
      const EtcdMove move = choose_etcd_move(members_, self_, now() - changed_at_, seen);
      if (move == EtcdMove::kFound || move == EtcdMove::kResume) co_return move;
      if (move != EtcdMove::kWait && std::exchange(said, move) != move) explain(move);
      co_await sleep_for(20ms);
    }
  }

  static Task<std::optional<EtcdMove>> await_quorum(Etcd& others) {
    while (true) {
      try {
        co_await others.get("quorum");
        co_return std::nullopt;
      } catch (const Error& error) {
        spdlog::debug("the other members have no quorum: {}", error.what());
      }
      co_await sleep_for(100ms);
    }
  }

  Task<std::vector<std::string>> start_on_disk(EtcdMove move) {
    co_await sleep_for(150ms);  // So that our last answers reach the others.
    if (move == EtcdMove::kResume) {
      spdlog::info("etcd has no quorum, and this disk is among the freshest: starting on it");
      co_return std::vector<std::string>{"--initial-cluster-state=existing"};
    }
    spdlog::info("every member's disk is empty: founding a new etcd cluster");
    fs::remove_all(config_.data_dir / "member");
    std::vector<std::string> founders;
    for (const Address& peer : config_.peers) founders.push_back(peer + "=" + url_of(peer));
    co_return std::vector{fmt::format("--initial-cluster={}", fmt::join(founders, ","))};
  }

  Task<std::vector<std::string>> rejoin(Etcd& others) {
    spdlog::info("the other members have a quorum: rejoining as a new member");
    const std::string own_url = url_of(config_.member);
    for (const EtcdMember& member : co_await others.members()) {
      if (std::ranges::count(member.peer_urls, own_url) > 0) co_await others.remove_member(member.id);
    }
    std::vector<std::string> members;
    for (const EtcdMember& member : co_await others.add_member(own_url)) {
      for (const std::string& url : member.peer_urls)
        members.push_back(url.substr(url_of("").size()) + "=" + url);
    }
    fs::remove_all(config_.data_dir / "member");
    co_return std::vector<std::string>{"--initial-cluster-state=existing",
                                       fmt::format("--initial-cluster={}", fmt::join(members, ","))};
  }

  const EtcdConfig& config_;
  std::chrono::milliseconds election_timeout_ = choose_election_timeout(config_.data_dir);
  size_t self_;
  std::vector<EtcdPeerView> members_;
  std::map<size_t, RaftLogEnd> last_said_;
  std::set<size_t> has_waited_;
  std::map<std::string, uint64_t> seen_by_nodes_;
  Instant changed_at_ = now();
};

}  // namespace

EtcdOptions etcd_options(const EtcdConfig& config) {
  return {config.endpoints, config.credentials.authority, config.credentials.certificate,
          config.credentials.key};
}

Task<std::vector<std::string>> prepare_etcd_member(EtcdConfig config) {
  const LocalDisk lock(config.data_dir);
  Preparation preparation(config);
  // A second copy of a running member would take its place in the cluster, and delete its files.
  TlsNetwork(config.credentials).listen(listen_address(config.member));
  fs::permissions(config.data_dir, fs::perms::owner_all);
  co_return preparation.command(co_await preparation.join());
}

}  // namespace varve
