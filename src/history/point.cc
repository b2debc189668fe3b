#include "history/point.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "base/util/names.h"
#include "base/util/units.h"
#include "history/last_change.h"
#include "history/point_refusal.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/clock_readings.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr Duration kClockSlack = 500ms;  // A time this far ahead is waited for.
constexpr Duration kWaitForVouch = 3s;
constexpr Duration kWaitForDoubt = 10s;  // From a restart of every copy, for running splitters to reconnect.
constexpr Duration kWaitForLeader = 3s;  // For a shipped moment, which can be read without one.
constexpr Duration kWaitForVerdict = 30s;  // Two searches of the store's clock, and the pauses before them.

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
// nothing back, since the others' writes are saved meanwhile: a moment of it is given, to be refused. But
// if the copy has ended, and something else holds its end back, waiting for it is no way on.
Task<Timestamp> last_point_until(Source& source, const Catalogue& catalogue, Timestamp time,
                                 GroupState state) {
  const Outage* copy = find_outage(state.first_copies, std::min(time, state.settled_until()));
  if (copy == nullptr || !copy->to || *copy->to <= state.settled_until()) state.judge_only({});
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
  std::exception_ptr refusal;
  try {
    co_await check_against(source, *catalogue, time, catalogue->state, true);
    co_return time;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotRetained) throw;
    refusal = std::current_exception();
  }
  const auto kept = co_await source.look_back_for(time);
  if (kept == catalogue) std::rethrow_exception(refusal);
  for (const GroupState* state : {&catalogue->state, &kept->state})
    co_await check_against(source, *kept, time, *state, true);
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
  const auto unchecked = std::ranges::find_if(
      state.volumes, [&](const auto& entry) { return entry.second.unchecked_since.value_or(time) < time; });
  if (unchecked != state.volumes.end()) {
    caveats.is_unproven = true;
    caveats.warnings.push_back(
        fmt::format("{0}@{1} may not be exact, since the disk of {2} is unproven: it is not yet shown to "
                    "have held its `--from`. See `varve wait {0} --checked`",
                    source.group(), format_time(time), unchecked->second.name));
  } else if (const Outage* stretch = find_outage(unproven, time)) {
    caveats.is_unproven = true;
    caveats.warnings.push_back(
        fmt::format("{}@{} may not be exact, since its log is unproven: it has every write that the "
                    "journals kept, but a host may have made more. Earlier writes may be missing though "
                    "later ones are there. The last proven moment before it is {}",
                    source.group(), format_time(time), format_time(stretch->from)));
  }
  if (source.lacks_note(time)) {
    caveats.is_unproven = true;
    caveats.warnings.push_back(
        fmt::format("{}@{} may not be exact, since its log is unproven: it has every write that the "
                    "journals hold, but etcd does not answer, so nothing shows that they have lost none, or "
                    "that no host has gone on alone. Restore it again once etcd is back to be sure",
                    source.group(), format_time(time)));
  }
  if (const Outage* stretch = find_outage(state.suspect, time)) {
    caveats.warnings.push_back(
        fmt::format("{}@{} may not be exact, since a primary is suspect: history has every saved write, but "
                    "the primary may have been changed behind its splitter's back at some time after {}",
                    source.group(), format_time(time), format_time(stretch->from)));
  }
  for (const auto& [id, volume] : state.volumes) {
    const std::optional<Outage> silence = possible_bypass(state, volume);
    if (!silence || !silence->contains(time)) continue;
    caveats.warnings.push_back(
        fmt::format("{}@{} may not be exact, since a host is silent: it is the group as it was at {}, when "
                    "its host was last heard. It has every saved write, but none that the host has made in "
                    "a bypass since",
                    source.group(), format_time(time), format_time(silence->from)));
    break;
  }
  const std::vector<Outage> unconfirmed = unconfirmed_times(state);
  if (const Outage* stretch = find_outage(unconfirmed, time);
      stretch != nullptr && needs_clock(point, time, state)) {
    caveats.warnings.push_back(
        fmt::format("{}@{} may not be exact, since its time is unconfirmed: it is a whole moment, but no "
                    "second clock has borne out when the writes after {}{} were made, so it may be an "
                    "earlier or a later one of that stretch. A bookmark or a position needs no clock",
                    source.group(), format_time(time), format_time(stretch->from),
                    stretch->to ? " and before " + format_time(*stretch->to) : ""));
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
