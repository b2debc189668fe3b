// The path of a window, from the log to the catalogue. What callers ask about it is in group_status.cc.
#include "node/ship/group_shipper.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "node/catalogue/stored_points.h"
#include "node/ship/bookmarks.h"
#include "stored/catalogue/thinnings.h"
#include "stored/timeline/calendar.h"

namespace varve {
namespace {

constexpr Duration kRetryPause = 500ms;
constexpr Duration kLongestPauseForOperator = 5s;
constexpr Duration kPauseForEachGroup = 250ms;
constexpr uint64_t kMaxQueueMemory = 64 * kMiB;
constexpr uint64_t kWindowWithoutWrites = 16 * kMiB;
constexpr Duration kNewsWithoutWritesWaits = 2s;
constexpr Duration kPressedIdlePeriod = 1s;

// History stops ageing where it would lose a moment of a range that a reader holds.
Timestamp aged_until(Timestamp time, const GroupPolicy& policy, const BookmarkList& list) {
  for (const auto& [pin, first] : list.held) {
    if (list.held.contains({pin, kAllLater}) && first < time - policy.keep_all)
      time = first + policy.keep_all;
  }
  return time;
}

}  // namespace

GroupShipper::GroupShipper(Shared& shared, std::shared_ptr<GroupLog> log)
    : shared_(shared),
      log_(std::move(log)),
      catalogue_(shared.catalogue, *log_),
      timeline_(shared.catalogue.bucket, shared.uploader, shared.budget),
      queue_(*log_),
      bytes_seen_(log_->committed().bytes) {
  tasks_.spawn(run());
  tasks_.spawn(keep_points_copied());
}

void GroupShipper::stop() {
  stopped_ = true;
  tasks_.cancel();
  changed_.notify();
}

void GroupShipper::hurry(Duration delay) {
  hurry_at_ = queue_.taken() < hurry_until_ ? std::min(hurry_at_, now() + delay) : now() + delay;
  hurry_until_ = log_->committed().position;
  shared_.wake_batcher.notify();
  changed_.notify();
}

// A cluster that adopts the bucket collects by the policy that it finds there.
bool GroupShipper::has_unshipped_policy() const {
  const GroupInfo* group = shared_.directory.groups().find(log_->group().name);
  const auto& published = catalogue_.published();
  return group != nullptr && published && group->policy != published->group.policy;
}

Duration GroupShipper::idle_period() const {
  if (log_->holds_old_segments() || has_unshipped_policy()) return kPressedIdlePeriod;
  const size_t round =
      shared_.directory.groups().all().size() * (catalogue_.published_size() + kRequestOverhead);
  return std::max({kLeastIdlePeriod,
                   std::min((last_commit_ - last_news_) / kIdleBackoff, kLongestIdleBackoff),
                   from_seconds(static_cast<double>(round) / kIdleBytesPerSecond)});
}

void GroupShipper::poll() {
  const GroupState& state = log_->committed();
  written_.add(state.bytes - std::min(bytes_seen_, state.bytes));
  bytes_seen_ = state.bytes;
  queue_.observe(shared_.catalogue.logs.cluster_time());
  ages_.observe(state.last_news, log_->released().position, now());
  const auto& published = catalogue_.published();
  if (!published) return;

  // The store should soon know of a gap, and of its end. A new leader ships what it finds at once.
  const auto verdicts = std::tie(state.first_point, state.gaps, state.first_copies);
  if (verdicts_ != verdicts) {
    if (verdicts_ || queue_.has_untaken_news()) hurry();
    verdicts_ = verdicts;
  }
  if (has_unshipped_policy() && hurry_until_ <= published->state.position) hurry();
  if (state.last_news > published->state.position) last_news_ = now();
  if (queue_.has_untaken_news()) {
    if (queue_.untaken_bytes() == 0) hurry(kNewsWithoutWritesWaits);
  } else if (queue_.windows().empty()) {
    const Timestamp change = published->last_change.value_or(Timestamp{});
    if (published->state.settled_until() < change && change <= state.settled_until()) hurry();
  }
  changed_.notify();
}

bool GroupShipper::offers_writes() const {
  return (has_fenced_ || is_ahead_) && queue_.can_take() && queue_.untaken_bytes() > 0 &&
         queue_.memory() < kMaxQueueMemory && now() >= read_again_at_;
}

// So that the point in the store is the present, and not just the last write.
Task<> GroupShipper::move_time_on() {
  try {
    co_await with_timeout(200ms, "a tick", log_->tick());
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): what is committed can be shipped all the same.
  }
}

