#include "history/point.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "base/util/names.h"
#include "base/util/units.h"
#include "history/last_change.h"
#include "history/older_bypass.h"
#include "history/point_refusal.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/clock_readings.h"
#include "stored/format/doubts.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr Duration kClockSlack = 500ms;  // A time this far ahead is waited for.
constexpr Duration kWaitForVouch = 3s;
constexpr Duration kWaitForDoubt = 10s;  // From a restart of every copy, for running splitters to reconnect.
constexpr Duration kWaitForLeader = 3s;  // For a shipped moment, which can be read without one.
constexpr Duration kWaitForVerdict = 30s;  // Two searches of the store's clock, and the pauses before them.

constexpr std::string_view kLacksNote =
    "neither etcd nor every host answers, so nothing shows that the journals have lost no write";

// Bookmarks, positions, `latest` and an alert's last clean moment name records, so no clock affects them.
bool needs_clock(const Point& point, Timestamp time, const GroupState& state) {
  if (std::holds_alternative<Duration>(point)) return true;
  return std::holds_alternative<Timestamp>(point) && time <= state.time &&
         std::ranges::none_of(state.live_alerts(),
                              [&](const auto& alert) { return alert.second.last_clean == time; });
}

// Writes that arrive late make whole states, but a bookmark or a time among them may be in a bypass.
bool may_be_in_bypass(const Point& point, Timestamp time, const GroupState& state) {
  return std::ranges::any_of(silences(state), [&](const Silence& silence) {
    if (needs_clock(point, time, state)) return time > silence.since;
    const bool is_bookmark = std::holds_alternative<std::string>(point);
    return time != silence.written_at && time > (is_bookmark ? silence.since : silence.whole_until());
  });
}

// How long it is worth waiting for a verdict on `time`. Zero if it has one.
Duration patience_for(const Source& source, const Point& point, Timestamp time, const GroupState& state) {
  if (time > state.time + kClockSlack || find_outage(state.gaps, time) != nullptr) return 0s;
  bool is_open = time > state.settled_until() || source.lacks_note(time) ||
                 (!std::holds_alternative<Latest>(point) && may_be_in_bypass(point, time, state));
  if (needs_clock(point, time, state) && state.unconfirmed_after.value_or(time) < time) return kWaitForDoubt;
  for (const auto& [id, volume] : state.volumes) {
    if (!awaits_proof(volume, time)) continue;
    const bool is_at_work = state.time < volume.clean_at + kWaitForVouch;
    if (is_at_work || (volume.must_vouch() && state.time < volume.doubted_at + kWaitForDoubt))
      return kWaitForDoubt;
    is_open = true;
  }
  return is_open ? kWaitForVouch : 0s;
}

// The newest state once `time` has its verdict, or once it is clear that it will have none soon.
Task<GroupState> wait_until_settled(Source& source, Point point, GroupState state, Timestamp time) {
  for (const Instant began = now(); now() - began < patience_for(source, point, time, state);) {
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
  const GroupState view = source.view_of(state);
  if (point_at_or_before(time, view, {catalogue.timeline.all_since}) == time) co_return;
  const bool lacks_only_note =
      source.lacks_note(time) && point_at_or_before(time, exact_view(state), {}) == time;
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue.timeline);
  if (point_at_or_before(time, view, kept) == time) co_return;
  const GroupState whole = without_spoiled(catalogue, view, kept);
  const Error refusal = lacks_only_note ? refusal_of_doubt(source.group(), time, kLacksNote, whole, kept)
                                        : refusal_of(source.group(), time, whole, kept, is_shipped);
  co_await refuse(source, refusal, time, whole, kept);
}

