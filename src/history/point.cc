#include "history/point.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/util/names.h"
#include "base/util/units.h"
#include "history/last_change.h"
#include "stored/format/clock_readings.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr Duration kClockSlack = 500ms;  // A time this far ahead is waited for.
constexpr Duration kWaitForVouch = 3s;
constexpr Duration kWaitForDoubt = 10s;  // From a restart of every copy, for running splitters to reconnect.
constexpr Duration kWaitForLeader = 3s;  // For a shipped moment, which can be read without one.
constexpr Duration kWaitForPositions = 2s;  // For a refusal, which names its nearest points by time anyway.
constexpr Duration kWaitForVerdict = 30s;   // Two searches of the store's clock, and the pauses before them.

constexpr std::string_view kPositionLabel = "position:";

std::string nearest_points(Timestamp time, const GroupState& state, const Retention& kept) {
  const auto before = point_at_or_before(time, state, kept, Naming::kByTime);
  const auto after = point_at_or_after(time, state, kept, Naming::kByTime);
  if (before && after)
    return fmt::format("The nearest points are {} and {}.", format_time(*before), format_time(*after));
  if (before || after) return fmt::format("The nearest point is {}.", format_time(before ? *before : *after));
  return "The group has no point to restore yet.";
}

// Throws `refusal`, which ends with the nearest points of `time`, and adds their positions.
Task<> refuse(Source& source, Error refusal, Timestamp time, const GroupState& state, const Retention& kept) {
  std::vector<std::string> positions;
  const auto look_up = [&]() -> Task<> {
    std::vector<std::string> found;
    for (const auto point : {point_at_or_before(time, state, kept, Naming::kByTime),
                             point_at_or_after(time, state, kept, Naming::kByTime)}) {
      if (point)
        found.push_back(
            fmt::format("{}{}", kPositionLabel, (co_await last_change(source, {*point})).position));
    }
    positions = std::move(found);
  };
  try {
    co_await with_timeout(kWaitForPositions, "looking positions up", look_up());
  } catch (const Error& error) {
    spdlog::debug("the nearest points have no positions: {}", error.what());
  }
  if (positions.empty()) throw std::move(refusal);
  throw Error(refusal.code(), "{} In the log: {}.", refusal.what(), fmt::join(positions, " and "));
}

std::string how_to_give_up(const std::set<std::string>& hosts, bool is_shipped) {
  return fmt::format(
      "run `varve give-up {}`{}", fmt::join(hosts, " "),
      is_shipped ? fmt::format(" (without a cluster, add `--give-up {}`)", fmt::join(hosts, " --give-up "))
                 : "");
}

// Says whose word `time` waits for, and how to go on.
std::string explain_unsettled(const GroupState& state, Timestamp time, bool is_shipped) {
  std::vector<std::string> volumes;
  std::set<std::string> hosts;
  for (const auto& [id, volume] : state.volumes) {
    if (volume.settled_until(state.time) >= time) continue;
    volumes.push_back(fmt::format("{} on {}", volume.name, volume.awaited_host()));
    hosts.insert(volume.awaited_host());
  }
  return fmt::format(
      "it may be inside a gap, since no splitter has vouched for {}. Start the splitter, or if the "
      "host is gone for good, {}",
      fmt::join(volumes, ", "), how_to_give_up(hosts, is_shipped));
}

std::set<std::string> hosts_withholding(const GroupState& state, Timestamp time) {
  std::set<std::string> hosts;
  for (const auto& [host, stretches] : state.withheld) {
    if (find_outage(stretches, time) != nullptr) hosts.insert(host);
  }
  return hosts;
}

// Nothing unless the first copies of some volumes are why `time` is no point of the others.
std::string explain_copying(const GroupState& state, Timestamp time) {
  std::set<std::string> copied;
  for (const FirstCopy& copy : state.copying) {
    if (copy.when.contains(time)) copied.insert(copy.volume);
  }
  if (copied.empty()) return {};
  std::vector<std::string> others;
  for (const auto& [id, volume] : state.volumes) {
    if (!copied.contains(volume.name)) others.push_back(volume.name);
  }
  constexpr size_t kMostNamed = 8;
  others.resize(std::min(others.size(), kMostNamed));
  return fmt::format("the first copy of {} had not ended{}", fmt::join(copied, ", "),
                     others.empty()
                         ? ""
                         : fmt::format(". To have other volumes at that moment, name them to `varve "
                                       "restore`, as with `--volume {}`",
                                       fmt::join(others, " --volume ")));
}