Task<> GroupShipper::take(uint64_t max_bytes) {
  co_await move_time_on();
  co_await take_committed(max_bytes);
}

Task<> GroupShipper::take_committed(uint64_t max_bytes) {
  if (!queue_.can_take() || now() < read_again_at_) co_return;
  try {
    const auto window = co_await queue_.take(max_bytes, log_->committed().position);
    if (window) window->is_starving = is_starving_;
    if (window && window->write_bytes > 0) shared_.taken.push_back(window);
  } catch (const Error& error) {
    trouble_ = fmt::format("reading the log: {}", error.what());
    read_again_at_ = now() + 2s;
  }
  changed_.notify();
}

Task<> GroupShipper::run() {
  for (bool is_first = true, was_denied = false;; is_first = false) {
    Duration pause = kRetryPause;
    try {
      if (is_first) co_await start_ahead();
      co_await ship();
    } catch (const Error& error) {
      // Each denial names another key.
      const bool is_known =
          trouble_ == error.what() || (was_denied && !trouble_.empty() && error.code() == ErrorCode::kDenied);
      was_denied = error.code() == ErrorCode::kDenied;
      trouble_ = error.what();
      if (!is_known && !log_->deposed()) spdlog::warn("shipping {}: {}", log_->group().name, error.what());
      has_fenced_ = is_ahead_ = false;
      if (error.code() != ErrorCode::kUnavailable) inherited_.reset();  // The bucket may have gone back.
      if (error.code() == ErrorCode::kFenced) co_return;
      if (error.code() == ErrorCode::kFailed || was_denied) {
        const Duration for_all = kPauseForEachGroup * std::ssize(shared_.catalogue.logs.all());
        pause = std::clamp((now() - last_commit_) / 100, kRetryPause,
                           std::max(kLongestPauseForOperator, for_all));
      }
    }
    co_await sleep_for(pause);
  }
}

// Fencing takes several round trips to the store, and so does a batch. A new leader does both at once, or
// leaders that last a few seconds would ship nothing. If the fence finds a later commit, the windows are
// dropped.
Task<> GroupShipper::start_ahead() {
  const std::optional<CatalogueRecord> last = co_await catalogue_.peek();
  if (!last) co_return;
  is_starving_ = last->catalogue.state.position < last->inherited;
  co_await deliver(with_timeout(1s, "", inherit(last->catalogue)), Promise<>());
  co_await shared_.catalogue.condemned.refresh();
  co_await shared_.uploader.ids().stay_enrolled();
  queue_.continue_from(last->catalogue.state);
  is_ahead_ = true;
  if (queue_.untaken_bytes() > 0) hurry();
}

// So that the lag is known while the store is down. A log is released only as far as the store has it.
Task<> GroupShipper::inherit(Catalogue last) {
  queue_.continue_from(last.state);
  co_await queue_.date_untaken();
  // The store may lack the last commit, so that one's writes count as waiting too.
  if (GroupState stored = log_->released(); last.state.last_news > stored.position) {
    for (const Record& record : co_await log_->read(stored.position + 1, 256 * kKiB)) {
      if (record.position > last.state.position) break;
      stored.time = record.time - 1ns;
      if (record.changes_content() || record.kind == RecordKind::kSynced) break;
      stored.apply(record);
    }
    last.state = std::move(stored);
  }
  inherited_ = std::move(last);
}

Task<> GroupShipper::draft_ahead(const Catalogue& last) {
  if (!is_ahead_) co_return;
  if (Windows windows = windows_to_draft(last); !windows.empty() && windows[0] == queue_.windows().front())
    draft_ = co_await draft(last, std::move(windows));
}

