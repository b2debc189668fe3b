#include "history/restore_many.h"

#include <spdlog/spdlog.h>

#include "base/io/identity.h"
#include "base/runtime/offload.h"
#include "base/util/units.h"
#include "history/earlier_point.h"
#include "history/image_target.h"

namespace varve {
namespace {

constexpr size_t kResolvedAtOnce = 32;

// Opening a group takes several round trips, which those before it must cover with their data.
constexpr size_t kOpenAtOnce = 48;
constexpr size_t kExtentsInMemory = 256 * kKiB;

Task<bool> has_history(Source& source) {
  const auto shows_any = [&] {
    return !source.newest_state().volumes.empty() || source.newest_state().first_point;
  };
  if (!shows_any() && source.has_cluster()) co_await source.status();
  co_return shows_any();
}

void warn_of_earlier_run(const Source& source, RestoreNote& note) {
  const std::string warning =
      fmt::format("going on with an earlier restore to this folder, in which {}@{} was {}", source.group(),
                  note.point, format_time(note.time));
  spdlog::warn("{}", warning);
  if (std::ranges::count(note.caveats.warnings, warning) == 0) note.caveats.warnings.push_back(warning);
}

// Whether its moment stands in for a point that was refused.
bool took_earlier(const RestoreNote& note) {
  return note.caveats.is_held_back && !std::holds_alternative<Latest>(parse_point(note.point));
}

// It takes no room until `await_turn` returns, and then looks again whether there is enough.
class QueuedTarget : public FolderTarget {
 public:
  using FolderTarget::FolderTarget;

  void expect(uint64_t bytes) override { FolderTarget::expect(bytes_ = bytes); }

  Task<> expect_scattered(Extents runs) override {
    co_await await_turn();
    FolderTarget::expect(bytes_);
    co_await FolderTarget::expect_scattered(std::move(runs));
  }

  std::function<Task<>()> await_turn;

 private:
  uint64_t bytes_ = 0;
};

class ManyRestore {
 public:
  ManyRestore(Archive& archive, ClusterClient* cluster, std::span<GroupRestore> groups, ManyOptions options)
      : archive_(archive),
        cluster_(cluster),
        groups_(groups),
        options_(std::move(options)),
        jobs_(groups.size()) {}

  Task<> run() {
    archive_.use_scratch(options_.scratch);
    room_ = 2 * scratch_room(options_.scratch, 0);
    co_await parallel_for(groups_.size(), kResolvedAtOnce, [this](size_t place) { return recall(place); });
    co_await parallel_for(groups_.size(), groups_.size(), [this](size_t place) { return attempt(place); });
    if (std::ranges::any_of(groups_, [](const GroupRestore& one) { return one.failure.has_value(); }))
      co_return;
    co_await parallel_for(groups_.size(), kResolvedAtOnce,
                          [this](size_t place) { return notes_.remove(groups_[place].group); });
  }

 private:
  struct Job {
    std::optional<RestoreNote> earlier;  // Of a run whose images, whole or not, are still there.
    bool keeps_latest = false;           // It is what it was for that run.
    bool has_history = false;
    uint64_t done = 0;
    uint64_t total = 0;
  };

  std::filesystem::path folder_of(size_t place) const { return options_.folder / groups_[place].group; }

  Task<> recall(size_t place) {
    std::optional<RestoreNote> note = co_await notes_.load(groups_[place].group);
    if (!note || note->point != groups_[place].point) co_return;
    if (took_earlier(*note) && !options_.or_earlier) co_return;
    note->is_whole =
        note->is_whole && !note->images.empty() && std::ranges::all_of(note->images, [&](const auto& image) {
          return (image.second + " ")
              .starts_with(identity_of(image_path(folder_of(place), note->volumes.at(image.first))) + " ");
        });
    if (!note->is_whole && !FolderTarget::is_begun(folder_of(place))) co_return;
    if (std::holds_alternative<Duration>(parse_point(note->point)) && !took_earlier(*note)) {
      times_ago_.emplace(note->point, note->time);
      recalled_points_.insert(note->point);
    }
    jobs_[place].earlier = std::move(note);
  }