std::string explain_open_gap(const GroupState& state, const Outage& gap) {
  std::vector<std::string> volumes;
  for (const auto& [id, volume] : state.volumes) {
    if (volume.phase == VolumePhase::kResync)
      volumes.push_back(fmt::format("{} on {}", volume.name, volume.host));
  }
  return fmt::format(
      "protection has lapsed since {}, until a splitter has copied {}, or `varve volume retire` has "
      "taken it out",
      format_time(gap.from), fmt::join(volumes, ", "));
}

// These two can befall a moment that was a point.
bool is_in_gap_or_withheld(const GroupState& state, Timestamp time) {
  return time <= state.time &&
         (find_outage(state.gaps, time) != nullptr || !hosts_withholding(state, time).empty());
}

std::pair<ErrorCode, std::string> explain(Timestamp time, const GroupState& state, bool is_shipped) {
  const Outage* gap = find_outage(state.gaps, time);
  if (time > state.time && (!is_shipped || time > runtime().wall_time()))
    return {ErrorCode::kNotRetained, "it is in the future"};
  if (gap != nullptr && gap->to) {
    return {ErrorCode::kInGap,
            fmt::format("protection lapsed from {} to {}", format_time(gap->from), format_time(*gap->to))};
  }
  if (gap != nullptr) return {ErrorCode::kInGap, explain_open_gap(state, *gap)};
  if (time > state.time) return {ErrorCode::kNotRetained, "it has not reached the store"};
  if (!state.first_point || time < *state.first_point)
    return {ErrorCode::kNotRetained, "it is before the end of the first copy"};
  if (std::string why = explain_copying(state, time); !why.empty()) return {ErrorCode::kNotRetained, why};
  if (const Outage* unfinished = find_outage(state.first_copies, time)) {
    return {ErrorCode::kNotRetained,
            !unfinished->to && state.is_rolling_back()
                ? "a rollback has begun, and has not ended on every volume"
                : "a start after a crash, a rollback, or a new volume's first copy, had not ended"};
  }
  if (time > state.settled_until()) return {ErrorCode::kInGap, explain_unsettled(state, time, is_shipped)};
  if (const auto hosts = hosts_withholding(state, time); !hosts.empty()) {
    return {ErrorCode::kInGap,
            fmt::format("it may lack writes of {}, which never vouched for it. To restore it as unproven, {}",
                        fmt::join(hosts, ", "), how_to_give_up(hosts, is_shipped))};
  }
  return {ErrorCode::kNotRetained, "retention has thinned it away"};
}

// The newest state once `time` is settled, or once it is clear that it will not be soon.
Task<GroupState> wait_until_settled(Source& source, GroupState state, Timestamp time) {
  const Instant began = now();
  while (time > state.settled_until() && time <= state.time + kClockSlack &&
         find_outage(state.gaps, time) == nullptr) {
    const bool has_just_recovered = std::ranges::any_of(state.volumes, [&](const auto& entry) {
      return entry.second.must_vouch() && state.time < entry.second.doubted_at + kWaitForDoubt;
    });
    if (now() - began > (has_just_recovered ? kWaitForDoubt : kWaitForVouch)) break;
    co_await sleep_for(100ms);
    state = (co_await source.status()).state;
  }
  co_return state;
}

