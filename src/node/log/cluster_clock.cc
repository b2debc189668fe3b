#include "node/log/cluster_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/util/units.h"
#include "node/log/middle_clock.h"
#include "node/log/standstill.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

// A round calls every node, so a large cluster has fewer.
constexpr Duration kPauseForEachNode = 80ms;
constexpr Duration kLeastPause = 1s;
constexpr size_t kReadingsAtOnce = 32;
constexpr Duration kLongestUsefulReading = 500ms;

// A node that has just started waits for most nodes to agree this well, and then goes by those that answer.
// The more nodes there are, the longer they take to come back from a power cut.
constexpr Duration kRoughAgreement = 1s;
constexpr Duration kWaitForEachNode = 3s;
constexpr Duration kLongestWait = 1min;

// A process that has not run for a while cannot tell a stall from a leap of its machine's clocks. After a
// long one its time has no more weight than another node's.
constexpr Duration kWakeEvery = 250ms;
constexpr Duration kShortestLeap = 3 * kWakeEvery;
constexpr Duration kLongLeap = 1min;

// A shorter stall is taken for load, unless another clock has gained meanwhile.
constexpr Duration kShortestStandstill = 2s;

// So that a host whose clock races cannot hold writes up.
constexpr Duration kBetweenFalseAlarms = 10s;

std::vector<Duration> offsets_in(const auto& round) {
  std::vector<Duration> offsets;
  for (const auto& [node, peer] : round) offsets.push_back(peer.offset);
  return offsets;
}

size_t count_near(const auto& round, Duration offset, Duration distance) {
  return std::ranges::count_if(
      round, [&](const auto& peer) { return abs(peer.second.offset - offset) <= distance; });
}

}  // namespace

ClusterClock::ClusterClock(NodeName self, uint64_t life, Directory& directory, RpcClient& rpc,
                           ObjectStore* store, Echoes& echoes, MachineMemory memory)
    : self_(std::move(self)),
      directory_(directory),
      rpc_(rpc),
      store_(store),
      echoes_(echoes),
      offset_(wall_offset()),
      borne_out_(time()),
      reading_{.life = life},
      steps_(std::move(memory), [this] {
        ++reading_.version;
        compared_.notify();
      }) {
  tasks_.spawn(run());
  tasks_.spawn(watch());
  tasks_.spawn(follow_outside());
}

bool ClusterClock::is_checked() const { return answered_ == alarms_ && now() - awake_ <= kShortestLeap; }

bool ClusterClock::is_agreed() const { return is_checked() && backed_by_most_ && dispute_ == 0s; }

Task<> ClusterClock::wait_until_checked() {
  while (!is_checked()) co_await compared_.wait();
}

Task<> ClusterClock::watch() {
  while (true) {
    co_await sleep_for(kWakeEvery);
    watch_store();
    note_awake();
  }
}

void ClusterClock::note_awake() {
  const Duration asleep = now() - std::exchange(awake_, now());
  if (asleep <= kShortestLeap) return;
  has_time_ &= asleep <= kLongLeap;
  has_leapt_ = true;
  if (asleep > kShortestStandstill) note_standstill(now() - asleep);
  upset_at_ = now();
  hosts_.forget();
  raise_alarm();
}

void ClusterClock::note_standstill(Instant after) { standstill_ = {time() - (now() - after), now()}; }

void ClusterClock::raise_alarm() {
  ++alarms_;
  alarmed_.notify();
}

void ClusterClock::hear(const std::string& host, Timestamp sent, Duration lead_at_most) {
  const Duration limit = offset_ + std::clamp<Duration>(lead_at_most, -24h, 24h);
  const Duration offset = offset_of(sent, now());
  const std::optional<Instant> heard =
      offset - offset_ > kHostResolution ? hosts_.last_heard(host) : std::nullopt;
  const Duration gain = hosts_.hear(host, offset, limit, offset_);
  if (heard && gain > kHostResolution) note_standstill(*heard);
  if (hosts_.has_news()) weigh_objection();
  if (gain <= kTimeTolerance + margin_) return;
  Instant& heeded_from = false_alarms_.try_emplace(host, now()).first->second;
  if (now() < heeded_from) return;
  heeded_from = now() + kBetweenFalseAlarms;
  raise_alarm();
}

