// The part of ClusterClock that gives other machines its clocks, and hears what they remember of them.
#include "node/log/clock_exchange.h"

#include <spdlog/spdlog.h>

#include "node/log/cluster_clock.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

// Readers and shippers wait for it.
constexpr Duration kWitnessPatience = 100ms;

// After so many readings in a row without an answer, they no longer wait for that node.
constexpr uint64_t kReadingsToBeSilent = 3;

}  // namespace

void ClusterClock::serve(RpcServer& server) {
  server.handle<ClockRequest>({Role::kNode},
                              [this](Identity caller, ClockRequest request) -> Task<ClockReply> {
                                const uint64_t life = request.clock.run.life;
                                ClockReply reply{.is_checked = is_checked(),
                                                 .echoes = echoes_.echo(caller.name, life, request.checked),
                                                 .reports_tag = reading_.life + steps_.witness().version()};
                                echoes_.hear(caller.name, life, request.clock.steady_time);
                                if (reply.reports_tag != request.reports_tag)
                                  reply.reports = steps_.witness().reports();
                                reply.clock = sample();
                                reply.wall_time = runtime().wall_time();
                                co_return reply;
                              });
  server.handle<ReportStepsRequest>({Role::kHost},
                                    [this](Identity caller, ReportStepsRequest request) -> Task<bool> {
                                      steps_.hear_reports(caller.name, request.reports);
                                      co_return true;
                                    });
}

ClockSample ClusterClock::sample() {
  const Duration date = echoes_.date_message();
  return {{reading_.life, reading_.stepped}, date, Timestamp(date + offset_)};
}

Task<ClockReply> ClusterClock::read_clock(RpcClient& rpc, NodeName node, Duration patience) {
  Exchange& exchange = exchanges_[node];
  const ClockRequest request{sample(), exchange.checked, exchange.reports_tag};
  const Instant asked = now();
  ClockReply reply;
  try {
    reply = co_await rpc.call(directory_.address_of(node), request, patience);
  } catch (const Error&) {
    ++exchange.unanswered;
    throw;
  }
  exchange.unanswered = 0;
  exchange.checked = std::max(exchange.checked, request.clock.steady_time);
  echoes_.hear(node, reply.clock.run.life, reply.clock.steady_time);
  for (const Duration date : reply.echoes) hear_echo(reading_.life, date);
  if (reply.is_checked) steps_.hear_time(node, reply.clock);
  steps_.hear_reports("", reply.reports);
  if (survive_delay(reply.reports, now() - asked)) exchange.reports_tag = reply.reports_tag;
  co_return reply;
}

void ClusterClock::hear_echo(uint64_t life, Duration date) {
  const std::optional<Instant> after = life == reading_.life ? echoes_.forgotten_after(date) : std::nullopt;
  if (!after || std::exchange(forgotten_after_, after) == after) return;
  spdlog::error("this machine has gone back in time: another one has heard what it no longer knows of");
  note_standstill(*after);
  upset_at_ = now();
  compared_.notify();
}

// It leaves `peers_` to the rounds, which must see a gain for themselves.
Task<> ClusterClock::ask_witness(RpcClient& rpc, NodeName node, Peer known) {
  const Instant asked = now();
  const ClockSample clock = (co_await read_clock(rpc, node, kWitnessPatience)).clock;
  const Duration gain = offset_of(Timestamp(clock.steady_time), now()) - (known.offset - known.over_steady);
  if (clock.run.life != known.life) co_return;
  Instant& even_at = exchanges_[node].even_at;
  if (gain <= kTimeTolerance + known.round_trip) {
    even_at = asked;
    co_return;
  }
  note_standstill(std::max(known.read_at - known.round_trip, even_at));
  raise_alarm();
}

// One look serves all the logs that wait for it.
Task<> ClusterClock::ask_witnesses(Timestamp label) {
  const Instant since = std::min(now(), Instant(offset_of(label, Instant(offset_))));
  watch_store();
  note_awake();
  const auto turn = co_await witness_turn_.acquire();
  std::vector<std::pair<NodeName, Peer>> unasked;
  for (const auto& [node, peer] : peers_) {
    if (node == self_ || directory_.nodes().find(node) == nullptr) continue;
    const Exchange& exchange = exchanges_[node];
    if (exchange.looked_at <= since && exchange.unanswered < kReadingsToBeSilent)
      unasked.emplace_back(node, peer);
  }
  const Instant began = now();
  RpcClient anew(rpc_.network());  // Going back spoils the connections to just those that have heard more.
  co_await parallel_for(unasked.size(), unasked.size() + 1, [&](size_t index) -> Task<> {
    const auto& [node, known] = unasked[index];
    for (RpcClient* rpc : {&rpc_, &anew}) {
      try {
        co_await ask_witness(*rpc, node, known);
        break;
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): silence shows nothing.
      }
    }
    exchanges_[node].looked_at = began;
  });
}

}  // namespace varve
