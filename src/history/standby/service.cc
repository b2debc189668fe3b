#include "history/standby/service.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "base/util/units.h"
#include "history/standby/catalogue_watch.h"
#include "history/standby/rereading.h"
#include "history/standby/stored_points.h"
#include "stored/format/doubts.h"

namespace varve::standby {
namespace {

using State = GroupStatus::State;

constexpr Duration kHeedEvery = 250ms;
constexpr uint64_t kReadingsAtOnce = 8;
constexpr int kLooksPerRoster = 3;
constexpr int kLooksPerForgetting = 120;

// A step that fails may have downloaded much. So the pause doubles, up to so many of the usual.
constexpr int kLongestPause = 64;

// An archive's scratch file only grows, so each is used for this long.
constexpr Duration kArchiveLasts = 1h;

}  // namespace

std::string_view name_of(State state) {
  constexpr std::array kNames{"starting", "following", "failing", "released", "deleted"};
  return kNames.at(static_cast<size_t>(state));
}

// One group.
class Service::Follower {
 public:
  Follower(Service& service, std::string group, bool is_once)
      : service_(service), group_(std::move(group)), is_once_(is_once) {}

  Task<> run() {
    while (!service_.is_stopping_) {
      if (!is_released()) co_await race(follow(), until_told_to_leave());
      co_await put_down(*folder_, std::exchange(hand_, {}));
      if (is_released() && status_.state != State::kReleased) {
        report(State::kReleased,
               Error(ErrorCode::kFailed, "its disks have been released to a splitter. {}", kHowToTakeBack));
        folder_ = service_.open_folder_(group_);
        is_locked_ = false;
        note_.reset();
      }
      if (is_once_) break;
      co_await sleep_for(kHeedEvery);
    }
  }

 private:
  bool is_released() const { return !takes_back_ && folder_->is_released(); }

  Task<> until_told_to_leave() {
    while (hand_.is_writing || !(service_.is_stopping_ || is_released())) co_await sleep_for(kHeedEvery);
  }

  Task<> follow() {
    for (int pauses = 1;;) {
      const Instant began = now();
      try {
        co_await attempt();
        report(State::kFollowing, std::nullopt);
        pauses = 1;
      } catch (const Error& error) {
        const bool is_deleted = is_looking_ && is_locked_ && error.code() == ErrorCode::kNotFound;
        report(is_deleted ? State::kDeleted : is_empty_ ? State::kStarting : State::kFailing, error);
        if (error.code() == ErrorCode::kDamaged) service_.forget_downloads();
        const bool is_dear = is_deleted || (is_stepping_ && error.code() != ErrorCode::kUnavailable &&
                                            error.code() != ErrorCode::kExists);
        pauses = is_dear ? std::min(2 * pauses, kLongestPause) : 1;
        if (is_stepping_) {
          status_.held = note_->pending ? std::nullopt : note_->whole_moment();
          note_.reset();
        }
      }
      if (is_once_) co_return;
      co_await sleep_until(began + (pauses * options_.every));
    }
  }

  void report(State state, std::optional<Error> trouble) {
    const bool is_news =
        state != status_.state || (trouble && status_.trouble && trouble->code() != status_.trouble->code());
    if (is_news && !is_once_ && trouble) spdlog::warn("{}: {}", group_, trouble->what());
    if (is_news && !is_once_ && !trouble && status_.held)
      spdlog::info("{}: following, from {}", group_, format_time(status_.held->time));
    status_.state = state;
    status_.trouble = std::move(trouble);
  }

  // What was begun is finished before the store is asked for anything.
  Task<> attempt() {
    is_looking_ = is_stepping_ = is_empty_ = false;
    if (folder_->is_begun()) co_await open();
    Catalogue catalogue = co_await look();
    // The moment may fall into a gap while it is fetched. A service finds that at its next look.
    do {
      co_await advance(std::move(catalogue));
      if (!is_once_) break;
      catalogue = co_await look();
    } while (status_.held && is_lost(*status_.held, catalogue.state));
  }