void ClusterClock::hear_copy(const NodeName& node, Timestamp label, Timestamp answered) {
  if (node == self_) return;
  const Timestamp heard = time();
  answered = std::clamp(answered, Timestamp{}, kLatestClock);
  // In a log that is ahead of the clock, a label does not say when its record left.
  const bool is_ahead = label > heard;
  const LeadBounds lead{answered - heard, answered - (is_ahead ? Timestamp{} : label)};
  const auto odd = odd_copies_.find(node);
  const auto peer = peers_.find(node);
  const Duration skew = peer == peers_.end() ? 0s : peer->second.skew;
  if (rules_out(lead, odd == odd_copies_.end() ? skew : odd->second - offset_)) {
    odd_copies_[node] = offset_ + std::clamp<Duration>(0s, lead.least, lead.most);
    raise_alarm();
  } else if (!is_ahead && answered_ == alarms_) {
    witness_ = {node, label, answered};
  }
}

bool ClusterClock::rules_out(LeadBounds bounds, Duration lead) const {
  return std::max(bounds.least - lead, lead - bounds.most) > kTimeTolerance + margin_;
}

Task<> ClusterClock::confirm(GroupState log) {
  if (!is_checked()) co_await with_timeout(1s, "reading another node's clock", wait_until_checked());
  if (has_news_for(log) && unplaced_with_news(log) != unplaced_times(log))
    throw Error(ErrorCode::kUnavailable, "the clocks changed meanwhile");
}

std::vector<Outage> ClusterClock::unplaced_with_news(GroupState log) const {
  add_reading(log, read_for(log, std::max(time(), log.time + 1ns)));
  return unplaced_times(log);
}

Task<> ClusterClock::run() {
  while (true) {
    const uint64_t alarms = alarms_;
    const uint64_t version = reading_.version;
    const Timestamp began = time();
    const std::vector<NodeName> nodes = directory_.sample(SIZE_MAX);
    Round round = co_await read_clocks(nodes);
    const size_t listed = std::max(nodes.size(), round.size());
    const Duration median = medians_of(offsets_in(round)).first;
    backed_by_most_ |= round.size() > 1 && count_near(round, median, kRoughAgreement) * 2 > listed;
    const Duration patience = std::min(static_cast<int>(listed) * kWaitForEachNode, kLongestWait);
    if (round.size() > 1 && (backed_by_most_ || round.size() == listed || now() - started_ >= patience)) {
      const Duration offset = offset_;
      follow_skew(round, listed);
      co_await compare(round, listed);
      const size_t agreeing = count_near(round, offset_, kTimeTolerance + margin_);
      if (agreeing * 2 > listed) borne_out_ = began + (offset_ - offset);
      note_skews(round, agreeing * 2 > listed);
      is_behind_store_ &= agreeing * 2 <= listed || alarms != alarms_;
      is_contested_ = agreeing * 2 <= listed && agreeing < round.size();
      if (version == reading_.version) {
        confirmed_ = began;
        has_parted_ &= dispute_ != 0s;
        has_leapt_ &= alarms != alarms_;
      }
      if (std::exchange(answered_, alarms) == alarms_) {
        for (const auto& [node, peer] : round) {
          if (abs(peer.offset - offset_) <= kTimeTolerance) odd_copies_.erase(node);
        }
      }
      odd_copies_[self_] = peers_.at(self_).offset;  // So that unjudged_after() sees it step.
      steps_.hear_time(self_, sample());
      steps_.keep(offset_);
      note_outside();
      weigh_objection();
      compared_.notify();
    } else {
      co_await sleep_for(50ms);
    }
    if (answered_ == alarms_) co_await alarmed_.wait_for(between_rounds());
  }
}

Duration ClusterClock::between_rounds() const {
  const auto listed = static_cast<int>(directory_.nodes().all().size());
  return std::clamp(listed * kPauseForEachNode, kLeastPause, kLongestPause);
}

Duration ClusterClock::time_to_notice() const { return between_rounds() + (2 * kLongestUsefulReading); }

std::optional<Timestamp> ClusterClock::overdue_since() const {
  return time() - borne_out_ > time_to_notice() ? std::optional(borne_out_) : std::nullopt;
}

// One round speaks for all the logs of a lost leader.
Task<> ClusterClock::compare_after(Timestamp label) {
  label = std::min(label, time());  // A log may be ahead of the clock.
  co_await wait_until_checked();
  if (borne_out_ >= label) co_return;
  raise_alarm();
  co_await wait_until_checked();
}