Task<> GroupShipper::ship() {
  while (true) {
    {
      const auto alone = co_await committing_.acquire();
      if (!has_fenced_) {
        draft_.reset();
        co_await shared_.uploader.ids().stay_enrolled();
        co_await catalogue_.fence(std::bind_front(&GroupShipper::draft_ahead, this));
        if (!draft_) timeline_.begin();
        co_await after_publishing();
        co_await queue_.date_untaken();
        has_fenced_ = true;
        is_ahead_ = false;
        changed_.notify();
      }
      const bool idle = queue_.windows().empty() && now() >= last_commit_ + idle_period();
      if ((idle || is_hurried()) && queue_.untaken_bytes() == 0 && queue_.memory() < kMaxQueueMemory) {
        co_await move_time_on();
        last_commit_ = now();
        if (queue_.untaken_bytes() == 0) co_await take_committed(kWindowWithoutWrites);
      }
      if (!draft_ && is_commit_due()) {
        const Catalogue& last = catalogue_.published().value();
        if (Windows windows = windows_to_draft(last); !windows.empty())
          draft_ = co_await draft(last, std::move(windows));
      }
      if (draft_ && is_ready(*draft_)) {
        co_await commit(*std::exchange(draft_, std::nullopt));
        continue;
      }
    }
    co_await changed_.wait();
  }
}

bool GroupShipper::is_ready(const std::shared_ptr<Window>& window) const {
  if (!window->batch) return window->write_bytes == 0;
  return std::ranges::all_of(window->batch->needs,
                             [&](PackId pack) { return shared_.uploader.is_stored(pack); });
}

bool GroupShipper::is_ready(const Draft& draft) const {
  return std::ranges::all_of(draft.windows, [&](const auto& window) { return is_ready(window); });
}

// Those that are ready. If none is, the timeline of the next batch is stored while its packs are.
GroupShipper::Windows GroupShipper::windows_to_draft(const Catalogue& last) const {
  const auto& all = queue_.windows();
  const auto first = std::ranges::find(all, last.state.position, &Window::after);
  const auto unready =
      std::find_if_not(first, all.end(), [&](const auto& window) { return is_ready(window); });
  if (unready != first || first == all.end() || !(*first)->batch) return {first, unready};
  return {first, std::ranges::find_if(first + 1, all.end(), &Window::write_bytes)};
}

bool GroupShipper::is_commit_due() const {
  const Timestamp time = shared_.catalogue.logs.cluster_time();
  const bool is_late = time - queue_.oldest_change().value_or(time) >= kLateCommit;
  return now() >= last_commit_ + shared_.commit_period / (is_late ? kLateSpeedUp : 1) ||
         queue_.memory() >= kMaxQueueMemory / 2 || log_->holds_old_segments() ||
         catalogue_.published().value().state.position < hurry_until_;
}

Task<GroupShipper::Draft> GroupShipper::draft(Catalogue last, Windows windows) {
  if (std::ranges::any_of(windows,
                          [](const auto& window) { return window->batch && window->batch->is_wrong; })) {
    queue_.rewind(last.state);
    hurry();
    throw Error(ErrorCode::kFailed, "a batch was reduced wrongly, so its writes are stored again");
  }
  watch_bases(windows);
  Draft draft{windows, last};
  Catalogue& next = draft.catalogue;
  next.state = windows.back()->state;
  std::vector<Record> records;
  std::vector<Recipe> recipes;
  co_await offload(Pool::kCompute, [&] {
    for (const auto& window : windows) {
      records.insert(records.end(), window->records.begin(), window->records.end());
      recipes.insert(recipes.end(), window->recipes.begin(), window->recipes.end());
      if (!next.first_change) next.first_change = window->first_change;
      if (window->last_change) next.last_change = window->last_change;
    }
  });
  next.timeline = co_await timeline_.begin().extend(last.timeline, last.state, records, recipes);
  Referents& referents = draft.referents = timeline_.referents();
  for (const auto& window : windows) {
    if (!window->batch) continue;
    for (const PackId pack : window->batch->needs) {
      referents.all.insert(pack);
      (window->batch->packs.contains(pack) ? referents.stored.packs : referents.bases).insert(pack);
    }
  }
  // Freeing many small parts would hold up the loop.
  co_await offload(Pool::kCompute, [&] {
    std::exchange(records, {});
    std::exchange(recipes, {});
  });
  co_return draft;
}

