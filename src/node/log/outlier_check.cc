#include "node/log/outlier_check.h"

#include <spdlog/spdlog.h>

#include "protocol/timeouts.h"

namespace varve {
namespace {

constexpr Duration kBetweenSamples = 50ms;
constexpr Duration kBetweenJudgements = 250ms;
constexpr Duration kTriesDiskFor = 1s;
constexpr size_t kNodesToAsk = 12;

// A delay stands out if it is over both of these, for this long.
constexpr Duration kHarmless = 40ms;
constexpr int kTimesUsual = 4;
constexpr Duration kConfirmation = 1s;

// A node that is slow from its own load would only pass the trouble on with its logs. So each MB/s by which
// it is clearly busier than the others excuses some delay.
constexpr double kClearlyBusier = 1.5;
constexpr Duration kExcusedByMegabyte = 5ms;

// It must seem well for this long before it takes logs again. Some faults show only under load.
constexpr Duration kFirstProbation = 30s;
constexpr Duration kLongestProbation = 32min;
constexpr int kProbationGrowth = 4;

constexpr Duration kLoadInEcho = 125ms;
constexpr size_t kSmallestEcho = 128 * kKiB;
constexpr size_t kLargestEcho = 1 * kMiB;
constexpr Duration kEchoTimeout = 1s;

constexpr size_t kLargerThanAnyPacket = 9 * kKiB;
constexpr Duration kBetweenLargePackets = 2s;

// A starved processor delays the other two, so it comes first.
constexpr std::array kParts{std::pair(NodePart::kProcessor, &Delays::processor),
                            std::pair(NodePart::kDisk, &Delays::disk),
                            std::pair(NodePart::kLink, &Delays::link)};

// What two thirds of them do not exceed.
template <class Figure>
Figure usual_of(std::vector<Figure> figures) {
  std::ranges::sort(figures);
  return figures.at(((2 * figures.size()) - 1) / 3);
}

}  // namespace

std::optional<SlowPart> find_slow_part(const Delays& own, double load,
                                       const std::vector<NodeHealth>& others) {
  for (const auto& [part, delay] : kParts) {
    std::vector<Duration> delays;
    std::vector<double> loads;
    for (const NodeHealth& other : others) {
      if (part == NodePart::kDisk && other.delays.disk == 0s) continue;
      delays.push_back(other.delays.*delay);
      loads.push_back(other.load());
    }
    if (delays.empty()) continue;
    const Duration usual = usual_of(delays);
    const double megabytes = std::max(0.0, load - (kClearlyBusier * usual_of(loads))) / 1e6;
    const Duration of_processor = part == NodePart::kDisk ? 2 * own.processor : 0s;
    if (own.*delay - of_processor >
        std::max(kHarmless, kTimesUsual * usual) + (megabytes * kExcusedByMegabyte))
      return SlowPart{part, own.*delay, usual};
  }
  return std::nullopt;
}

OutlierCheck::OutlierCheck(LogContext& context, std::function<double()> load)
    : context_(context), load_(std::move(load)) {
  tasks_.spawn(measure());
  tasks_.spawn(repeat("comparing this node with others", kBetweenJudgements, [this] { return judge(); }));
  tasks_.spawn(keep_trying_large_packets());
}

bool OutlierCheck::has_stalling_disk() const { return slow_part_ && repeated_.disk > kCopyIsLate; }

void OutlierCheck::keep_trying_disk() { tries_disk_until_ = now() + kTriesDiskFor; }

Task<> OutlierCheck::measure() {
  while (true) {
    // At a fixed pace, every sample could fall at the end of a stall that has a period.
    const Instant due =
        now() + (kBetweenSamples / 2) + Duration(runtime().random() % kBetweenSamples.count());
    co_await sleep_until(due);
    processor_.note(now() - due);
    disk_.note(context_.journal.take_longest_write());
    if (now() < tries_disk_until_) context_.journal.try_disk();
    repeated_ = read(&DelayMeter::repeated);
  }
}

// A wait between two nodes is their link's as far as their disks and processors do not explain it. It is at
// this end if most peers have it.
Delays OutlierCheck::read(Duration (DelayMeter::*figure)() const) const {
  Delays own{(processor_.*figure)(), (disk_.*figure)(), (echoes_.*figure)()};
  std::vector<Duration> links;
  context_.peers.for_each_up([&](const NodeHealth& other, const DelayMeter& waits) {
    const Duration at_ends = std::max(own.disk, other.delays.disk) + own.processor + other.delays.processor;
    links.push_back((waits.*figure)() - (2 * at_ends));  // One wait can meet two stalls.
  });
  std::ranges::sort(links);
  if (links.size() >= 2) own.link = std::max(own.link, links[(links.size() - 1) / 2]);
  return own;
}

Task<> OutlierCheck::judge() {
  const bool doubts_disk = repeated_.disk > kHarmless || (slow_part_ && slow_part_->part == NodePart::kDisk);
  if (doubts_disk) keep_trying_disk();
  std::vector<NodeHealth> others;
  if (slow_part_ || std::max({repeated_.processor, repeated_.disk, repeated_.link}) > kHarmless)
    others = co_await ask_others(doubts_disk);
  const size_t nodes = others.size() + 1;
  const size_t aside = std::erase_if(others, [](const NodeHealth& other) { return other.slow_part; });
  const std::optional<SlowPart> found =
      others.empty() ? std::nullopt : find_slow_part(read(&DelayMeter::lasting), load_(), others);

  if (!slow_part_) {
    if (!found || 3 * (aside + 1) > nodes) co_return stands_out_since_.reset();
    if (!stands_out_since_) stands_out_since_ = now();
    if (now() - *stands_out_since_ >= kConfirmation) step_aside(*found);
    co_return;
  }
  if (found) returns_at_ = now() + probation_;
  if (now() >= returns_at_) {
    spdlog::info("this node is no slower than the others now, so it takes logs again");
    slow_part_.reset();
  } else if (slow_part_->part == NodePart::kLink && !others.empty()) {
    co_await try_link(others[runtime().random() % others.size()].name);
  }
}

// Those that could take its logs.
Task<std::vector<NodeHealth>> OutlierCheck::ask_others(bool about_disks) {
  std::vector<NodeName> nodes = context_.directory.sample(kNodesToAsk);
  std::erase_if(nodes,
                [&](const NodeName& node) { return node == context_.self || context_.is_draining(node); });
  for (const NodeName& node : nodes) {
    if (about_disks) context_.peers.ask_to_try_disk(node);
  }
  // A silent node must not hold the verdict up.
  std::vector<NodeHealth> others =
      co_await context_.peers.probe(nodes, nodes.size() - (nodes.size() / 4), kPingInterval);
  std::erase_if(others, [](const NodeHealth& other) { return other.disk_failed || other.disk_full; });
  co_return others;
}

Task<> OutlierCheck::try_link(NodeName other) {
  const Instant began = now();
  try {
    EchoRequest request{Bytes(std::vector<uint8_t>(echo_bytes_))};
    co_await context_.rpc.call(context_.directory.callee(other), std::move(request), kEchoTimeout,
                               Lane::kBulk);
  } catch (const Error&) {  // The time that it took counts all the same.
  }
  echoes_.note((now() - began) / 2);
}

// Pings are small, so they pass a link that has lost its jumbo frames, where no write does. The fault is at
// this end if two peers that answer pings both show it.
Task<> OutlierCheck::keep_trying_large_packets() {
  while (true) {
    std::vector<NodeName> others;
    context_.peers.for_each_up([&](const NodeHealth& other, const DelayMeter&) {
      if (!other.slow_part && !context_.peers.is_silent(other.name)) others.push_back(other.name);
    });
    if (others.size() >= 2 && co_await loses_large_packets_to(others.front()) &&
        co_await loses_large_packets_to(others.back())) {
      echoes_.note(kEchoTimeout);
    } else {
      co_await sleep_for(kBetweenLargePackets);
    }
  }
}

Task<bool> OutlierCheck::loses_large_packets_to(NodeName other) {
  const Instant began = now();
  try {
    EchoRequest request{Bytes(std::vector<uint8_t>(kLargerThanAnyPacket))};
    co_await trials_.call(context_.directory.callee(other), std::move(request),
                          context_.peers.stretched(kPingTimeout));
    co_return false;
  } catch (const Error&) {
    co_return now() - began >= kPingTimeout && !context_.peers.is_silent(other);
  }
}

void OutlierCheck::step_aside(SlowPart part) {
  const bool is_relapse = now() < returns_at_ + kLongestProbation;
  probation_ = is_relapse ? std::min(kProbationGrowth * probation_, kLongestProbation) : kFirstProbation;
  returns_at_ = now() + probation_;
  echo_bytes_ =
      std::clamp(static_cast<size_t>(load_() * to_seconds(kLoadInEcho)), kSmallestEcho, kLargestEcho);
  stands_out_since_.reset();
  slow_part_ = part;
  spdlog::warn("{}, so they take its logs", part.describe(context_.self));
}

}  // namespace varve