ClockWord ClusterClock::word() const {
  return {
      time(),      margin_ + widest_skew(), runtime().wall_time(), time() - (now() - started_), borne_out_,
      last_pause_, last_standstill()};
}

// A node that has restarted has a new time, but its machine's clock may still show the error.
std::optional<Timestamp> ClusterClock::wrong_since(const HeardClock& heard, Timestamp label,
                                                   Timestamp fallback) const {
  const auto& [word, asked, answered] = heard;
  label = std::min(label, std::clamp(word.time, Timestamp{}, kLatestClock));
  if (const auto& pause = word.last_pause;
      pause && pause->from < label && label - time_to_notice() < pause->to)
    return pause->from;
  const bool has_restarted = word.started > label;
  const Timestamp read = has_restarted ? word.wall_time : word.time;
  const Duration margin = has_restarted
                              ? kOrdinarySkew
                              : std::clamp<Duration>(word.margin, 0s, kLongestUsefulReading) + widest_skew();
  const LeadBounds offset{offset_of(read, answered) - margin, offset_of(read, asked) + margin};
  if (!is_contested_ && !rules_out(offset, offset_)) return std::nullopt;
  return has_restarted ? fallback : word.borne_out;
}

Task<bool> ClusterClock::has_run_since(Timestamp label) {
  const Timestamp asked = time();
  raise_alarm();
  co_await wait_until_checked();
  co_return borne_out_ + kTimeTolerance >= asked&& label <= asked + kTimeTolerance&& now() - upset_at_ >
      time() - label + kShortestLeap;
}

// Its end is dated afresh, since the time may have been put right meanwhile.
std::optional<Outage> ClusterClock::last_standstill() const {
  if (!standstill_) return std::nullopt;
  const Timestamp noticed(standstill_->noticed.time_since_epoch() + offset_);
  return Outage{standstill_->after, std::chrono::floor<std::chrono::microseconds>(noticed)};
}

std::optional<Timestamp> ClusterClock::standstill_since(Timestamp label) const {
  return began_if_after(last_standstill(), label);
}

// Writes wait for the answer to an alarm. So that round ends as soon as most have borne the time out.
//
// In a dispute, an answer so slow that it fits both sides bears out neither, and counts as silence.
Task<ClusterClock::Round> ClusterClock::read_clocks(std::vector<NodeName> nodes) {
  std::erase(nodes, self_);
  Round round;
  const Duration own = wall_offset();
  round[self_] = update(self_, {.offset = own, .over_steady = own}, own).without_skew(offset_);
  Round undecided;  // Each with the other side's time.
  Signal answered;
  const auto read = [&](size_t index) -> Task<> {
    try {
      const Instant asked = now();
      const ClockReply reply = co_await read_clock(rpc_, nodes[index], kLongestUsefulReading);
      const Peer peer{offset_of(reply.wall_time, asked), now() - asked, reply.clock.run.life,
                      offset_of(reply.wall_time, Instant(reply.clock.steady_time))};
      if (peer.round_trip > kLongestUsefulReading) co_return;
      const Duration earliest = peer.offset - peer.round_trip;
      const Peer known = update(nodes[index], peer, earliest).without_skew(offset_);
      for (const Duration lead : {reading_.least, reading_.most}) {
        const Duration rival = offset_ + lead;
        if (lead == 0s || rival < earliest || rival > peer.offset) continue;
        if (abs(known.offset - offset_) > kTimeTolerance + margin_) continue;
        undecided[nodes[index]] = {
            .offset = rival, .round_trip = peer.round_trip, .possible = {rival, rival}, .is_undecided = true};
        co_return;
      }
      round[nodes[index]] = known;
      answered.notify();
    } catch (const Error&) {  // The other clocks decide.
    }
  };
  const auto enough = [&]() -> Task<> {
    while (answered_ == 0 || answered_ == alarms_ || round.size() < 2 ||
           count_near(round, offset_, kTimeTolerance) * 2 <= nodes.size() + 1)
      co_await answered.wait_for(kLongestUsefulReading / 10);
  };
  co_await race(parallel_for(nodes.size(), kReadingsAtOnce, read), enough());
  // If there is no other answer, the dispute stands as it was, and writes go on.
  if (round.size() == 1 && !undecided.empty()) round.insert(*undecided.begin());
  co_return round;
}