// For a point that names its time without a clock.
std::optional<Timestamp> fixed_time(const Point& point, const Catalogue& catalogue) {
  if (const auto* time = std::get_if<Timestamp>(&point)) return *time;
  if (const auto* earlier = std::get_if<Resolved>(&point)) return earlier->time;
  const auto* name = std::get_if<std::string>(&point);
  if (name == nullptr) return std::nullopt;
  if (const Bookmark* bookmark = catalogue.find_bookmark(*name)) return bookmark->time;
  if (catalogue.later_is_damaged) {
    throw Error(ErrorCode::kDamaged,
                "the newest catalogue of {} is damaged or missing, and an older one has no bookmark {}",
                catalogue.group.name, *name);
  }
  if (catalogue.may_lack_bookmarks)
    throw Error(ErrorCode::kUnavailable, "etcd does not answer, and the store has no bookmark {} yet", *name);
  throw Error(
      ErrorCode::kNotFound,
      "group {0} has no bookmark {1}. A point is a bookmark (see `varve bookmark list {0}`), latest, a "
      "time such as 2027-03-01T14:30:00Z, a while ago such as -15m, or a position such as position:1234.",
      catalogue.group.name, *name);
}

// A state for naming the nearest points: it passes over those that are known to be spoiled, if any is left.
GroupState without_spoiled(const Catalogue& catalogue, const GroupState& state, const Retention& kept) {
  GroupState whole = state;
  for (const Outage& spoiled : catalogue.spoiled) insert_stretch(whole.mistimed, spoiled);
  return point_at_or_before(Timestamp::max(), whole, kept, Naming::kByTime) ? whole : state;
}

Error refusal_of(std::string_view group, Timestamp time, const GroupState& state, const Retention& kept,
                 bool is_shipped) {
  if (state.volumes.empty() && !state.first_point)
    return {ErrorCode::kNotRetained, "group {} has no volume {}yet", group,
            is_shipped ? "in the store " : ""};
  const auto [code, reason] = explain(time, state, is_shipped);
  return {code,   "{}@{} cannot be restored: {}. {}", group, format_time(time),
          reason, nearest_points(time, state, kept)};
}

Task<> check_against(Source& source, const Catalogue& catalogue, Timestamp time, const GroupState& state,
                     bool is_shipped) {
  if (point_at_or_before(time, state, {catalogue.timeline.all_since}) == time) co_return;
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue.timeline);
  if (point_at_or_before(time, state, kept) == time) co_return;
  const GroupState whole = without_spoiled(catalogue, state, kept);
  co_await refuse(source, refusal_of(source.group(), time, whole, kept, is_shipped), time, whole, kept);
}

// Bookmarks, positions, `latest` and an alert's last clean moment name records, so no clock affects them.
bool needs_clock(const Point& point, Timestamp time, const GroupState& state) {
  return std::holds_alternative<Duration>(point) ||
         (std::holds_alternative<Timestamp>(point) && time <= state.time);
}

std::optional<Error> clock_refusal(std::string_view group, const Point& point, Timestamp time,
                                   const GroupState& state) {
  const bool counts_back = std::holds_alternative<Duration>(point);
  if (!needs_clock(point, time, state)) return std::nullopt;
  const std::vector<Outage> unplaced = unplaced_times(state);
  const Outage* stretch = find_outage(unplaced, time);
  // Counting back across a step would count time that never passed, or leave out time that did.
  if (stretch == nullptr && counts_back && !unplaced.empty() &&
      unplaced.back().to.value_or(Timestamp::max()) > time)
    stretch = &unplaced.back();
  if (stretch == nullptr) return std::nullopt;
  for (const auto& [volume, alert] : state.live_alerts()) {
    if (!counts_back && alert.last_clean == time) return std::nullopt;
  }
  return Error(
      ErrorCode::kNotRetained,
      "the nodes' clocks stepped or were in dispute, so no time after {}{} says when a write to {} was "
      "made, and none can be counted back across that stretch. A bookmark, a position or latest can name "
      "its moments.",
      stretch->from == Timestamp{} ? "its start" : format_time(stretch->from),
      stretch->to ? " and before " + format_time(*stretch->to) : "", group);
}

// The newest state, once it refuses `point` or no verdict on its time is awaited. A while ago depends on the
// present's too.
Task<GroupState> wait_until_judged(Source& source, Point point, Timestamp time, GroupState state) {
  const bool counts_back = std::holds_alternative<Duration>(point);
  const Timestamp last = counts_back ? state.time : time;
  const Instant deadline = now() + kWaitForVerdict;
  while (needs_clock(point, time, state) && source.is_unjudged(last) &&
         !clock_refusal(source.group(), point, time, state)) {
    if (now() >= deadline) {
      throw Error(ErrorCode::kUnavailable,
                  "the hosts' clocks differ from the nodes', and {} has no verdict on them yet. Try again, "
                  "or name a bookmark, a position or latest",
                  source.group());
    }
    co_await sleep_for(100ms);
    co_await source.ask_leader_for_gaps(kWaitForLeader);
    state = source.newest_state();
  }
  co_return state;
}