std::optional<Error> clock_refusal(std::string_view group, const Point& point, Timestamp time,
                                   const GroupState& state) {
  if (!needs_clock(point, time, state)) return std::nullopt;
  const std::vector<Outage> unplaced = unplaced_times(state);
  const Outage* stretch = find_outage(unplaced, time);
  // Counting back across a step would count time that never passed, or leave out time that did.
  if (stretch == nullptr && std::holds_alternative<Duration>(point) && !unplaced.empty() &&
      unplaced.back().to.value_or(Timestamp::max()) > time)
    stretch = &unplaced.back();
  const auto bounds = [](const Outage& times) {
    return fmt::format("after {}{}", times.from == Timestamp{} ? "its start" : format_time(times.from),
                       times.to ? " and before " + format_time(*times.to) : "");
  };
  constexpr std::string_view kWayOn =
      "A bookmark, a position or latest can name its moments, and with `--unproven` a time is taken as "
      "labelled.";
  if (stretch != nullptr) {
    return Error(ErrorCode::kNotRetained,
                 "the nodes' clocks stepped or were in dispute, so no time {} says when a write to {} was "
                 "made, and none can be counted back across that stretch. {}",
                 bounds(*stretch), group, kWayOn);
  }
  const std::vector<Outage> unconfirmed = unconfirmed_times(state);
  stretch = find_outage(unconfirmed, time);
  if (stretch == nullptr) return std::nullopt;
  return Error(
      ErrorCode::kNotRetained,
      "that time is unconfirmed: no second clock has borne out when the writes to {} {} were made. {}", group,
      bounds(*stretch), kWayOn);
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

// Whether `time` names the same writes by each of the clocks that differ.
Task<bool> is_clear_of_skew(Source& source, Point point, Timestamp time, GroupState state) {
  const std::optional<Duration> skew = skew_at(state, time);
  if (!skew || find_outage(unconfirmed_times(state), time) != nullptr) co_return false;
  const auto is_step = [&](const Outage& stretch) {
    return stretch.to.value_or(state.time) > time &&
           !(skew_at(state, stretch.from + 1ns) && skew_at(state, stretch.to.value_or(state.time) - 1ns));
  };
  if (std::holds_alternative<Duration>(point) && std::ranges::any_of(unplaced_times(state), is_step))
    co_return false;
  if (state.time < time + *skew && source.has_cluster()) {
    co_await sleep_for(*skew);
    state = (co_await source.status()).state;
  }
  if (state.time < time + *skew || state.outage_at(time - *skew) != nullptr ||
      state.outage_at(time + *skew) != nullptr)
    co_return false;
  try {
    co_return (co_await last_change(source, {time + *skew})).time < time - *skew;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotRetained && error.code() != ErrorCode::kInGap) throw;
  }
  co_return false;
}

// Throws if `point` may name another moment than the one that is labelled `time`.
Task<> check_naming(Source& source, const Catalogue& catalogue, Point point, Timestamp time,
                    GroupState state) {
  if (source.accepts_unproven() || std::holds_alternative<Latest>(point)) co_return;
  state = co_await wait_until_judged(source, point, time, std::move(state));
  std::optional<Error> refusal = clock_refusal(source.group(), point, time, state);
  if (refusal && co_await is_clear_of_skew(source, point, time, state)) refusal.reset();
  std::optional<Outage> older;
  if (!std::holds_alternative<Resolved>(point))
    older = co_await find_older_silence(source, catalogue, state, time);
  if (!refusal && !older && !may_be_in_bypass(point, time, state)) co_return;
  GroupState view = source.view_of(state);
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue.timeline);
  const bool is_point = point_at_or_before(time, view, kept) == time;
  if (!is_point && find_outage(unplaced_times(state), time) == nullptr)
    co_return;  // That is the better reason.
  if (refusal && point_at_or_before(time, view, kept, Naming::kByTime) == time)
    throw Error(*refusal);  // Counted back.
  if (older) insert_stretch(view.mistimed, *older);
  const std::string cause = older ? std::string(kOlderBypass) : explain_doubt(state, time);
  const Error whole = refusal
                          ? Error(refusal->code(), "{} {}", refusal->what(), nearest_points(time, view, kept))
                          : refusal_of_doubt(source.group(), time, cause, view, kept);
  co_await refuse(source, whole, time, view, kept);
}