  // Whether the images that an earlier run finished are still those of the point that is asked for.
  Task<bool> keep_if_whole(size_t place, Source& source) {
    std::optional<RestoreNote> note = jobs_[place].earlier;
    if (!note || !note->is_whole) co_return false;
    const auto turn = co_await resolving_.acquire();
    const auto catalogue = co_await source.catalogue();
    if (catalogue->group.id != note->group) co_return false;
    jobs_[place].has_history = true;
    const Point point = parse_point(note->point);
    if (const auto* name = std::get_if<std::string>(&point)) {
      const Bookmark* bookmark = catalogue->find_bookmark(*name);
      if (bookmark == nullptr) co_return false;
      if (took_earlier(*note) ? bookmark->time < note->time : bookmark->time != note->time) co_return false;
    }
    try {
      const Point again = note->caveats.is_unproven && is_fixed(point) ? point : Resolved{note->time};
      const Timestamp time = co_await resolve_point(source, again);
      if ((co_await Moment::open(source, {time}))->position() != note->position) co_return false;
      if (!took_earlier(*note)) note->caveats = caveats_of(source, again, time);
    } catch (const Error& error) {
      // Expiry leaves the images as they were.
      if (error.code() != ErrorCode::kNotRetained ||
          (note->caveats.is_unproven && !options_.accepts_unproven))
        throw;
    }
    if (std::holds_alternative<Latest>(point) || std::holds_alternative<Duration>(point) ||
        took_earlier(*note))
      warn_of_earlier_run(source, *note);
    for (const auto& [id, finished] : note->images) {
      const std::filesystem::path image = image_path(folder_of(place), note->volumes.at(id));
      if (finished == fingerprint(image) || finished == identity_of(image))
        continue;  // Older notes have no time.
      throw Error(
          ErrorCode::kExists,
          "{} has been written since an earlier run restored it, and is left as it is. If it is in use, "
          "leave its group out. Otherwise move the group's images away",
          image.string());
    }
    groups_[place].was_whole = true;
    groups_[place].restored = std::move(note);
    co_return true;
  }

  Task<> attempt(size_t place) {
    GroupRestore& group = groups_[place];
    try {
      Source source(archive_, group.group, cluster_);
      source.give_up(options_.given_up);
      if (options_.accepts_unproven) source.accept_unproven();
      if (!co_await keep_if_whole(place, source))
        co_await use_pinned(source, [&](Source& pinned) { return restore_group(place, pinned); });
      if (group.restored) group.retired = find_retired(group.restored->volumes, source);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kUnavailable && cluster_ == nullptr) throw;
      if (group.is_optional && !jobs_[place].has_history &&
          (error.code() == ErrorCode::kNotFound || error.code() == ErrorCode::kNotRetained)) {
        spdlog::warn("{} is left out: {}", group.group, error.what());
      } else {
        spdlog::error("{} is not restored: {}", group.group, error.what());
        group.failure = error;
      }
      count(place, 0, 0);
    }
    sizing_.pass(place);
    queue_.gate.pass(place);
    naming_.pass(place);
    co_await ending_.wait(place);
    group.ended = now();
    if (group.restored && !group.was_whole)
      spdlog::info("restored and verified {}@{}", group.group, format_time(group.restored->time));
    ending_.pass(place);
  }

  // Every point is resolved early, so that it is held from then on, and a refusal shows at once.
  Task<> restore_group(size_t place, Source& source) {
    const size_t must_end_first = place - std::min(place, kOpenAtOnce - 1);
    RestoreNote note{.point = groups_[place].point};
    std::unique_ptr<Moment> moment;
    std::optional<EarlierPoint> earlier;
    {
      const auto turn = co_await resolving_.acquire();
      co_await source.load_for([&]() -> Task<> {
        moment.reset();
        co_await source.catalogue();
        jobs_[place].has_history = true;  // If the leader has another group of this name, that one may.
        jobs_[place].has_history = co_await has_history(source);
        earlier = co_await resolve_or_earlier(place, source, note.time);
        co_await source.hold(note.time);
        if (ending_.has_come(must_end_first)) moment = co_await Moment::open(source, {note.time});
      });
    }
    uint64_t size = 0;
    for (const auto& [id, volume] : source.newest_state().volumes) size += volume.size;
    count(place, 0, size);
    co_await ending_.wait(must_end_first);
    if (!moment) moment = co_await Moment::open(source, {note.time});
    note.volumes = moment->volumes();
    note.position = moment->position();
    const bool is_recalled = recalled_points_.contains(note.point) || jobs_[place].keeps_latest;
    note.caveats =
        caveats_of(source, is_recalled ? Point(note.time) : parse_point(note.point), note.time, earlier);
    if (is_recalled) warn_of_earlier_run(source, note);
    co_await copy(place, *moment, note);
    groups_[place].restored = std::move(note);
  }

  // The first answer counts for all groups.
  Task<Timestamp> shared_time_ago(size_t place, Source& source, Duration ago) {
    const std::string& asked = groups_[place].point;
    if (!times_ago_.contains(asked)) {
      const Timestamp time = co_await time_ago(source, ago);
      times_ago_.emplace(asked, time);
    }
    co_return times_ago_.at(asked);
  }

  Task<std::optional<EarlierPoint>> resolve_or_earlier(size_t place, Source& source, Timestamp& time) {
    const Point asked = parse_point(groups_[place].point);
    EarlierOptions how{.is_allowed = options_.or_earlier};
    if (const auto* ago = std::get_if<Duration>(&asked); ago != nullptr && how.is_allowed) {
      try {
        const Timestamp then = co_await shared_time_ago(place, source, *ago);
        how.present = then + *ago;
      } catch (const Error& error) {
        if (!refuses_point(error)) throw;
      }
    }
    const auto open = [&](Point point) -> Task<> {
      time = co_await (std::holds_alternative<Resolved>(point) ? resolve_point(source, point)
                                                               : resolve(place, source));
    };
    co_return co_await open_or_earlier(source, asked, how, open);
  }