Task<> check_clock(Source& source, const Catalogue& catalogue, Point point, Timestamp time,
                   GroupState state) {
  state = co_await wait_until_judged(source, point, time, std::move(state));
  const std::optional<Error> refusal = clock_refusal(source.group(), point, time, state);
  if (!refusal) co_return;
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue.timeline);
  if (point_at_or_before(time, state, kept, Naming::kByTime) == time) throw Error(*refusal);  // Counted back.
  const Error whole(refusal->code(), "{} {}", refusal->what(), nearest_points(time, state, kept));
  co_await refuse(source, whole, time, state, kept);
}

// The last point at or before `time`, or `time` itself if there is none. An added volume's first copy holds
// nothing back, since the others' writes are saved meanwhile: a moment of it is given, to be refused.
Task<Timestamp> last_point_until(Source& source, const Catalogue& catalogue, Timestamp time,
                                 GroupState state) {
  state.judge_only({});
  if (const auto recent = point_at_or_before(time, state, {catalogue.timeline.all_since})) co_return *recent;
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue.timeline);
  co_return point_at_or_before(time, state, kept).value_or(time);
}

// The volumes stay as they are from one change to the next. So a position names the first point of that
// stretch, or else its start, which is then refused.
Task<Timestamp> time_of(Source& source, Position position) {
  const auto catalogue = co_await (source.has_cluster() ? source.reload() : source.catalogue());
  const bool is_in_journals = source.has_cluster() && position > catalogue->state.position;
  const GroupState state = is_in_journals ? (co_await source.status()).state : catalogue->state;
  if (position > state.position && catalogue->later_is_damaged) {
    throw Error(ErrorCode::kDamaged,
                "the newest catalogue of {} is damaged or missing. The rest ends at {}{}", source.group(),
                kPositionLabel, state.position);
  }
  try {
    if (position > state.position) {
      throw Error(ErrorCode::kNotRetained, "{} ends at {}{}",
                  is_in_journals ? "the log" : "what the store has", kPositionLabel, state.position);
    }
    const Mark change = co_await last_change(source, {.position = position});
    if (point_at_or_after(change.time, state, {catalogue->timeline.all_since}) == change.time)
      co_return change.time;
    const Retention kept = co_await load_retention(source.archive().bucket, catalogue->timeline);
    const auto next = point_at_or_after(change.time, state, kept);
    co_return next && (co_await last_change(source, {*next})) == change ? *next : change.time;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotRetained && error.code() != ErrorCode::kInGap) throw;
    throw Error(error.code(), "{0}@{1}{2} cannot be restored: {3}. `varve group show {0}` lists the points.",
                source.group(), kPositionLabel, position, error.what());
  }
}

Position parse_position(std::string_view digits) {
  Position position;
  const auto [end, problem] = std::from_chars(digits.begin(), digits.end(), position.value);
  if (problem != std::errc() || end != digits.end())
    throw Error(ErrorCode::kUsage, "a position is a whole number, as in position:1234, not {:?}", digits);
  return position;
}

Task<Timestamp> resolve_in_store(Source& source, Point point) {
  const auto catalogue = co_await source.catalogue();
  Timestamp time = point_at_or_before(Timestamp::max(), catalogue->state, {}).value_or(catalogue->state.time);
  const Timestamp newest = time;
  if (const auto* ago = std::get_if<Duration>(&point)) time = runtime().wall_time() - *ago;
  if (std::holds_alternative<Latest>(point))
    time = co_await last_point_until(source, *catalogue, catalogue->state.time, catalogue->state);
  time = fixed_time(point, *catalogue).value_or(time);
  if (catalogue->later_is_damaged && (std::holds_alternative<Latest>(point) || time > newest)) {
    throw Error(ErrorCode::kDamaged, "the newest catalogue of {} is damaged or missing. {}", source.group(),
                nearest_points(newest, catalogue->state, {}));
  }
  co_await check_clock(source, *catalogue, point, time, catalogue->state);
  co_await check_against(source, *catalogue, time, catalogue->state, true);
  co_return time;
}