  Task<> open() {
    if (note_) co_return;
    if (!is_locked_) co_await folder_->lock();
    is_locked_ = true;
    if (is_released()) throw Error(ErrorCode::kExists, "its disks are being released");
    const Defer written([this] { hand_.is_writing = false; });
    hand_.is_writing = true;
    has_seen_disks_ = false;
    StandbyNote note;
    try {
      note = co_await load_note(*folder_);
      if (!takes_back_ || !folder_->is_released()) co_await finish_step(*folder_, note);
    } catch (const Error& error) {
      if (!takes_back_ || error.code() == ErrorCode::kExists) throw;
      spdlog::debug("the disks are taken as they are: {}", error.what());
    }
    status_.held = note.pending ? std::nullopt : note.whole_moment();
    note_ = std::make_unique<StandbyNote>(std::move(note));
  }

  Task<Catalogue> look() {
    const auto turn = co_await service_.looks_.acquire();
    is_looking_ = true;
    Catalogue catalogue = co_await watch_.look();
    is_looking_ = false;
    co_return catalogue;
  }

  // Unlike `latest`, it does not log its warnings each time.
  Task<Timestamp> choose_time(Source& source) const {
    if (options_.at) co_return co_await resolve_point(source, *options_.at);
    const auto catalogue = co_await source.catalogue();
    const GroupState state = source.view_of(catalogue->state);
    const bool is_delayed = options_.delay > 0s;
    const Timestamp limit = is_delayed ? std::min(state.time, runtime().wall_time() - options_.delay)
                                       : date_of_latest(state.time, catalogue->state);
    auto time = point_at_or_before(limit, state, {catalogue->timeline.all_since});
    if (!time)
      time = point_at_or_before(limit, state, co_await load_retention(service_.bucket_, catalogue->timeline));
    if (time && !catalogue->later_is_damaged) co_return *time;
    const Timestamp latest = co_await resolve_point(source, Latest{});  // It says what is wrong.
    if (!is_delayed) co_return latest;
    throw Error(ErrorCode::kNotRetained, "it has no point that is {} old yet",
                format_duration(options_.delay));
  }

  Task<> require_successor(Archive& archive, const Catalogue& catalogue) {
    const std::optional<Held> held = note_->held;
    if (!note_->changed.empty()) throw written_by_another(*folder_, note_->changed);
    if (!held) co_return;
    if (held->group != catalogue.group.id)
      throw Error(ErrorCode::kFailed, "its disks hold another group of that name. {}", kHowToTakeBack);
    if (!co_await has_gone_back(archive, catalogue, *held)) co_return;
    watch_.forget();
    throw Error(ErrorCode::kFailed, "{}. {}", describe_going_back(*held), kHowToTakeBack);
  }

  Task<> require_not_fenced(const Catalogue& catalogue) {
    if (!co_await is_being_adopted(service_.bucket_, catalogue.sequence)) co_return;
    watch_.forget();
    throw Error(ErrorCode::kUnavailable,
                "the bucket is being adopted. If that was cut short, run `varve adopt` again");
  }

  // The disks may be the only copy of their moment, so nothing but an operator takes them back, or the
  // finding that it is not exact.
  Task<Timestamp> no_earlier_than_held(Timestamp time, Source& source, const Catalogue& catalogue) const {
    const std::optional<Held> held = note_->held;
    if (options_.at || !held || time >= held->time || is_lost(*held, catalogue.state)) co_return time;
    const std::optional<Timestamp> exact = point_at_or_before(held->time, exact_view(catalogue.state), {});
    const Retention kept = co_await load_retention(service_.bucket_, catalogue.timeline);
    if (exact && kept.keeps(*exact) && kept.keeps(held->time)) co_return *exact;
    // A dead host's `latest` is dated when it was last heard, which can be before the date of the same bytes.
    if (is_moment_of(*co_await Moment::open(source, {time}), *held)) co_return time;
    throw Error(
        ErrorCode::kNotRetained,
        "its disks stay at {}, which has expired in the bucket, since no later point is due yet. Check the "
        "group's retention. To go back, give --once --at POINT",
        format_time(held->time));
  }

