#include "simulator/auditor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "protocol/orders.h"
#include "protocol/ship_messages.h"
#include "stored/catalogue/layout.h"
#include "stored/format/clock_readings.h"
#include "stored/format/doubts.h"

namespace varve::sim {
namespace {

constexpr Duration kLongestRecovery = 2min;

bool is_inside(const std::vector<Outage>& outages, Timestamp time) {
  return std::ranges::any_of(outages, [&](const Outage& outage) { return outage.contains(time); });
}

// Whether the clocks were too few to place these times.
bool may_refuse(const Estate& estate, const std::string& group, Window times) {
  Windows spells = estate.excuses.too_few_clocks;
  if (estate.excuses.standstills.contains(group))
    std::ranges::copy(estate.excuses.standstills.at(group), std::back_inserter(spells));
  std::ranges::sort(spells, {}, &Window::from);
  for (const Window& spell : spells) {
    if (spell.from <= times.from && times.to <= spell.to) return true;
    if (spell.from <= times.from) times.from = std::max(times.from, spell.to);
  }
  return estate.plan.wild_clocks;
}

bool is_harmed_beyond(const Estate& estate) { return estate.excuses.lost_until.has_value(); }

bool is_rechecking(const GroupState& state) {
  return std::ranges::any_of(state.volumes,
                             [](const auto& entry) { return entry.second.rechecked_since.has_value(); });
}

bool has_open_dispute(const GroupState& state) {
  const std::vector<Outage> unplaced = unplaced_times(state);
  return !unplaced.empty() && !unplaced.back().to;
}

// A splitter is last heard a little before it ends, and first heard about when it serves again.
Window unheard_in(Window absence, Duration latency) {
  const Duration to_hear = 1s + 20 * latency;
  return {absence.from - to_hear, absence.to + to_hear};
}

// In a `gap` group, nobody can vouch for the moments of a splitter's absence. Returns where those around
// `time` begin, or else `time`.
Timestamp before_absences(const auto& volumes, Timestamp time, Duration latency) {
  Windows unheard;
  for (const Application* volume : volumes) {
    for (const Window& absence : volume->absences_so_far() | std::views::drop(1))
      unheard.push_back(unheard_in(absence, latency));
  }
  std::ranges::sort(unheard, std::greater{}, &Window::to);
  for (const Window& window : unheard) {
    if (time <= window.to) time = std::min(time, window.from);
  }
  return time;
}

// The moment before an absence may lie in the gap of a write that had waited too long. That begins where its
// splitter was last heard. Returns where, or else `time`.
Timestamp before_stalls(const Excuses& excuses, const std::string& group, Timestamp time, Duration latency) {
  if (!excuses.lapses.contains(group)) return time;
  Timestamp heard = time;
  for (const Window& lapse : excuses.lapses.at(group)) {
    if (lapse.from <= time && time <= lapse.to && lapse.to != Timestamp::max())
      heard = std::min(heard, unheard_in(lapse, latency).from);
  }
  return heard;
}

// A host that has lost power may be a snapshot from before a bypass, so its silence stays unproven. A host
// that has joined the group only since then does not speak for it.
bool is_silence_before_a_reboot(const auto& volumes, size_t host, Window doubt) {
  const auto ends_it = [&](const Application* volume) {
    return volume->plan.host == host && !intersect(volume->reboots, {{doubt.to, doubt.to}}).empty();
  };
  const auto was_heard = [&](const Application* one) {
    const bool is_newcomer =
        one->plan.host != host && !one->absences.empty() && one->absences.front().to > doubt.from;
    return !is_newcomer && one->truth.has_saved_write_within(doubt);
  };
  return std::ranges::any_of(volumes, ends_it) && std::ranges::none_of(volumes, was_heard);
}

// A host that comes back may be a snapshot from before a bypass. If another host joined its group while it
// was away, the moments in between would then be torn.
bool was_away_for_a_newcomer(const auto& volumes, Window doubt, Duration latency) {
  for (const Application* away : volumes) {
    for (const Window& absence : away->absences | std::views::drop(away->ended_unserved ? 0 : 1)) {
      const Window unheard = unheard_in(absence, latency);
      const auto joins = [&](const Application* other) {
        return other->plan.host != away->plan.host && !other->absences.empty() &&
               unheard.from <= other->absences.front().to && other->absences.front().to <= unheard.to;
      };
      if (unheard.from <= doubt.from && doubt.to <= unheard.to && std::ranges::any_of(volumes, joins))
        return true;
    }
  }
  return false;
}

Windows when_it_was_so(const Application& volume, const Images& images) {
  const auto found = images.find(volume.plan.name);
  const bool is_there = found != images.end();
  Windows windows = volume.truth.windows_of(is_there ? checksum(found->second) : VolumeTruth::kAbsent);
  if (is_there && volume.meddling)
    std::ranges::copy(volume.truth.windows_but_for_meddling(found->second), std::back_inserter(windows));
  return windows;
}

// A log that has not heard of a bypass looks protected. An order may take effect seconds after the last
// fault.
Task<> until_all_are_heard(Estate& estate, std::string group) {
  const Timestamp after = estate.world.true_time() + 3s;
  const auto is_heard = [&](const auto& entry) { return entry.second.clean_at > after; };
  for (;; co_await sleep_for(300ms)) {
    const auto status = co_await estate.attempt(estate.admin.call_leader(group, LogStatusRequest{}, 5s));
    if (status && std::ranges::all_of(status->state.volumes, is_heard)) co_return;
  }
}

}  // namespace

Auditor::Auditor(Estate& estate, const GroupInfo& group, std::vector<const Application*> volumes)
    : estate_(estate), world_(estate.world), group_(group), volumes_(std::move(volumes)) {}

Auditor::Target Auditor::at(Timestamp label) const {
  // A node whose own clock is wrong knows the time only to within a round trip.
  const Scenario& plan = estate_.plan;
  const Duration error = plan.wrong_clocks > 0  ? 2 * plan.latency
                         : plan.one_wrong_clock ? kTimeTolerance + 2 * plan.latency
                                                : 0s;
  return {clock_text(label), label,
          estate_.plan.wild_clocks ? Window{} : Window{label - error, label + error}};
}

Auditor::Target Auditor::latest(bool from_store) const {
  const bool may_go_back = is_harmed_beyond(estate_);
  return {
      "latest", Latest{}, {from_store ? (may_go_back ? Timestamp::min() : shipped_) : world_.true_time()}};
}

Auditor::Target Auditor::random_time() const {
  const Duration age = world_.true_time() - born_;
  return at(world_.true_time() - (world_.chance(0.5) ? world_.between({}, age) : spread(world_, 1ms, 4s)));
}

Task<std::optional<Error>> Auditor::restore(Target target, bool from_store) {
  const std::string what =
      fmt::format("{}@{}{}", group_.name, target.name, from_store ? " from the store" : "");
  spdlog::info("restoring {}", what);
  try {
    const Timestamp began = world_.true_time();
    const RestoredPoint point = co_await with_timeout(
        kLongestRecovery, "a restore", restore_point(estate_, group_.name, target.point, from_store));
    target.window.to = std::min(target.window.to, point.resolved);
    for (const Application* volume : volumes_) {
      if (volume->meddling && from_store && std::holds_alternative<Latest>(target.point))
        target.window.from = std::min(target.window.from, volume->meddling->safe_until);
    }
    if (from_store && std::holds_alternative<Latest>(target.point) && estate_.excuses.was_bucket_old({began}))
      target.window.from = Timestamp::min();
    if (point.caveats.is_held_back &&
        (!from_store || !given_up_.empty() || may_lack_writes({.to = target.window.from})))
      target.window.from = Timestamp::min();
    // The moment that was last shipped may have fallen to a bypass since.
    if (point.caveats.is_held_back && target.window.from > point.label &&
        may_fall_to_a_bypass(target.window.from) && may_fall_to_a_bypass(point.label + 1ns))
      target.window.from = point.label;
    date_by_last_word(target, point);
    restored_.push_back({target, from_store, point.label, began, world_.true_time(), point.images,
                         point.caveats.is_unproven, point.caveats.is_held_back});
  } catch (const Error& error) {
    spdlog::info("{} is refused: {}", what, error.what());
    ++estate_.tally.refusals;
    co_return error;
  }
  spdlog::info("{} is restored, as of {}", what, clock_text(restored_.back().label));
  ++estate_.tally.restores;
  co_return std::nullopt;
}

Task<> Auditor::make_bookmark() {
  const Timestamp asked = world_.true_time();
  const CreateBookmarkRequest request{
      .name = fmt::format("b{}", world_.random()), .pinned = world_.chance(0.5), .token = world_.random()};
  const auto made = co_await estate_.attempt(estate_.admin.call_leader(group_.name, request, 5s));
  if (!made) co_return;
  spdlog::info("{} has the bookmark {} at {}", group_.name, request.name, clock_text(made->time));
  bookmarks_.push_back({request.name, request.name, {asked, world_.true_time()}, request.pinned});
  bookmark_labels_[request.name] = made->time;
}

Task<bool> Auditor::wait_until_shipped(Duration patience) {
  const Timestamp asked = world_.true_time();
  const WaitShippedRequest request{.patience = patience};
  const auto until = co_await estate_.attempt(estate_.admin.call_leader(group_.name, request, patience + 1s));
  if (!until) co_return false;
  // The answer may be the moment at which a splitter stopped, if that may have started alone since.
  const Excuses& excuses = estate_.excuses;
  const bool may_be_a_stop =
      excuses.gap_groups.contains(group_.name) && excuses.stopped_groups.contains(group_.name);
  // Or the last before a doubt that no running splitter can settle.
  const bool may_be_a_doubt = !excuses.stopped_nodes.empty() || !given_up_.empty();
  Timestamp least = excuses.gap_groups.contains(group_.name)
                        ? before_absences(volumes_, asked, estate_.plan.latency)
                        : asked;
  if (least < asked) least = before_stalls(excuses, group_.name, least, estate_.plan.latency);
  if (may_be_a_stop || may_be_a_doubt) least = Timestamp::min();
  spdlog::info("{} is shipped until {}, as asked at {}", group_.name, clock_text(*until), clock_text(asked));
  shipped_ = std::max(shipped_, std::clamp(at(*until).window.from, least, asked));
  co_return true;
}

bool Auditor::may_have_expired(const Target& target) const {
  return estate_.plan.short_memory && !target.pinned &&
         target.window.from <= world_.true_time() - group_.policy.keep_all;
}

// Of a restore that began at `began`.
bool Auditor::is_the_stores_fault(Timestamp began, const Error& error) const {
  if (estate_.excuses.lacked_objects_since(began)) return true;
  const std::string_view what = error.what();
  const auto store = estate_.store.attach();
  const std::string folder = catalogue_series({*store, estate_.key}, group_.name).folder();
  return estate_.excuses.lacked_a_catalogue_since(folder, began) &&
         (what.starts_with("the newest catalogue of") || what.starts_with("the catalogues of"));
}

// What the status calls shipped, the store alone must restore.
Task<> Auditor::check_reported_lag() {
  const auto status =
      co_await estate_.attempt(estate_.admin.call_leader(group_.name, ShipStatusRequest{}, 3s));
  if (!status || !status->shipped_until) co_return;
  const Target target = at(*status->shipped_until);
  const Timestamp began = world_.true_time();
  const auto error = co_await restore(target, true);
  if (error && is_the_stores_fault(began, *error)) co_return;
  const std::string_view why = error ? error->what() : "";
  const bool is_mistimed =
      (may_refuse(estate_, group_.name, target.window) && why.starts_with("the nodes' clocks stepped")) ||
      (!estate_.excuses.wrong_clocks.empty() && why.starts_with("that time is unconfirmed"));
  require(!error || error->code() == ErrorCode::kUnavailable ||
              (error->code() == ErrorCode::kNotRetained && (may_have_expired(target) || is_mistimed)) ||
              ((error->code() == ErrorCode::kInGap || error->code() == ErrorCode::kNotRetained) &&
               (may_lack_writes(target.window) || may_be_taken_back(*status->shipped_until))) ||
              (error->code() == ErrorCode::kInGap && may_seem_to_lack_writes(*status->shipped_until)),
          "{}@{} was reported as shipped, but: {}", group_.name, target.name, error ? error->what() : "");
}

Task<> Auditor::verify() {
  const Application& volume = *pick(world_, volumes_);
  spdlog::info("verifying {}/{}", group_.name, volume.plan.name);
  const Timestamp began = world_.true_time();
  auto order = give_order(estate_.admin, group_.name, volume.plan.name, {.kind = OrderKind::kVerify}, 3s);
  const auto status = co_await estate_.attempt(with_timeout(10s, "verifying", std::move(order)));
  if (!status || status->bytes == 0 || volume.meddling || estate_.excuses.lacked_objects_since(began))
    co_return;
  require(estate_.excuses.forgotten_since.has_value(),
          "at {} verify says that {}/{} differs from its history", clock_text(world_.true_time()),
          group_.name, volume.plan.name);
  found_wrong_.push_back({began, world_.true_time()});
}

// A verify that met an absent object stands until another has read it.
Task<> Auditor::verify_again(GroupState state) {
  for (const auto& [id, volume] : state.volumes) {
    if (!volume.mismatch || !volume.mismatch->is_damaged) continue;
    auto order = give_order(estate_.admin, group_.name, volume.name, {.kind = OrderKind::kVerify}, 3s);
    co_await estate_.attempt(with_timeout(30s, "verifying", std::move(order)));
  }
}

// Also one that is only slow to answer, as an impatient operator would.
Task<> Auditor::give_up_a_host() {
  const size_t host = pick(world_, volumes_)->plan.host;
  const GiveUpRequest request{.host = fmt::format("host{}", host)};
  spdlog::info("{} gives {} up", group_.name, request.host);
  given_up_.insert(host);
  co_await estate_.attempt(estate_.admin.call_leader(group_.name, request, 3s));
}

// Whether a moment that is marked as unproven can really be wrong.
bool Auditor::may_lack_writes(Window moment) const {
  const auto unheard = estate_.excuses.unheard_since.find(group_.name);
  if (unheard != estate_.excuses.unheard_since.end() && moment.to >= unheard->second) return true;
  return is_harmed_beyond(estate_) ||
         (!given_up_.empty() &&
          (estate_.excuses.gap_groups.contains(group_.name) || estate_.excuses.was_bypassed(group_.name)));
}

Task<> Auditor::probe() {
  if (world_.chance(0.02)) co_return co_await give_up_a_host();
  if (world_.chance(0.04)) co_return co_await verify();
  const bool from_store = world_.chance(0.5);
  Target target = random_time();
  switch (world_.below(7)) {
    case 0:
      co_return co_await make_bookmark();
    case 1:
      co_await wait_until_shipped(5s);
      co_return;
    case 2:
      co_return co_await check_reported_lag();
    case 3:
      target = latest(from_store);
      break;
    case 4:
      if (!bookmarks_.empty()) target = pick(world_, bookmarks_);
      break;
    case 5:
      if (!restored_.empty()) target = at(pick(world_, restored_).label);
      break;
    default:
      break;
  }
  const bool was_shipped = shipped_ != Timestamp::min();
  const Timestamp began = world_.true_time();
  const auto error = co_await restore(target, from_store);
  if (!error || is_the_stores_fault(began, *error)) co_return;
  const ErrorCode code = error->code();
  require(code == ErrorCode::kUnavailable || code == ErrorCode::kInGap || code == ErrorCode::kNotRetained ||
              (!from_store && code == ErrorCode::kFailed && estate_.excuses.is_adopted) ||
              (from_store && (code == ErrorCode::kNotFound || !was_shipped) && code != ErrorCode::kDamaged),
          "at {} a restore of {}@{} failed: {}", clock_text(world_.true_time()), group_.name, target.name,
          error->what());
}

Task<> Auditor::restore_or_excuse(Target target, bool from_store, bool is_damaged) {
  Timestamp label = final_.time;
  if (const auto* time = std::get_if<Timestamp>(&target.point)) label = *time;
  if (const auto* name = std::get_if<std::string>(&target.point)) label = bookmark_labels_.at(*name);
  if (label > final_.time) co_return;
  const bool in_gap = is_inside(final_.gaps_and_withheld(), label);
  const bool too_early = label < final_.first_point.value_or(label) || is_inside(final_.first_copies, label);
  const auto was_it = [&](const Restored& restored) {
    const auto is_left_out = [&](const Application* volume) {
      return is_rightly_left_out(restored, volume->plan.name);
    };
    return restored.label == label && (in_gap || std::ranges::none_of(volumes_, is_left_out));
  };
  const bool was_a_point =
      std::holds_alternative<std::string>(target.point) || std::ranges::any_of(restored_, was_it);
  require(!was_a_point || !(in_gap || too_early) || may_lack_writes(at(label).window) ||
              may_be_taken_back(label) || (in_gap && may_seem_to_lack_writes(label)),
          "{}@{} was a point, and is none any more", group_.name, target.name);

  const auto error = co_await restore(target, from_store);
  if (!error)
    co_return require(!in_gap && !too_early, "{}@{} was restored inside an outage", group_.name, target.name);
  const ErrorCode code = error->code();
  const bool is_mistimed =
      std::holds_alternative<Timestamp>(target.point) &&
      (is_inside(unplaced_times(final_), label) || is_inside(unconfirmed_times(final_), label));
  // Of two reasons to refuse a time, either may be given. check_outages() asks for a fault behind each.
  const bool is_also_unproven = is_mistimed && is_inside(unproven_for_good(final_), label);
  const bool is_newest = std::holds_alternative<Latest>(target.point) ||
                         (label == final_.time && std::ranges::none_of(restored_, [&](const Restored& one) {
                            return one.label > label;
                          }));
  const bool is_excused =
      (code == ErrorCode::kInGap && (in_gap || is_also_unproven)) ||
      (code == ErrorCode::kNotRetained && is_mistimed) ||
      (code == ErrorCode::kNotRetained && (too_early || (!is_newest && may_have_expired(target)))) ||
      (code == ErrorCode::kNotFound && may_have_expired(target)) ||
      (code == ErrorCode::kDamaged && is_damaged);
  require(is_excused, "with no fault left, {}@{}{} was refused: {}", group_.name, target.name,
          from_store ? " from the store" : "", error->what());
}

// Kills, pauses, cuts and power cuts leave no moment unproven for good, but for the volumes of a host that
// could have written alone then.
void Auditor::check_doubts() const {
  const Excuses& excuses = estate_.excuses;
  const Duration latency = estate_.plan.latency;
  const bool may_be_uncompared = !excuses.stopped_nodes.empty() && !excuses.harmed_nodes.empty();
  if (!given_up_.empty() || is_meddled_with() || excuses.lapses.contains(group_.name) ||
      excuses.was_bypassed(group_.name) || may_be_uncompared)
    return;
  const auto check = [&](const std::vector<Outage>& doubts, std::string_view whose, const auto& is_excused) {
    for (const Outage& doubt : doubts) {
      const Window when{std::max(doubt.from, final_.first_point.value_or(doubt.from)),
                        doubt.to.value_or(Timestamp::max())};
      require(when.to <= when.from || is_excused(when),
              "{} refuses the unproven moments {} for {}, which no fault accounts for", group_.name,
              describe({when}), whose);
    }
  };
  check(final_.unproven, "every volume", [](Window) { return false; });
  for (const Application* volume : volumes_) {
    const auto doubts = final_.unproven_volumes.find(volume->plan.name);
    if (doubts == final_.unproven_volumes.end()) continue;
    const auto is_away = [&](Window when) {
      return std::ranges::any_of(volume->absences, [&](Window absence) {
        return !intersect({unheard_in(absence, latency)}, {when}).empty();
      });
    };
    check(doubts->second, volume->plan.name, [&](Window when) {
      if (excuses.gap_groups.contains(group_.name)) return is_away(when);
      return is_away(when) && (is_silence_before_a_reboot(volumes_, volume->plan.host, when) ||
                               was_away_for_a_newcomer(volumes_, when, latency));
    });
  }
}

void Auditor::check_outages() const {
  for (const Outage& times : unconfirmed_times(final_)) {
    const Window lost{times.from, times.to.value_or(Timestamp::max())};
    const bool is_a_late_write = lost.to == lost.from + 2ns && is_inside(final_.unproven, lost.from);
    // A clock is wrong from the instant at which it stands still, and its labels lie before it runs again.
    const auto stood = estate_.excuses.standstills.find(group_.name);
    const bool has_stood_still =
        stood != estate_.excuses.standstills.end() && !intersect(stood->second, {lost}).empty();
    require(is_a_late_write || estate_.plan.wild_clocks || has_stood_still ||
                !intersect(estate_.excuses.wrong_clocks, {lost}).empty(),
            "{} calls the times {} unconfirmed, though every clock was right", group_.name, describe({lost}));
  }
  for (const Outage& times : unplaced_times(final_)) {
    const Window lost{std::max(times.from, final_.first_point.value_or(times.from)),
                      times.to.value_or(Timestamp::max())};
    require(lost.to <= lost.from || may_refuse(estate_, group_.name, lost),
            "{} refuses the times {}, though most clocks were right", group_.name, describe({lost}));
  }
  check_doubts();
  estate_.tally.gaps += final_.gaps.size();
  for (const Outage& gap : final_.gaps_and_withheld()) {
    const Window when{gap.from, gap.to ? *gap.to + estate_.excuses.longest_standstill : Timestamp::max()};
    // A stall in a first copy records no gap. But its siblings then go on alone sooner, and theirs do.
    const bool protects_nothing = gap.from < final_.first_point;
    const Window causes{protects_nothing ? Timestamp::min() : when.from, when.to};
    require(estate_.excuses.allows_gap(group_.name, estate_.plan.wild_clocks ? Window{} : when) ||
                Excuses::meets(estate_.excuses.lapses, group_.name, causes),
            "{} has a gap {} that no fault accounts for", group_.name, describe({when}));
  }
  // What a blackout took from history can be found before its host has, but must end up inside a gap.
  for (const Window& found : found_wrong_) {
    const auto covers = [&](const Outage& gap) { return gap.from < found.to && gap.to > found.from; };
    require(std::ranges::any_of(final_.gaps, covers), "verify found {} wrong {}, and no gap covers that",
            group_.name, describe({found}));
  }
}

Task<> Auditor::audit_cluster() {
  if (is_meddled_with()) co_await wait_until_meddling_is_found();
  if (estate_.excuses.was_bypassed(group_.name))
    co_await with_timeout(kLongestRecovery, "with no fault left, a bypass",
                          until_all_are_heard(estate_, group_.name));
  for (const Instant deadline = now() + kLongestRecovery;; co_await sleep_for(300ms)) {
    const auto status =
        co_await estate_.attempt(estate_.admin.call_leader(group_.name, LogStatusRequest{}, 5s));
    const bool is_well = status && status->state.is_protected() && !status->degraded &&
                         status->state.volumes.size() == volumes_.size();
    if (status && estate_.plan.absences) co_await verify_again(status->state);
    if (is_well && co_await wait_until_shipped(20s)) {
      // A splitter that is still alone reports its gap only later.
      const auto later =
          co_await estate_.attempt(estate_.admin.call_leader(group_.name, LogStatusRequest{}, 5s));
      final_ = status->state;
      // A dispute ends only with a round after the faults. One that outlasts the wait is judged as endless.
      const bool may_end = !estate_.plan.wild_clocks && has_open_dispute(final_) && now() < deadline;
      if (later && later->state.gaps == final_.gaps && !is_rechecking(later->state) && !may_end) break;
    }
    require(now() < deadline, "with no fault left, {} is not {}", group_.name,
            !status            ? "led"
            : is_well          ? "shipped"
            : status->degraded ? "on all its copies"
                               : "protected");
  }
  check_outages();
  check_meddling_is_shown();
  co_await restore_or_excuse(latest(false), false);
  require(restored_.empty() || !restored_.back().is_held_back,
          "with no fault left, {}@latest is not the present", group_.name);
  co_await audit_points(false, false);
}

Task<> Auditor::audit_store(bool is_damaged) {
  co_await restore_or_excuse(latest(true), true, is_damaged);
  co_await audit_points(true, is_damaged);
}

Task<> Auditor::ship_before_adoption() {
  const auto status =
      co_await estate_.attempt(estate_.admin.call_leader(group_.name, LogStatusRequest{}, 5s));
  has_shipped_a_point_ = co_await wait_until_shipped(20s) && status && status->state.first_point;
  has_shipped_a_point_ = has_shipped_a_point_ || std::ranges::any_of(restored_, &Restored::from_store);
}

Task<> Auditor::audit_adopted() {
  if (shipped_ == Timestamp::min()) co_return;
  std::vector<Target> targets = {latest(true)};
  std::ranges::copy_if(bookmarks_, std::back_inserter(targets),
                       [&](const Target& bookmark) { return bookmark.window.to < shipped_; });
  for (const Target& target : targets) {
    const auto error = co_await restore(target, true);
    const bool is_latest = std::holds_alternative<Latest>(target.point);
    if (is_latest && !has_shipped_a_point_ && error &&
        (error->code() == ErrorCode::kNotRetained || error->code() == ErrorCode::kInGap))
      continue;
    require(!error || (error->code() != ErrorCode::kDamaged &&
                       (may_lack_writes(target.window) || is_meddled_with() ||
                        (!is_latest && (may_have_expired(target) ||
                                        may_fall_to_a_bypass(bookmark_labels_.at(target.name)))))),
            "{}@{} was shipped, and is lost after an adoption: {}", group_.name, target.name,
            error ? error->what() : "");
  }
}

Task<> Auditor::audit_points(bool from_store, bool is_damaged) {
  std::vector<Target> targets = {random_time(), random_time()};
  for (int i = 0; i < 2; ++i) {
    if (!bookmarks_.empty()) targets.push_back(pick(world_, bookmarks_));
    if (!restored_.empty()) targets.push_back(at(pick(world_, restored_).label));
  }
  co_await parallel_for(targets.size(), targets.size(), [&](size_t index) {
    return restore_or_excuse(targets[index], from_store, is_damaged);
  });
}

// At an unproven moment. The other hosts' volumes must be exact even then.
bool Auditor::may_lack_writes_of(const Application& volume) const {
  return is_harmed_beyond(estate_) || given_up_.contains(volume.plan.host) ||
         (volume.meddling && volume.meddling->forgets_lapse);
}

// It must be as it once was: no later than the moment, and no earlier than at any earlier one in the store.
Windows Auditor::prefixes_of(const Application& volume, const Restored& restored) const {
  Window allowed{.to = at(restored.label).window.to};
  // A label that is refused as a time may be too early by its leader's pause. See judge().
  const bool is_placed = final_.position != Position{} && !is_inside(unplaced_times(final_), restored.label);
  if (estate_.plan.one_wrong_clock && !std::holds_alternative<Timestamp>(restored.target.point) && !is_placed)
    allowed.to += estate_.excuses.longest_standstill;
  for (const Restored& other : restored_) {
    const Windows windows =
        other.from_store && other.label <= restored.label ? when_it_was_so(volume, other.images) : Windows{};
    if (!windows.empty())
      allowed.from = std::max(allowed.from, std::ranges::min(windows, {}, &Window::from).from);
  }
  return intersect(when_it_was_so(volume, restored.images), {allowed});
}

// A `latest` that is held back is still the newest point that there is.
void Auditor::require_no_later_point(const Restored& restored, const std::string& what) const {
  for (const Restored& other : restored_) {
    if (other.is_unproven || other.ended > restored.began || other.label <= restored.label ||
        (restored.from_store && !other.from_store))
      continue;
    // A standby's moment that lacks a volume is no point of the whole group.
    const auto uncopied = uncopied_.find(&other - restored_.data());
    if (uncopied != uncopied_.end() && !uncopied->second.empty()) continue;
    const Target later = at(other.label);
    // A catalogue that came too late for an adopter can be read until that has published its own.
    if (estate_.excuses.is_adopted && later.window.to >= shipped_) continue;
    require(may_lack_writes(later.window) || may_be_taken_back(other.label) ||
                may_seem_to_lack_writes(other.label) ||
                (estate_.plan.short_memory && later.window.from <= restored.ended - group_.policy.keep_all),
            "{} is held back to before {}, which was restored at {}", what, later.name,
            clock_text(other.began));
  }
}

// Beside one wrong clock, a label is right only to within its write's flight: see docs/design/time.md.
Window Auditor::allow_for_flight(Window window, Timestamp label) const {
  if (!estate_.plan.one_wrong_clock || estate_.plan.wrong_clocks > 0) return window;
  Timestamp forbidden = Timestamp::max();
  for (const Application* volume : volumes_)
    forbidden = std::min(forbidden, volume->truth.first_sent_well_after(label + kTimeTolerance));
  return {window.from, std::max(window.to, forbidden - 1ns)};
}

// Whether its first copy was under way is known once the cluster has been audited. It is judged again then.
bool Auditor::is_rightly_left_out(const Restored& restored, const std::string& volume) const {
  const auto said = uncopied_.find(&restored - restored_.data());
  if (said == uncopied_.end() || !said->second.contains(volume) || restored.images.contains(volume))
    return false;
  return final_.position == Position{} || std::ranges::any_of(final_.copying, [&](const FirstCopy& copy) {
           return copy.volume == volume && copy.when.contains(restored.label);
         });
}

void Auditor::judge() const {
  std::map<Timestamp, const Restored*> by_label;
  for (const Restored& restored : restored_) {
    const std::string what = fmt::format(
        "{}@{} (as of {}), restored{} at {},", group_.name, restored.target.name, clock_text(restored.label),
        restored.from_store ? " from the store" : "", clock_text(restored.began));
    if (restored.is_held_back &&
        !(restored.from_store && estate_.excuses.was_bucket_old({restored.began, restored.ended})))
      require_no_later_point(restored, what);
    const bool is_bypassed = restored.is_unproven && may_fall_to_a_bypass(restored.label);
    const bool may_lack = is_bypassed || (restored.is_unproven && may_lack_writes(at(restored.label).window));
    // A node that has just woken may label a tick too early. The image must then fit the label and the point.
    const Window labelled = at(restored.label).window;
    const bool may_part =
        estate_.plan.one_wrong_clock && !std::holds_alternative<Timestamp>(restored.target.point);
    Windows common = intersect({restored.target.window}, {may_part ? Window{} : labelled});
    const auto* asked = std::get_if<Timestamp>(&restored.target.point);
    if (asked != nullptr && !common.empty()) {
      const Window wider = allow_for_flight(common.front(), std::min(*asked, restored.label));
      common.front().to = std::max(common.front().to, std::min(wider.to, restored.began));
    }
    // Which labels are refused is known only once the cluster has been audited. It is judged again then.
    const bool is_placed =
        final_.position != Position{} && !is_inside(unplaced_times(final_), restored.label);
    Windows fitting = {may_part && is_placed ? allow_for_flight(labelled, restored.label) : Window{}};
    std::string facts = "it should be the moment " + describe(common);
    for (const Application* volume : volumes_) {
      if (is_rightly_left_out(restored, volume->plan.name)) continue;
      const Windows windows = when_it_was_so(*volume, restored.images);
      facts += fmt::format("; {} was so {}", volume->plan.name, describe(windows));
      if (is_bypassed || (may_lack && may_lack_writes_of(*volume))) {
        require(!prefixes_of(*volume, restored).empty(), "{} is unproven, and no prefix of the log: {}", what,
                facts);
      } else {
        require(!intersect(windows, {{restored.target.saved_by}}).empty(), "{} lacks a saved write: {}", what,
                facts);
        common = intersect(common, windows);
        fitting = intersect(fitting, windows);
      }
    }
    require(!common.empty() && !fitting.empty(), "{} is wrong: {}", what, facts);
    if (may_lack && is_harmed_beyond(estate_)) continue;
    const Restored* first = by_label.try_emplace(restored.label, &restored).first->second;
    require(first->images == restored.images, "{} differs from the same point restored at {}", what,
            clock_text(first->began));
  }
}

}  // namespace varve::sim