Task<Timestamp> resolve_in_cluster(Source& source, const Point& point) {
  const auto catalogue = co_await source.reload();
  std::optional<Timestamp> time = fixed_time(point, *catalogue);
  // What is shipped and settled needs no leader, but one that answers may know of a gap that is not shipped.
  if (time && point_at_or_before(*time, catalogue->state, {}) == time) {
    co_await source.ask_leader_for_gaps(kWaitForLeader);
    co_await check_no_gap_is_known(source, *time);
    co_await check_clock(source, *catalogue, point, *time, source.newest_state());
    co_await check_against(source, *catalogue, *time, catalogue->state, false);
    co_return *time;
  }
  // A gap is final. A leader only knows better where it ends.
  if (time && *time <= catalogue->state.time && find_outage(catalogue->state.gaps, *time) != nullptr &&
      !co_await source.ask_leader_for_gaps(kWaitForLeader))
    co_await check_against(source, *catalogue, *time, catalogue->state, false);
  GroupState state = (co_await source.status()).state;
  const auto* ago = std::get_if<Duration>(&point);
  time = time.value_or(state.time - (ago == nullptr ? 0s : *ago));
  state = co_await wait_until_settled(source, std::move(state), *time);
  co_await check_clock(source, *catalogue, point, *time, state);
  if (std::holds_alternative<Latest>(point)) {
    source.set_present(*time);
    time = co_await last_point_until(source, *catalogue, *time, state);
  }
  co_await check_against(source, *catalogue, *time, state, false);
  co_await check_no_gap_is_known(source, *time);
  co_return *time;
}

}  // namespace

Point parse_point(std::string_view text) {
  if (text == "latest") return Latest{};
  if (text.starts_with('-')) return parse_duration(text.substr(1));
  if (text.starts_with(kPositionLabel)) return parse_position(text.substr(kPositionLabel.size()));
  if (text.find(':') != std::string_view::npos) return parse_time(text);
  check_name("bookmark", text);
  return std::string(text);
}

GroupPoint parse_group_point(std::string_view text) {
  const size_t at = text.find('@');
  if (at == std::string_view::npos)
    throw Error(ErrorCode::kUsage, "{:?} must name a group and a point, as in shop@latest or shop@-15m",
                text);
  check_name("group", text.substr(0, at));
  return {std::string(text.substr(0, at)), parse_point(text.substr(at + 1))};
}

Task<Timestamp> resolve_point(Source& source, Point point) {
  for (int attempt = 1;; ++attempt) {
    try {
      if (const auto* position = std::get_if<Position>(&point))
        point = Resolved{co_await time_of(source, *position)};
      const bool is_stored = std::holds_alternative<LatestStored>(point);
      const Timestamp time = co_await (source.has_cluster() && !is_stored
                                           ? resolve_in_cluster(source, point)
                                           : resolve_in_store(source, is_stored ? Latest{} : point));
      for (const std::string& warning : caveats_of(source, point, time).warnings) spdlog::warn("{}", warning);
      co_return time;
    } catch (const Error& error) {
      // The list of retained points may have been replaced and collected.
      if (error.code() != ErrorCode::kDamaged || attempt == 3) throw;
    }
    co_await source.reload();
  }
}

Task<bool> names_begun(Source& source, Point point, Begun begun) {
  const auto catalogue = co_await source.catalogue();
  const auto* name = std::get_if<std::string>(&point);
  if (catalogue->group.id != begun.group || (name != nullptr && catalogue->find_bookmark(*name) == nullptr))
    co_return false;
  co_return fixed_time(point, *catalogue) == begun.time;
}

Task<Timestamp> time_ago(Source& source, Duration ago) {
  if (!source.has_cluster()) co_return runtime().wall_time() - ago;
  const GroupState state = (co_await source.status()).state;
  const auto catalogue = co_await source.catalogue();
  co_await check_clock(source, *catalogue, ago, state.time - ago, state);
  co_return state.time - ago;
}