  Task<Timestamp> resolve(size_t place, Source& source) {
    Point point = parse_point(groups_[place].point);
    const bool counts_back = std::holds_alternative<Duration>(point);
    if (const auto* ago = std::get_if<Duration>(&point))
      point = co_await shared_time_ago(place, source, *ago);
    Job& job = jobs_[place];
    job.keeps_latest = false;
    const GroupId group = (co_await source.catalogue())->group.id;
    if (job.earlier && job.earlier->group == group && std::holds_alternative<Latest>(point)) {
      try {
        const Timestamp time = co_await resolve_point(source, Resolved{job.earlier->time});
        job.keeps_latest = true;
        co_return time;
      } catch (const Error& error) {
        if (error.code() != ErrorCode::kInGap && error.code() != ErrorCode::kNotRetained) throw;
      }
    }
    const Timestamp time = co_await resolve_point(source, std::move(point));
    const bool was_checked = job.earlier && job.earlier->group == group && job.earlier->time == time;
    if (counts_back && !was_checked) co_await check_counted_back(source, time);
    co_return time;
  }

  Task<> copy(size_t place, Moment& moment, RestoreNote& note) {
    const GroupInfo group = (co_await moment.source().catalogue())->group;
    note.group = group.id;
    std::optional<QueuedTarget> target;
    co_await offload(Pool::kBlocking,
                     [&] { target.emplace(folder_of(place), group.id, note.time, note.volumes); });
    target->await_turn = [&] { return leave_room_for_earlier(place, *target); };
    try {
      co_await notes_.save(group.name, note);
      RestoreOptions how{.resume_after = co_await target->open(),
                         .progress = std::bind_front(&ManyRestore::count, this, place),
                         .extents_in_memory = kExtentsInMemory,
                         .place = QueuePlace{&queue_, place}};
      how.batch_bytes = options_.memory / how.batches_in_flight;
      for (const auto& [id, volume] : note.volumes) how.volumes.insert(id);
      const auto extents = co_await target->scratch().open("extents");
      note.bytes = co_await restore(moment, *target, *extents, std::move(how));
      co_await target->finish();
      co_await moment.confirm_at_end();
      note.is_whole = true;
      note.images = target->fingerprints();
      co_await notes_.save(group.name, note);
      co_await naming_.wait(place);
      target->publish();
      naming_.pass(place);
      co_await target->sync_names();
    } catch (const Error& error) {
      target->fail(error.code());
      throw;
    }
  }

  // If the room may not do for this group and those before it, they end first.
  Task<> leave_room_for_earlier(size_t place, const RestoreTarget& target) {
    co_await sizing_.wait(place);
    uint64_t needed = 0;
    for (const Job& job : std::span(jobs_).first(place + 1)) needed += job.total - job.done;
    if (needed > target.free_room()) co_await ending_.wait(place);
    sizing_.pass(place);
  }

  void count(size_t place, uint64_t done, uint64_t total) {
    Job& job = jobs_[place];
    done_ += done - std::exchange(job.done, done);
    total_ += total - std::exchange(job.total, total);
    archive_.packs.scratch().value().keep_all_within((room_ - std::min(room_, total_)) / 2);
    if (options_.progress) options_.progress(done_, total_);
  }

  Archive& archive_;
  ClusterClient* cluster_;
  std::span<GroupRestore> groups_;
  ManyOptions options_;
  RestoreNotes notes_{options_.folder};
  std::vector<Job> jobs_;
  std::map<std::string, Timestamp> times_ago_;  // By point.
  std::set<std::string> recalled_points_;       // Those whose times are an earlier run's.
  uint64_t room_ = 0;                           // In scratch, before the first image.
  uint64_t done_ = 0;
  uint64_t total_ = 0;
  Semaphore resolving_{kResolvedAtOnce};
  FetchQueue queue_{options_.memory};
  InOrderGate sizing_;  // Passed once a group's total is what it needs, and it may take that.
  InOrderGate naming_;
  InOrderGate ending_;
};

}  // namespace

std::set<std::string> find_retired(const Shapes& volumes, const Source& source) {
  const GroupState& state = source.newest_state();
  std::set<std::string> names;
  for (const auto& [id, volume] : volumes) {
    if (!state.volumes.contains(id) && state.retired.contains(volume.name)) names.insert(volume.name);
  }
  return names;
}

Task<> restore_many(Archive& archive, ClusterClient* cluster, std::span<GroupRestore> groups,
                    ManyOptions options) {
  std::error_code error;
  create_directories(options.folder, error);
  if (error)
    throw Error(ErrorCode::kFailed, "cannot make the folder {}: {}", options.folder.string(),
                error.message());
  ManyRestore job(archive, cluster, groups, std::move(options));
  co_await job.run();
}

}  // namespace varve