// That clock was read at some time in the round trip, so its offset is from `earliest` to `read.offset`. It
// differs from ours only as far as that proves, and so a slow message costs no time.
ClusterClock::Peer ClusterClock::update(const NodeName& node, Peer read, Duration earliest) {
  const auto [known, is_new] = peers_.try_emplace(node, read);
  Peer& peer = known->second;
  const auto is_possible = [&](Duration offset) { return offset >= earliest && offset <= read.offset; };
  const std::array guesses{is_new ? offset_ : peer.offset, offset_, peers_.at(self_).offset};
  const auto guess = std::ranges::find_if(guesses, is_possible);
  read.possible = {earliest, read.offset};
  read.steady = {earliest - read.over_steady, read.offset - read.over_steady};
  read.offset = guess != guesses.end() ? *guess : std::clamp(offset_, earliest, read.offset);
  if (!is_new && peer.life == read.life) {
    const Duration moved = read.offset - read.over_steady - (peer.offset - peer.over_steady);
    // A step of its wall clock leaves its offset known only to within the round trips.
    const bool has_stepped = abs(peer.over_steady - read.over_steady) > kAgreement;
    const Duration unknown = has_stepped ? peer.round_trip + read.round_trip : 0s;
    const bool has_parted = abs(moved) > kTimeTolerance + unknown;
    has_parted_ |= has_parted;
    if (has_parted) upset_at_ = now();
    if (moved > kTimeTolerance + peer.round_trip + read.round_trip)
      note_standstill(std::max(now() - (time() - confirmed_), exchanges_[node].even_at));
    read.follow(peer);
    read.keeps_pace = peer.keeps_pace && !has_parted && node != self_;
  }
  return peer = read;
}

Task<> ClusterClock::compare(Round round, size_t listed) {
  std::vector<Duration> offsets = offsets_in(round);
  // The silent nodes count for this node's time only if its machine has not been paused. Two others that
  // agree show that, and so does one that has kept pace since most last did.
  const size_t agreeing = count_near(round, offset_, kTimeTolerance + margin_);
  const bool has_run = agreeing > 2 || std::ranges::any_of(round | std::views::values, &Peer::keeps_pace);
  const bool is_held = has_time_ && has_run && (agreeing + listed - round.size()) * 2 > listed;
  if (agreeing * 2 > listed) {
    for (const auto& [node, peer] : round) peers_.at(node).keeps_pace = true;
  }
  auto [least, most] = is_held ? std::pair(offset_, offset_) : medians_of(offsets);
  const auto lead_of = [&](Duration offset) {
    return abs(offset - offset_) > kTimeTolerance + margin_ ? offset - offset_ : 0s;
  };
  const auto has_changed = [&] {
    const auto differs = [](Duration lead, Duration noted) { return abs(lead - noted) > abs(noted) / 4; };
    return differs(lead_of(least), reading_.least) || differs(lead_of(most), reading_.most);
  };

  // Silent nodes and ties count for the time that this node has. If it has none, a tie goes to the earlier
  // clock, since a log never comes back from the future. The store breaks a tie before either.
  if (std::exchange(has_time_, true)) offsets.resize(listed | 1, offset_);
  std::vector<LeadBounds> clocks;
  for (const auto& [node, peer] : round) clocks.push_back(peer.possible);
  clocks.resize(offsets.size(), {offset_, offset_});
  Duration offset = nearest_that_most_allow(medians_of(offsets).first, offsets, clocks);
  if (has_changed()) note_event();
  if (most - least > kStoreResolution) {
    if (has_changed()) co_await ask_store();
    const OutsideLeads outside = read_outside();
    if (decide_for(outside, most - offset_, least - offset_)) offset = most;
    if (decide_for(outside, least - offset_, most - offset_)) offset = least;
  }
  const Duration own = round.at(self_).offset;
  const Duration margin = margin_;
  const Duration before = offset_;
  const bool is_own_new = lead_of(own) != 0s;
  move_to(offset, round);
  // Its own clock is read with no round trip. So if that has lost a tie, a slow answer must not hide the
  // dispute.
  if ((own == least || own == most) && lead_of(own) == 0s) margin_ = std::min(margin_, margin);
  // A slow answer's clock was guessed as near to the old time as it could be. If that is on the side of the
  // new one and allows it, it is no rival.
  if (is_own_new && offset_ == own) {
    for (auto& [node, peer] : round) {
      const bool allows = peer.possible.least <= own && own <= peer.possible.most;
      if (allows && abs(peer.offset - own) < abs(peer.offset - before))
        peer.offset = peers_.at(node).offset = own;
    }
    std::tie(least, most) = medians_of(offsets_in(round));
  }
  if (is_held) least = most = offset_;  // It may have been sharpened, and is no rival of its former self.
  if (has_changed()) {
    ++reading_.version;
    reading_.least = lead_of(least);
    reading_.most = lead_of(most);
    spdlog::warn("the middle clocks of the {} nodes that answer lead the cluster's time by {} s and {} s",
                 round.size(), to_seconds(reading_.least), to_seconds(reading_.most));
  }
  dispute_ = {};
  if (reading_.least != 0s || reading_.most != 0s) {
    dispute_ =
        own - std::ranges::max(offsets_in(round), {}, [&](Duration other) { return abs(own - other); });
  }
}