Task<> check_counted_back(Source& source, Timestamp time) {
  const GroupState state = co_await wait_until_judged(source, Duration(), time, source.newest_state());
  if (const auto refusal = clock_refusal(source.group(), Duration(), time, state)) throw Error(*refusal);
}

Caveats caveats_of(const Source& source, const Point& point, Timestamp time) {
  const GroupState& state = source.newest_state();
  Caveats caveats;
  // In the store, a splitter that runs is always a little behind with its vouches.
  const bool is_stored = std::holds_alternative<LatestStored>(point);
  const bool is_latest = is_stored || std::holds_alternative<Latest>(point);
  const Timestamp present = source.has_cluster() && !is_stored                  ? source.present()
                            : state.is_protected() && !time_stands_still(state) ? state.time - kWaitForVouch
                                                                                : state.time;
  if (is_latest && (time < present || state.outage_at(time + 1ns) != nullptr)) {
    caveats.is_held_back = true;
    caveats.warnings.push_back(
        fmt::format("{}@latest is {}, the last proven moment. Any later one is refused: {}", source.group(),
                    format_time(time), explain(time + 1ns, state, !source.has_cluster()).second));
  }
  const std::vector<Outage> unproven = state.unproven_stretches();
  if (const Outage* stretch = find_outage(unproven, time)) {
    caveats.is_unproven = true;
    caveats.warnings.push_back(
        fmt::format("{}@{} is unproven: it has every write that the journals kept, but a host may have made "
                    "more. Earlier writes may be missing though later ones are there. The last proven moment "
                    "before it is {}",
                    source.group(), format_time(time), format_time(stretch->from)));
  }
  if (source.lacks_note(time)) {
    caveats.is_unproven = true;
    caveats.warnings.push_back(fmt::format(
        "{}@{} is unproven: it has every write that the journals hold, but etcd does not answer, so "
        "nothing shows that they have lost none, or that no host has gone on alone. Restore it again once "
        "etcd is back to be sure",
        source.group(), format_time(time)));
  }
  if (const Outage* stretch = find_outage(state.suspect, time)) {
    caveats.warnings.push_back(
        fmt::format("{}@{} is suspect: it has every saved write, but a primary may have been changed "
                    "behind its splitter's back at some time after {}",
                    source.group(), format_time(time), format_time(stretch->from)));
  }
  if (source.may_lack_gaps()) {
    caveats.warnings.push_back(
        fmt::format("{0} has no leader that answers, so a gap that was found lately may be unknown. "
                    "Once it has one, `varve group show {0}` tells whether {1} is in one",
                    source.group(), format_time(time)));
  }
  return caveats;
}

void check_point(std::string_view group, Timestamp time, const GroupState& state, const Retention& kept,
                 bool is_shipped) {
  if (point_at_or_before(time, state, kept) != time) throw refusal_of(group, time, state, kept, is_shipped);
}

Task<> check_point_again(Source& source, const Catalogue& catalogue, Timestamp time) {
  if (source.outlasts_gaps()) {
    if (time >= catalogue.timeline.all_since ||
        (co_await load_retention(source.archive().bucket, catalogue.timeline)).keeps(time))
      co_return;
    throw Error(ErrorCode::kNotRetained, "{}@{} cannot be read: retention has thinned it away",
                source.group(), format_time(time));
  }
  // What a catalogue withholds may have been given up since, so that is for check_no_gap_is_known().
  const Outage* gap = find_outage(catalogue.state.gaps, time);
  if (time < catalogue.timeline.all_since || (gap != nullptr && time <= catalogue.state.time))
    co_await check_against(source, catalogue, time, catalogue.state, true);
}

Task<> check_no_gap_is_known(Source& source, Timestamp time) {
  if (source.outlasts_gaps()) co_return;
  if (!is_in_gap_or_withheld(source.newest_state(), time)) co_return;
  const GroupState state = source.newest_state();
  const auto catalogue = co_await source.catalogue();
  check_point(source.group(), time, state, {catalogue->timeline.all_since}, false);
}

}  // namespace varve