// The last point at or before `time`, or `time` itself if there is none. An added volume's first copy holds
// nothing back, since the others' writes are saved meanwhile: a moment of it is given, to be refused. But
// if the copy has ended, and something else holds its end back, waiting for it is no way on.
Task<Timestamp> last_point_until(Source& source, const Catalogue& catalogue, Timestamp time,
                                 GroupState state) {
  time = date_of_latest(time, state);
  state = source.view_of(std::move(state));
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
  if (is_in_journals) co_await source.status();
  const GroupState state = exact_view(is_in_journals ? source.newest_state() : catalogue->state);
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
  co_await check_naming(source, *catalogue, point, time, catalogue->state);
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
  if (time && point_at_or_before(
                  *time, source.accepts_unproven() ? unproven_view(catalogue->state) : catalogue->state,
                  {}) == time) {
    if (co_await source.ask_leader_for_gaps(kWaitForLeader))
      co_await wait_until_settled(source, point, source.newest_state(), *time);
    co_await check_no_gap_is_known(source, *time);
    co_await check_naming(source, *catalogue, point, *time, source.newest_state());
    co_await check_against(source, *catalogue, *time, source.newest_state(), false);
    co_return *time;
  }
  // A gap is final. A leader only knows better where it ends.
  if (time && *time <= catalogue->state.time && find_outage(catalogue->state.gaps, *time) != nullptr &&
      !co_await source.ask_leader_for_gaps(kWaitForLeader))
    co_await check_against(source, *catalogue, *time, catalogue->state, false);
  GroupState state = (co_await source.status()).state;
  const auto* ago = std::get_if<Duration>(&point);
  time = time.value_or(state.time - (ago == nullptr ? 0s : *ago));
  state = co_await wait_until_settled(source, point, std::move(state), *time);
  co_await check_naming(source, *catalogue, point, *time, state);
  if (std::holds_alternative<Latest>(point)) {
    source.set_present(*time);
    time = co_await last_point_until(source, *catalogue, *time, state);
  }
  co_await check_against(source, *catalogue, *time, state, false);
  co_await check_no_gap_is_known(source, *time);
  co_return *time;
}