void GroupShipper::watch_bases(const Windows& windows) {
  std::set<PackId> bases;
  for (const auto& window : windows) {
    if (!window->batch) continue;
    for (const PackId pack : window->batch->needs) {
      if (!window->batch->packs.contains(pack) && shared_.uploader.is_stored(pack)) bases.insert(pack);
    }
  }
  shared_.bases.begin(log_->group().name, bases);
}

Task<> GroupShipper::commit(Draft draft) {
  co_await shared_.bases.wait_for(
      {log_->group().name, draft.referents.bases, draft.windows.back()->taken, is_starving_});
  if (!is_starving_) {
    for (const auto& window : draft.windows) co_await shared_.spot_check.examine(window);
  }
  if (now() > draft.is_examined_until)
    co_await catalogue_.examine(catalogue_.published().value(), draft.catalogue, draft.referents);
  const auto decided = co_await catalogue_.decide(std::move(draft.catalogue), draft.referents);
  if (!decided) {
    spdlog::info("shipping {}: an object that it needs is condemned or missing; storing the data again",
                 log_->group().name);
    ++shared_.counters.retries;
    for (const PackId pack : draft.referents.all) {
      if (shared_.catalogue.condemned.objects().contains(pack)) shared_.reducer.forget(pack);
    }
    co_await after_refusal();
    queue_.rewind(catalogue_.published().value().state);
    hurry();
    co_return;
  }
  is_starving_ = false;
  timeline_.begin();
  Stage stage = Stage::kDecided;
  co_await parallel_for(2, 2, [&](size_t part) {
    return part == 0 ? finish(*decided, draft.windows, stage)
                     : prepare_next(decided->record.catalogue, stage);
  });
}

Task<> GroupShipper::finish(const CatalogueWriter::Decided& decided, const Windows& windows, Stage& stage) {
  co_await catalogue_.publish(decided.record.catalogue);
  stage = Stage::kPublished;
  changed_.notify();
  co_await catalogue_.confirm(decided);
  stage = Stage::kOver;
  ++shared_.counters.commits;
  for (const auto& window : windows) drained_.add(window->write_bytes);
  co_await after_publishing();
  co_await offload(Pool::kCompute, [&] {
    for (const auto& window : windows) {
      std::exchange(window->records, {});
      std::exchange(window->recipes, {});
    }
  });
}

// While a backlog is waited for, the round trips before one commit run beside those after the last. Otherwise
// a leader that lasts a few seconds commits less than was written meanwhile.
Task<> GroupShipper::prepare_next(const Catalogue& last, const Stage& stage) {
  const auto is_wanted = [&] {
    return last.state.position < hurry_until_ && !windows_to_draft(last).empty();
  };
  while (stage != Stage::kOver && !is_wanted()) co_await changed_.wait();
  if (stage == Stage::kOver) co_return;
  Draft next = co_await draft(last, windows_to_draft(last));
  while (stage == Stage::kDecided || (stage == Stage::kPublished && !is_ready(next)))
    co_await changed_.wait();
  if (stage == Stage::kPublished) {
    const Instant began = now();
    co_await catalogue_.examine(last, next.catalogue, next.referents);
    next.is_examined_until = now() + (now() - began);  // It must not grow much older than it is.
  }
  draft_ = std::move(next);
}

Task<> GroupShipper::after_refusal() {
  timeline_.drop_if_condemned(shared_.catalogue.condemned.objects());
  co_await shared_.uploader.ids().stay_enrolled();
}

Task<> GroupShipper::after_publishing() {
  const GroupState shipped = catalogue_.published().value().state;
  inherited_.reset();
  queue_.continue_from(shipped);
  last_commit_ = now();
  trouble_.clear();
  changed_.notify();
  shared_.wake_batcher.notify();
  if (shipped.position > log_->released().position) co_await log_->release(shipped);
}

