#include "node/log/cluster_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/util/units.h"

namespace varve {
namespace {

constexpr size_t kWitnesses = 4;
constexpr size_t kReadingsAtOnce = 32;
constexpr Duration kLongestUsefulReading = 500ms;

// This close to the others, a node's own clock is the best that it can know.
constexpr Duration kAgreement = 5ms;

// Witnesses can move the time this far from where all nodes last put it.
constexpr Duration kLargestNudge = 20ms;

// A node that has just started waits for most nodes to agree, and then goes by those that answer. The more
// nodes there are, the longer they take to come back from a power cut.
constexpr Duration kWaitForEachNode = 3s;
constexpr Duration kLongestWait = 1min;

// A survey calls every node, so those that follow each other come further and further apart.
constexpr Duration kLongestBetweenSurveys = 1min;

// Two monotonic clocks part by less than one part in this many.
constexpr int kDriftBound = 1000;
constexpr size_t kStandstillsKept = 16;

constexpr Duration kWakeEvery = 250ms;
constexpr Duration kShortestLeap = 3 * kWakeEvery;

Duration own_offset() { return runtime().wall_time().time_since_epoch() - now().time_since_epoch(); }

// A tie goes to the earlier clock: a log never comes back from the future.
Duration median_of(std::vector<Duration> offsets) {
  std::ranges::sort(offsets);
  return offsets[(offsets.size() - 1) / 2];
}

}  // namespace

ClusterClock::ClusterClock(NodeName self, Directory& directory, RpcClient& rpc, const ObjectStore* store)
    : self_(std::move(self)), directory_(directory), rpc_(rpc), store_clock_(store), offset_(own_offset()) {
  tasks_.spawn(run());
  tasks_.spawn(watch());
}

Duration ClusterClock::leapt() const {
  const Duration asleep = now() - last_awake_;
  return asleep > kShortestLeap ? leapt_ + asleep : leapt_;
}

Task<> ClusterClock::watch() {
  while (true) {
    co_await sleep_for(kWakeEvery);
    leapt_ = leapt();
    last_awake_ = now();
    if (const auto lead = read().store_lead; checked_ && lead && abs(*lead) <= kDiffersFromStore)
      store_agreed_at_ = time() - (now() - store_clock_.heard_at());
  }
}

Task<> ClusterClock::wait_until_checked() {
  while (!checked_) co_await adjusted_.wait();
}

Task<> ClusterClock::run() {
  for (; !checked_; co_await sleep_for(50ms)) co_await survey();
  Instant surveyed = now();
  Duration between_surveys{};
  while (true) {
    co_await sleep_for(1s);
    if (backed_by_most_ && co_await nudge_by_witnesses()) {
      between_surveys /= 2;
    } else if (now() - surveyed >= between_surveys) {
      co_await survey();
      surveyed = now();
      between_surveys = std::min<Duration>((between_surveys * 3 / 2) + 500ms, kLongestBetweenSurveys);
    }
  }
}

// This node's own reading comes last.
Task<std::vector<ClusterClock::Reading>> ClusterClock::read_clocks(std::vector<NodeName> nodes) {
  std::erase(nodes, self_);
  std::vector<Reading> readings;
  std::map<NodeName, Lead> leads;
  co_await parallel_for(nodes.size(), kReadingsAtOnce, [&](size_t index) -> Task<> {
    try {
      const Instant asked = now();
      const NodeHealth health =
          co_await rpc_.call(directory_.address_of(nodes[index]), HealthRequest{}, kLongestUsefulReading);
      const Duration took = now() - asked;
      if (took > kLongestUsefulReading) co_return;
      // That clock was read at some time in the round trip, so it moves ours only as far as it proves.
      const Duration most = health.wall_time.time_since_epoch() - asked.time_since_epoch();
      Reading& reading = readings.emplace_back(Reading{nodes[index], std::clamp(offset_, most - took, most)});
      const Lead lead{health.life, health.steady_time - asked.time_since_epoch() - lost_, time() - took,
                      health.leapt, leapt()};
      leads[reading.node] = lead;
      const auto last = leads_.find(reading.node);
      if (last == leads_.end() || last->second.life != lead.life) co_return;
      reading.last_read = last->second.read_at;
      reading.gain = lead.most - took - last->second.most - (lead.read_at - reading.last_read) / kDriftBound;
      const Duration leap =
          *reading.gain > 0s ? lead.leapt - last->second.leapt : lead.own_leapt - last->second.own_leapt;
      reading.is_leap = leap * 2 > abs(*reading.gain);
    } catch (const Error&) {  // The other clocks decide.
    }
  });
  const Duration lost_before = lost_;
  make_up_for_standstill(readings, nodes.size() + 1);
  for (auto& [node, lead] : leads) {
    lead.most -= lost_ - lost_before;
    lead.read_at += lost_ - lost_before;
    leads_[node] = lead;
  }
  readings.push_back({self_, own_offset()});
  co_return readings;
}

// One other node is enough if no more answer, and it ran through the time that it has gained. A gain or a
// loss counts only as far as that node's wall clock bears it out.
void ClusterClock::make_up_for_standstill(const std::vector<Reading>& readings, size_t asked) {
  std::vector<Duration> losses;
  Timestamp from;
  size_t parted = 0;
  bool are_leaps = true;
  for (const Reading& reading : readings) {
    if (!reading.gain) continue;
    const Duration ahead = reading.offset - offset_;
    losses.push_back(std::clamp(*reading.gain, std::min<Duration>(ahead, 0s), std::max<Duration>(ahead, 0s)));
    if (abs(losses.back()) <= kLargeClockStep) continue;
    from = std::max(from, reading.last_read);
    are_leaps &= reading.is_leap;
    ++parted;
  }
  if (!checked_ || losses.empty()) return;
  const Duration lost = median_of(std::move(losses));
  if (abs(lost) > kLargeClockStep && are_leaps && parted * 2 <= asked) {
    spdlog::warn("two nodes' clocks have parted by {}, and either may be right",
                 format_rough_duration(abs(lost)));
    backed_by_most_ = false;
    dispute_ = -lost;
    doubted_from_ = doubted_from_.value_or(from);
    doubted_at_ = now();
    return;
  }
  if (lost <= kLargeClockStep) return;
  spdlog::warn("this machine's clocks have stood still for {}", format_rough_duration(lost));
  for (Duration* offset : {&offset_, &surveyed_offset_, &lost_}) *offset += lost;
  note_standstill(from);
}

void ClusterClock::note_standstill(Timestamp from) {
  if (standstills_.size() == kStandstillsKept) standstills_.erase(standstills_.begin());
  // No later record is labelled earlier than its end.
  standstills_.push_back({from, time() - kLargestNudge});
}

// The store decides between two clocks that a leap has parted, if they are far enough apart for it to tell.
bool ClusterClock::does_store_end_doubt() const {
  const std::optional<Duration> lead = read().store_lead;
  return doubted_from_ && dispute_ && abs(*dispute_) > kDiffersFromStore && lead &&
         abs(*lead) < kAgreesWithStore && store_clock_.heard_at() > doubted_at_;
}

// Returns whether they bear the time out.
Task<bool> ClusterClock::nudge_by_witnesses() {
  std::vector<Duration> offsets;
  for (const Reading& reading : co_await read_clocks(witnesses_)) offsets.push_back(reading.offset);
  if (!backed_by_most_ || offsets.size() * 2 <= witnesses_.size() + 1) co_return false;
  if (offsets.size() % 2 == 0) offsets.push_back(offset_);
  const Duration median = median_of(std::move(offsets));
  if (std::chrono::abs(median - surveyed_offset_) > kLargestNudge) co_return false;
  move_to(median);
  co_return true;
}

Task<> ClusterClock::survey() {
  const std::vector<NodeName> nodes = directory_.sample(SIZE_MAX);
  std::vector<Reading> readings = co_await read_clocks(nodes);
  const size_t listed = std::max(nodes.size(), readings.size());
  if (readings.size() == 1) co_return;

  std::vector<Duration> offsets;
  for (const Reading& reading : readings) offsets.push_back(reading.offset);
  // Silent nodes and ties count for a time that most have backed, so only most of all nodes can move it.
  if (backed_by_most_) offsets.resize(listed | 1, offset_);
  const Duration median = median_of(std::move(offsets));
  const auto agrees = [&](const Reading& one) { return abs(one.offset - median) < kLargeClockStep; };
  const size_t agreeing = std::ranges::count_if(readings, agrees);
  backed_by_most_ |= agreeing * 2 > listed;
  const Duration patience = std::min(static_cast<int>(listed) * kWaitForEachNode, kLongestWait);
  if (!backed_by_most_ && readings.size() < listed && now() - started_ < patience) co_return;

  const Duration moved = median - offset_;
  move_to(median);
  if (doubted_from_ && moved > kLargeClockStep) note_standstill(*doubted_from_);
  surveyed_offset_ = offset_;
  dispute_.reset();
  if (!backed_by_most_ && agreeing * 2 <= readings.size()) {
    const auto distance = [own = own_offset()](const Reading& other) { return abs(own - other.offset); };
    dispute_ = own_offset() - std::ranges::max(readings, {}, distance).offset;
  }
  if (does_store_end_doubt()) {
    backed_by_most_ = true;
    dispute_.reset();
  }
  if (!dispute_) doubted_from_.reset();
  readings.pop_back();
  choose_witnesses(std::move(readings));
  checked_ = true;
  adjusted_.notify();
}

// They stay the same until the next survey, so that a node keeps few connections for its clock.
void ClusterClock::choose_witnesses(std::vector<Reading> readings) {
  for (size_t left = readings.size(); left > 1; --left)
    std::swap(readings[left - 1], readings[runtime().random() % left]);
  std::ranges::stable_sort(
      readings, {}, [&](const Reading& one) { return std::chrono::abs(one.offset - offset_) / kAgreement; });
  readings.resize(std::min(readings.size(), kWitnesses));
  witnesses_.clear();
  for (const Reading& reading : readings) witnesses_.push_back(reading.node);
}

void ClusterClock::move_to(Duration offset) {
  const Timestamp before = time();
  const Duration own = own_offset();
  offset_ = std::chrono::abs(own - offset) <= kAgreement ? own : offset;
  if (abs(time() - before) <= kLargeClockStep) return;
  leads_.clear();  // The step may have made up for a standstill.
  if (checked_) last_step_ = ClockStep{before, time()};
}

ClockReading ClusterClock::read() const {
  ClockReading reading{.time = time(),
                       .is_disputed = dispute_.has_value(),
                       .standstills = standstills_,
                       .store_agreed_at = store_agreed_at_,
                       .doubted_from = doubted_from_};
  if (const auto offset = store_clock_.offset()) reading.store_lead = *offset - offset_;
  return reading;
}

ClockReading ClusterClock::read_since(Duration& offset) const {
  const Duration moved = this->offset() - std::exchange(offset, this->offset());
  ClockReading reading = read();
  if (abs(moved) > kLargeClockStep) reading.step = {reading.time - moved, reading.time};
  // An idle log hears of it late.
  if (moved > kLargeClockStep && last_step_ &&
      abs(last_step_->to - last_step_->from - moved) < kLargeClockStep)
    reading.step = last_step_;
  return reading;
}

ClockReading ClusterClock::read_after(Timestamp last_record) const {
  ClockReading reading = read();
  reading.steady_from = start_time();
  if (last_step_) reading.steady_from = std::max({*reading.steady_from, last_step_->from, last_step_->to});
  if (last_step_ && last_record < last_step_->to - kLargeClockStep &&
      reading.time >= last_step_->to - kLargeClockStep)
    reading.step = last_step_;
  return reading;
}

Duration ClusterClock::own_error() const { return dispute_.value_or(own_offset() - offset_); }

}  // namespace varve