  Task<> advance(Catalogue newest) {
    const std::shared_ptr<Archive> archive = service_.archive();
    StoredPoints points(*archive, std::move(newest), options_.given_up);
    if (options_.accepts_unproven) points.source().accept_unproven();
    const auto catalogue = co_await points.source().catalogue();
    options_.set_up_folder(*catalogue);
    is_empty_ = catalogue->state.last_volume == VolumeId{} && !folder_->is_begun();
    Timestamp time = co_await choose_time(points.source());
    co_await open();
    if (!takes_back_) {
      co_await require_successor(*archive, *catalogue);
      time = co_await no_earlier_than_held(time, points.source(), *catalogue);
    }
    co_await go_to(points, *catalogue, time);
    if (!co_await reread(points.source())) co_await go_to(points, *catalogue, time);
  }

  Task<> go_to(StoredPoints& points, const Catalogue& catalogue, Timestamp time) {
    if (has_seen_disks_) has_seen_disks_ = co_await folder_->seems_as_left();
    const std::optional<Held> before = note_->held;
    const bool is_sound =
        has_seen_disks_ && before && has_images(*folder_, *before) && !is_lost(*before, catalogue.state);
    if (is_sound && before->time == time && before->sequence == catalogue.sequence) co_return;

    is_stepping_ = true;
    std::unique_ptr<Moment> target;
    {
      const auto turn = co_await service_.limits_.short_steps.acquire();
      target = co_await Moment::open(points.source(), {time});
    }
    Held held = points.describe(*target,
                                options_.at.value_or(options_.delay > 0s ? Point(Resolved{time}) : Latest{}));
    if (before) held.verified = before->verified;
    if (!is_once_ && held.warnings.size() > (before ? before->warnings.size() : 0))
      spdlog::warn("{}", fmt::join(held.warnings, ". "));
    // The adopter's history may lack a later date, as it may a later write.
    if (before && !options_.at && (held.position > before->position || held.time > before->time))
      co_await require_not_fenced(catalogue);
    if (is_sound && before->position == held.position && before->volumes == held.volumes) {
      note_->held = held;
      co_await save_note(*folder_, *note_);
    } else {
      co_await finally(step(*target, held), end_step());
    }
    status_.held = note_->held;
    is_stepping_ = false;
  }

  // Reads back what is due. A service stops when it is time for its next look. False if a disk must be
  // mended.
  Task<bool> reread(Source& source) {
    const Duration within = options_.verify_within;
    const auto present = [this] { return runtime().wall_time() - (is_once_ ? now() - began_ : 0s); };
    if (is_once_ && note_->pass && present() - note_->pass->began > within) note_->pass.reset();
    const std::optional<Held> held = note_->held;
    std::optional<SpotRange> slice = due_slice(*note_, within, present());
    if (!held || !slice || (!is_once_ && service_.readings_.in_use() == kReadingsAtOnce)) co_return true;

    const auto turn = co_await service_.readings_.acquire();
    const Instant until = now() + options_.every;
    const auto moment = co_await Moment::open(source, {held->time});
    if (!is_moment_of(*moment, *held)) co_return has_seen_disks_ = false;
    for (; slice; slice = due_slice(*note_, within, present())) {
      const Timestamp began = runtime().wall_time();
      if (!co_await check(*moment, *slice)) co_return false;
      note_slice(*note_, *slice, began);
      co_await save_note(*folder_, *note_);
      status_.held = note_->held;
      if (!is_once_ && now() > until) break;
    }
    co_return true;
  }

