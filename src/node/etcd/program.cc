#include "node/etcd/program.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/local/datagram_protocol.hpp>
#include <csignal>

#include "base/io/descriptor.h"
#include "base/runtime/child.h"
#include "base/runtime/event_loop.h"
#include "config/text.h"
#include "node/etcd/member_list.h"
#include "node/etcd/revoked.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

// Meanwhile the other members take this one for stopped. What has lived so long is catching up, or has no
// quorum.
constexpr Duration kLongestTrial = 5s;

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

// etcd parses all its flags before it looks at this one.
Task<bool> is_understood(CommandLine command) {
  command.emplace_back("--version");
  Child etcd(std::move(command), {.output = "/dev/null", .inherited = etcd_environment()});
  co_return co_await etcd.wait() == 0;
}

// Before 3.6 etcd knows only the first spelling, and from 3.7 on only the second.
Task<> add_once_experimental(CommandLine& words, std::string flag) {
  for (const char* prefix : {"--experimental-", "--"}) {
    words.push_back(prefix + flag);
    if (co_await is_understood(words)) co_return;
    words.pop_back();
  }
  throw Error(ErrorCode::kFailed,
              "the installed etcd refuses its flags, so this member and its disk stay as they are: install a "
              "release from 3.4.23 to 3.7. The command was: {} --{}",
              fmt::join(words, " "), flag);
}

// Unlike a Child, it dies with this process. Alone it would keep the member's port and disk.
pid_t start_bound_child(CommandLine command, const Environment& environment, const Descriptor& output) {
  const ExecList arguments(std::move(command));
  const ExecList variables(environment);
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw_errno("cannot run etcd");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(output.number(), STDOUT_FILENO);
  dup2(output.number(), STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  if (getppid() == parent) execvpe(*arguments.get(), arguments.get(), variables.get());
  kill(getpid(), SIGKILL);
  _exit(1);
}

}  // namespace

Environment etcd_environment() {
  Environment ours = own_environment();
  Environment needed;
  for (const char* name : {"PATH", "TZ", "NOTIFY_SOCKET", "ETCD_UNSUPPORTED_ARCH", "GOMAXPROCS"})
    needed.insert(ours.extract(name));
  // Each heartbeat wakes Go's idle threads, which then spin. Two carry what Varve asks of a member.
  needed.emplace("GOMAXPROCS", "2");
  return needed;
}

void write_member_certificate(const EtcdConfig& config) {
  write_private_file(config.data_dir / "tls" / "member.pem",
                     config.credentials.certificate + config.credentials.key);
}

Task<CommandLine> prepare_etcd_program(const EtcdConfig& config) {
  const fs::path tls = config.data_dir / "tls";
  fs::create_directories(tls);
  write_private_file(tls / "ca.pem", config.credentials.authority);
  write_member_certificate(config);
  CommandLine words = {
      "etcd", "--data-dir=" + config.data_dir.string(),
      "--listen-peer-urls=" + url_of(listen_address(config.member)),
      "--initial-advertise-peer-urls=" + url_of(config.member), "--pre-vote", "--heartbeat-interval=50",
      fmt::format("--election-timeout={}", choose_election_timeout(config.data_dir).count()),
      // Old revisions fill the quota, and by count they would be dropped only every five minutes.
      "--auto-compaction-mode=periodic", "--auto-compaction-retention=30s",
      "--quota-backend-bytes=8000000000", "--snapshot-count=10000", "--logger=zap",
      fmt::format("--max-request-bytes={}", kMaxTransactionBytes),
      // At "warn" it logs a line for every request through its gateway.
      "--log-level=error",
      // The strict check refuses to replace a member while any other is down, or has just connected.
      "--strict-reconfig-check=false"};
  for (const std::string side : {"--", "--peer-"}) {
    words.insert(words.end(),
                 {side + "client-cert-auth", side + "trusted-ca-file=" + (tls / "ca.pem").string(),
                  side + "cert-file=" + (tls / "member.pem").string(),
                  side + "key-file=" + (tls / "member.pem").string()});
  }
  std::ranges::copy(revocation_flags(config), std::back_inserter(words));
  co_await add_once_experimental(
      words, fmt::format("watch-progress-notify-interval={}ms", Etcd::kWatchProgressEvery.count()));
  // A machine may send from any of its addresses. It is the certificate that admits a caller.
  co_await add_once_experimental(words, "peer-skip-client-san-verification");
  co_return words;
}

// etcd tells its supervisor that it is ready once it has applied an entry of its own, and so all before it.
Task<bool> try_etcd(CommandLine command, fs::path log) {
  using Datagrams = boost::asio::local::datagram_protocol;
  const std::string name = fmt::format("varve-etcd-{:016x}", runtime().random());
  Datagrams::socket ready(EventLoop::current().context(), Datagrams::endpoint('\0' + name));
  Environment environment = etcd_environment();
  environment["NOTIFY_SOCKET"] = "@" + name;
  command.push_back("--listen-client-urls=" + url_of("127.0.0.1:0"));
  const pid_t etcd =
      start_bound_child(std::move(command), environment, Descriptor(log, O_WRONLY | O_CREAT | O_TRUNC));
  int status = 0;
  for (const Instant end = now() + kLongestTrial; ready.available() == 0 && now() < end;) {
    if (waitpid(etcd, &status, WNOHANG) == etcd) {
      if (WIFEXITED(status)) co_return false;
      throw Error(ErrorCode::kFailed, "etcd was ended by signal {} as it started", WTERMSIG(status));
    }
    co_await sleep_for(5ms);
  }
  kill(etcd, SIGKILL);
  waitpid(etcd, &status, 0);
  co_return true;
}

}  // namespace varve