// A move within what the last round trip left open only sharpens the time.
void ClusterClock::move_to(Duration offset, const Round& round) {
  Duration round_trip{};
  for (const auto& [node, peer] : round) round_trip = std::max(round_trip, peer.round_trip);
  const Duration own = peers_.at(self_).offset;
  const bool is_own = abs(own - offset) <= kAgreement;
  const Duration move = (is_own ? own : offset) - offset_;
  const bool is_step = abs(move) > kTimeTolerance + margin_;
  if (is_step && answered_ != 0) {
    spdlog::warn("{} by {}",
                 has_parted_ ? "this machine's clocks were off" : "most nodes' clocks have stepped",
                 format_rough_duration(abs(move)));
    if (!has_parted_) {
      // The clocks stepped at some time since the last quiet round. read_for() tells the logs.
      reading_.clock = std::clamp(confirmed_, time() - (now() - started_), time()) + move;
      steps_.note_step(move, now() - (time() + move - reading_.clock));
      reading_.time = move < 0s ? time() : Timestamp{};
      // Labels kept to the old clocks until now, but a short step forward was over before that.
      confirmed_ = move < 0s ? time() : std::min(time(), reading_.clock);
      judged_at_ = {};
      judged_lead_ = {};
      if (move < 0s) hosts_.forget();  // A host's greatest offset would outlast its own step.
    }
    // Only a node that has kept pace shows that this one has run. Otherwise it may have been paused, and its
    // clock mended since.
    const bool may_have_paused =
        move > 0s && (has_parted_ || std::ranges::none_of(round | std::views::values, &Peer::keeps_pace));
    if (may_have_paused && !has_parted_) confirmed_ = std::min(confirmed_, borne_out_);
    // A label was not off by that much if a copy, which was not paused with us, had it sooner.
    if (witness_ && abs(witness_->answered - witness_->label) < abs(move) / 2 &&
        round.contains(witness_->node)) {
      const Peer& copy = round.at(witness_->node);
      if (!copy.keeps_pace && abs(copy.offset - offset) < abs(move) / 4)
        confirmed_ = std::max(confirmed_, witness_->label);
    }
    witness_.reset();
    outside_rival_ = {};
    note_event();
    (has_parted_ ? reading_.lost : reading_.stepped) += move;
    // Nothing was labelled after a leap. After a pause it may have been, for a host that was paused too.
    if (!has_parted_ || move > 0s || !(has_leapt_ || now() - awake_ > kShortestLeap)) {
      error_version_ = reading_.version;
      error_after_ = confirmed_;
    }
    if (may_have_paused) last_pause_ = {borne_out_, time() + move};
    has_parted_ = false;
    confirmed_ = time() + move;
  }
  offset_ += move;
  margin_ = is_own ? 0s : is_step ? round_trip : std::min(margin_, round_trip);
}

// The nodes' clocks read otherwise now.
void ClusterClock::note_event() {
  ++reading_.version;
  reading_.after = confirmed_;
  reading_.outside = {};
  event_at_ = upset_at_ = now();
  false_alarms_.clear();
}

Duration ClusterClock::own_error() const { return dispute_ != 0s ? dispute_ : wall_offset() - offset_; }

}  // namespace varve