Task<Thinned> GroupShipper::thin(ThinRequest request) {
  Thinned left;
  co_await between_commits([&]() -> Task<> { left = co_await thin_now(request); });
  if (!request.dry_run)
    co_await copy_points(shared_.catalogue.kv, shared_.catalogue.bucket, log_->group(),
                         left.timeline.value());
  co_return left;
}

Task<> GroupShipper::between_commits(std::function<Task<>()> edit) {
  co_await wait_for_fence();
  const auto alone = co_await committing_.acquire();
  require_leadership();
  if (!has_fenced_)
    throw Error(ErrorCode::kUnavailable, "{} is not shipping yet: {}", log_->group().name, trouble());
  draft_.reset();
  changed_.notify();
  try {
    co_await edit();
  } catch (const Error&) {
    has_fenced_ = false;
    throw;
  }
}

CatalogueWriter::Rules GroupShipper::same_rules(GroupPolicy policy, std::vector<Timestamp> pinned) {
  return [=](const GroupPolicy& newest, const BookmarkList& list) {
    return newest == policy && pinned_times(list) == pinned;
  };
}

Task<Thinned> GroupShipper::thin_now(const ThinRequest& request) {
  Kv& kv = shared_.catalogue.kv;
  while (true) {
    Catalogue next = catalogue_.published().value();
    const GroupInfo group = (co_await load<GroupInfo>(kv, group_key(next.group.name))).value;
    if (group.id != next.group.id) throw Error(ErrorCode::kNotFound, "the group has been deleted");
    const BookmarkList holds = (co_await load_bookmarks(kv, group.id)).value;
    const auto pinned = pinned_times(holds);
    const Spoiled spoiled = co_await shared_.load_spoiled(group.name);
    const Retention kept = co_await load_retention(shared_.catalogue.bucket, next.timeline);
    const Timestamp time = aged_until(catalogue_.clock(group.policy).now, group.policy, holds);
    next.calendar =
        extended(std::move(next.calendar), group.policy, next.state.first_point.value_or(time), time);
    std::vector<Timestamp> wanted = with_pins_of_log(pinned, log_->committed());
    for (const Timestamp moment : spoiled.whole_moments) {
      const auto spans = [&](const RetentionTier& tier) {
        return moment >=
               (tier.by_calendar ? oldest_period_start(time, tier, next.calendar) : time - tier.span);
      };
      const auto point = point_at_or_after(moment, next.state, kept, Naming::kByTime);
      if (point && std::ranges::any_of(group.policy.keep, spans)) wanted.push_back(*point);
    }
    std::vector<Timestamp> frozen;
    for (const Bookmark& bookmark : holds.bookmarks) {
      if (bookmark.is_frozen) frozen.push_back(bookmark.time);
    }
    std::ranges::copy(one_of_each_period(frozen, group.policy, next.state, kept, time, next.calendar),
                      std::back_inserter(wanted));
    wanted.insert(wanted.end(), request.at_least.points.begin(), request.at_least.points.end());
    Retention plan =
        plan_retention(group.policy, next.state, kept, time, wanted, spoiled.stretches, next.calendar);
    plan.all_since = std::clamp(request.at_least.all_since, kept.all_since, plan.all_since);
    std::erase_if(plan.points, [&](Timestamp point) { return point >= plan.all_since; });
    if (request.only_plans) co_return Thinned{.plan = std::move(plan)};
    if (plan == kept && next.spoiled == spoiled.stretches) co_return Thinned{next.timeline};
    next.spoiled = spoiled.stretches;
    next.timeline = co_await timeline_.begin().thin(next.timeline, plan);
    note_thinning(next.thinnings, group.policy, time, {next.timeline.all_since, plan.points});
    if (request.dry_run ||
        co_await catalogue_.commit(next, timeline_.referents(), same_rules(group.policy, pinned)))
      co_return Thinned{next.timeline};
    co_await after_refusal();
  }
}

}  // namespace varve