  // Any program's write moves a file's time, so a file that differs under the same stamp has rotted. But
  // another machine may be using a device.
  Task<bool> check(Moment& moment, SpotRange slice) {
    if (slice.empty()) co_return true;
    const std::string& volume = moment.volumes().at(slice.from.volume).name;
    const auto disk = co_await folder_->open(image_name(volume));
    try {
      if (co_await holds(*disk, moment, std::vector(1, slice), folder_->state(), service_.limits_))
        co_return true;
    } catch (const Error&) {
      if (disk->unreadable().empty()) throw;
    }

    const std::string path = folder_->path_of(image_name(volume));
    const DiskStamp stamp = co_await disk->stamp();
    status_.held.reset();
    has_seen_disks_ = false;
    if (disk->is_device() || stamp != note_->disks[volume]) {
      note_->changed = volume;
      co_await save_note(*folder_, *note_);
      throw written_by_another(*folder_, note_->changed);
    }
    spdlog::warn("{}: {} has changed, though its time has not: check its disk. It is being mended", group_,
                 path);
    ++status_.sum.rotten_disks;
    note_->disks.erase(volume);
    co_await save_note(*folder_, *note_);
    co_return false;
  }

  Task<> step(Moment& target, const Held& held) {
    const StepResult result = co_await take_step(*folder_, *note_, target, held, hand_, service_.limits_,
                                                 {takes_back_, options_.drops_differences});
    takes_back_ = false;
    has_seen_disks_ = true;
    status_.sum.moved_bytes += result.moved_bytes;
    std::ranges::copy(result.saved, std::back_inserter(status_.sum.saved));
    if (!result.saved.empty())
      spdlog::warn("{}: what was overwritten is saved in {}", group_, fmt::join(result.saved, ", "));
  }

  Task<> end_step() { co_await put_down(*folder_, std::exchange(hand_, {})); }

  Service& service_;
  const Options& options_ = service_.options_;
  std::string group_;
  bool is_once_;
  Instant began_ = now();
  GroupStatus& status_ = service_.groups_[group_];
  CatalogueWatch watch_{service_.bucket_, group_};
  std::unique_ptr<Folder> folder_ = service_.open_folder_(group_);
  std::unique_ptr<StandbyNote> note_;  // Null if it may not be the stored one.
  bool takes_back_ = options_.takes_back;
  bool is_locked_ = false;
  bool has_seen_disks_ = false;  // A step has found them as the note says.
  bool is_empty_ = false;        // The group has never had a volume.
  bool is_looking_ = false;
  bool is_stepping_ = false;
  StepInHand hand_;
};

Service::Service(const Bucket& bucket, OpenFolder open_folder, File& cache, Options options)
    : open_folder_(std::move(open_folder)),
      options_(std::move(options)),
      store_(bucket.store, cache, options_.disk_cache),
      bucket_{store_, bucket.key},
      readings_(kReadingsAtOnce) {}

Service::~Service() = default;

void Service::add(const std::vector<std::string>& groups, bool is_once) {
  for (const std::string& group : groups) {
    if (groups_.contains(group)) continue;
    followers_.spawn([this, group, is_once]() -> Task<> {
      Follower follower(*this, group, is_once);
      co_await follower.run();
    });
  }
}

Task<> Service::catch_up() {
  add(options_.groups, true);
  add(options_.found, true);
  const auto add_the_rest = [this]() -> Task<> {
    if (options_.all) add(co_await find_group_names(bucket_), true);
  };
  co_await finally(add_the_rest(), followers_.join());
}

void Service::start() {
  add(options_.groups, false);
  add(options_.found, false);
  if (!options_.all) return;
  finding_.spawn(repeat("listing the store's groups", kLooksPerRoster * options_.every,
                        [this]() -> Task<> { add(co_await find_group_names(bucket_), false); }));
}

Task<> Service::stop() {
  is_stopping_ = true;
  finding_.cancel();
  co_await followers_.join();
}

std::shared_ptr<Archive> Service::archive() {
  if (!archive_ || now() > archive_made_ + kArchiveLasts) {
    archive_ = std::make_shared<Archive>(bucket_, options_.memory);
    options_.set_up_archive(*archive_);
    archive_made_ = now();
  }
  return archive_;
}

// One group that stays damaged must not keep the cache empty for all.
void Service::forget_downloads() {
  if (now() < may_forget_at_) return;
  may_forget_at_ = now() + kLooksPerForgetting * options_.every;
  store_.clear();
  archive_ = nullptr;
}

}  // namespace varve::standby