// Why a moment outside the gaps is not shown to be the exact one that `point` names.
std::optional<std::string> doubt_about(const Source& source, const Point& point, Timestamp time) {
  const GroupState& state = source.newest_state();
  if (time > state.settled_until() || is_in_gap_or_withheld(state, time))
    return "it may lack acknowledged writes, since a host has not vouched for it";
  if (find_outage(doubtful_stretches(state), time) != nullptr || may_be_in_bypass(point, time, state))
    return explain_doubt(state, time);
  if (source.lacks_note(time)) return std::string(kLacksNote);
  if (find_older_suspect(state, time) != nullptr) return std::string(kOlderBypass);
  if (clock_refusal(source.group(), point, time, state) ||
      (needs_clock(point, time, state) && source.is_unjudged(time)))
    return "no clock has confirmed its time, so it may be an earlier or a later moment";
  return std::nullopt;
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

bool is_fixed(const Point& point) {
  return !std::holds_alternative<Latest>(point) && !std::holds_alternative<LatestStored>(point) &&
         !std::holds_alternative<Duration>(point);
}

void require_fixed_for_unproven(const Point& point) {
  if (is_fixed(point)) return;
  throw Error(ErrorCode::kUsage,
              "an unproven moment is given only for a fixed point: name a time, a bookmark or a position");
}

Task<Timestamp> resolve_point(Source& source, Point point) {
  if (source.accepts_unproven()) require_fixed_for_unproven(point);
  for (int attempt = 1;; ++attempt) {
    try {
      if (const auto* position = std::get_if<Position>(&point))
        point = Resolved{co_await time_of(source, *position)};
      const bool is_stored = std::holds_alternative<LatestStored>(point);
      const Timestamp time = co_await (source.has_cluster() && !is_stored
                                           ? resolve_in_cluster(source, point)
                                           : resolve_in_store(source, is_stored ? Latest{} : point));
      if (is_stored || std::holds_alternative<Latest>(point)) source.set_held_back({});
      const Caveats caveats = caveats_of(source, point, time);
      if (caveats.is_held_back) source.set_held_back({{time, caveats.warnings.front()}});
      for (const std::string& warning : caveats.warnings) spdlog::warn("{}", warning);
      co_return time;
    } catch (const Error& error) {
      // The list of retained points may have been replaced and collected.
      if (error.code() != ErrorCode::kDamaged || attempt == 3) throw;
    }
    co_await source.reload();
  }
}

Task<std::string> name_of_point(Source& source, Timestamp time) {
  if (!clock_refusal(source.group(), time, time, source.newest_state())) co_return format_time(time);
  co_return fmt::format("{}{}", kPositionLabel, (co_await last_change(source, {time})).position);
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
  co_await check_naming(source, *catalogue, ago, state.time - ago, state);
  co_return state.time - ago;
}

Task<> check_counted_back(Source& source, Timestamp time) {
  const GroupState state = co_await wait_until_judged(source, Duration(), time, source.newest_state());
  const auto refusal = clock_refusal(source.group(), Duration(), time, state);
  if (refusal && !co_await is_clear_of_skew(source, Duration(), time, state)) throw Error(*refusal);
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
  // The doubt may have been settled since, but the moment still lacks what came after it.
  if (const auto& held_back = source.held_back(); is_latest && held_back && held_back->time == time) {
    caveats.is_held_back = true;
    caveats.warnings.push_back(held_back->warning);
  } else if (is_latest &&  // A silent host has saved nothing since, so that alone holds nothing back.
             (state.outage_at(time + 1ns) != nullptr ||
              (time < present && point_at_or_before(present, view_without_bypasses(state), {}) != present) ||
              source.lacks_note(present))) {
    const GroupState view = source.view_of(state);
    const Timestamp next = point_at_or_before(time + 1ns, view, {}) == time ? time + 1ns : present;
    caveats.is_held_back = true;
    const Timestamp newest = newest_point(unproven_view(state)).value_or(time);
    caveats.warnings.push_back(fmt::format(
        "{}@latest is {}, the last proven moment. Any later one is refused: {}{}", source.group(),
        format_time(time),
        source.lacks_note(next) ? kLacksNote : explain(next, view, !source.has_cluster()).second,
        newest > time ? fmt::format(". The newest that `--unproven` gives is {}", format_time(newest)) : ""));
  }
  if (const auto doubt = source.accepts_unproven() ? doubt_about(source, point, time) : std::nullopt) {
    caveats.is_unproven = true;
    caveats.warnings.push_back(
        fmt::format("{}@{} is unproven: {}", source.group(), format_time(time), *doubt));
  }
  if (const Outage* stretch = find_outage(state.suspect, time)) {
    caveats.warnings.push_back(fmt::format(
        "{}@{} {} a primary is suspect: another program may have changed it behind its splitter's "
        "back at some time after {}",
        source.group(), format_time(time),
        caveats.is_unproven ? "is from when" : "has every acknowledged write, but",
        format_time(stretch->from)));
  } else if (source.may_lack_gaps()) {
    caveats.warnings.push_back(fmt::format(
        "{0}@{1} has every acknowledged write, but another program may have written a primary: {0} has "
        "no leader that answers, and nor does etcd, so such a finding would be unknown",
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
  // A doubt that the catalogue has may have been settled since.
  const Outage* gap = find_outage(catalogue.state.gaps, time);
  const bool is_thinned = time < catalogue.timeline.all_since &&
                          !(co_await load_retention(source.archive().bucket, catalogue.timeline)).keeps(time);
  if (is_thinned || (gap != nullptr && time <= catalogue.state.time))
    co_await check_against(source, catalogue, time, catalogue.state, true);
}

Task<> check_no_gap_is_known(Source& source, Timestamp time) {
  if (source.outlasts_gaps() || !is_in_gap_or_withheld(source.newest_state(), time)) co_return;
  const GroupState view = source.view_of(source.newest_state());
  const auto catalogue = co_await source.catalogue();
  check_point(source.group(), time, view,
              {source.accepts_unproven() ? Timestamp{} : catalogue->timeline.all_since}, false);
}

Task<> check_no_doubt_is_known(Source& source, Timestamp time) {
  if (source.outlasts_gaps() || source.accepts_unproven() ||
      find_outage(doubtful_stretches(source.newest_state()), time) == nullptr)
    co_return;
  const auto catalogue = co_await source.catalogue();
  co_await check_against(source, *catalogue, time, source.newest_state(), false);
}

}  // namespace varve
