#include "history/standby/step.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "history/differences.h"
#include "history/standby/replay.h"
#include "history/standby/saving.h"
#include "history/standby/stored_points.h"
#include "history/touched_ranges.h"

namespace varve::standby {
namespace {

constexpr const char* kExtentsFile = "extents";
constexpr size_t kMostMomentsInCopy = 16;
constexpr Duration kProgressEvery = 30s;

bool is_gone(const Error& error) {
  return error.code() == ErrorCode::kNotRetained || error.code() == ErrorCode::kDamaged ||
         error.code() == ErrorCode::kInGap;
}

bool has_volume(const Shapes& volumes, VolumeId id, const std::string& name) {
  return volumes.contains(id) && volumes.at(id).name == name;
}

class Step {
 public:
  Step(Folder& folder, StandbyNote& note, Moment& target, Held held, StepInHand& hand, StepLimits& limits,
       StepConsent consent)
      : folder_(folder),
        note_(note),
        target_(target),
        held_(std::move(held)),
        hand_(hand),
        limits_(limits),
        consent_(consent) {}

  Task<StepResult> run() {
    turn_ = co_await limits_.short_steps.acquire();
    const Timestamp began = runtime().wall_time();
    if (note_.held && !consent_.takes_back) co_await open_base(*note_.held);
    if (note_.held) co_await find_retired(*note_.held);
    for (const auto& [id, volume] : volumes_) co_await open_disk(id, volume);
    if (note_.pending) {  // It is being taken back, and the redo file is about to be another step's.
      note_.pending.reset();
      note_.disks.clear();
      co_await save_note(folder_, note_);
    }

    std::exception_ptr failure;
    try {
      co_await prepare();
      hand_.is_writing = true;
      turn_ = {};
      co_await take_room();
    } catch (const Error&) {
      failure = std::current_exception();
    }
    if (extents_ && extents_->size() > 0) co_await extents_->resize(0);
    if (failure) {
      co_await drop_redo();  // Other groups may need the room.
      co_await give_room_back();
      std::rethrow_exception(failure);
    }
    if (!trusts_a_stamp_) {
      held_.verified = began;
      note_.pass.reset();
    }
    co_await commit();
    co_return result_;
  }

 private:
  const std::string& group() const { return target_.source().group(); }

  Task<> prepare() {
    extents_ = co_await folder_.state().open(kExtentsFile);
    co_await keep_room_for_note(folder_, volumes_.size());
    if (!blank_.empty() || !in_place_.empty()) co_await fill();
    co_await write_redo();
    if (redo_->length() > 0) co_await redo_file_->sync();
    co_await check_devices();
    if (!saved_from_.empty()) co_await save_old_bytes();
    for (const auto& [id, volume] : volumes_) {
      if (!blank_.contains(id) && !in_place_.contains(id) && co_await disks_[id]->stamp() != found_[id])
        throw Error(ErrorCode::kExists, "{} has changed meanwhile", folder_.path_of(image_name(volume.name)));
    }
  }

  // It changes no byte, but moves the stamps. It also shows that all of the redo can be read.
  Task<> take_room() {
    for (const VolumeId id : as_left_) note_.disks[volumes_.at(id).name] = {found_[id].identity};
    if (!as_left_.empty()) co_await save_note(folder_, note_);
    for (const auto& [id, volume] : volumes_) {
      co_await disks_[id]->keep_others_out();
      if (volume.size > disks_[id]->size())
        co_await disks_[id]->reserve(std::vector(1, Range{volume.size - 1, 1}));
    }
    uint64_t unreserved = 0;
    co_await redo_->for_each(volumes_, [&](const RedoBatch& batch) -> Task<> {
      for (const auto& [id, disk] : disks_) {
        const std::vector<Range> ranges = batch.written_in(id);
        if (ranges.empty() || co_await disk->reserve(ranges)) continue;
        for (const Range& range : ranges) unreserved += range.length;
        if (unreserved > co_await disk->free_room())
          throw Error(ErrorCode::kNoSpace, "{} has no room for the step",
                      folder_.path_of(image_name(volumes_.at(id).name)));
      }
    });
  }

  Task<> give_room_back() {
    if (!hand_.is_writing) co_return;
    for (const auto& [id, disk] : disks_) co_await disk->unreserve();
    for (const VolumeId id : as_left_) {
      co_await disks_[id]->sync();
      note_.disks[volumes_.at(id).name] = co_await disks_[id]->stamp();
    }
    if (!as_left_.empty()) co_await save_note(folder_, note_);
  }

  Task<> commit() {
    if (consent_.takes_back) co_await folder_.end_release();
    const auto copies = std::move(note_.copies);
    note_ = {.held = held_, .pending = PendingStep{redo_->length(), renames_}, .pass = note_.pass};
    for (const auto& [id, volume] : volumes_) note_.disks[volume.name] = found_[id];
    hand_.devices.clear();
    hand_.copying.clear();
    co_await save_note(folder_, note_);
    for (const auto& [name, copy] : copies) co_await folder_.state().remove(copied_pages_name(name));
    for (const auto& [id, disk] : compared_) co_await disks_[id]->clear_unreadable();
    co_await finish_step(folder_, note_, std::exchange(disks_, {}));
  }

  Task<> become_long() {
    if (std::exchange(is_long_, true)) co_return;
    turn_ = {};
    turn_ = co_await limits_.long_steps.acquire();
  }

  // A reader of the store cannot pin, so the moment that the disks hold may be gone.
  Task<> open_base(const Held& held) {
    is_base_lost_ = is_lost(held, target_.source().newest_state());
    if (is_base_lost_) co_return;
    try {
      base_ = co_await Moment::open(target_.source(), {held.time});
      is_base_lost_ = !is_moment_of(*base_, held);
      if (is_base_lost_) base_ = nullptr;
    } catch (const Error& error) {
      if (!is_gone(error)) throw;
      is_base_lost_ = error.code() == ErrorCode::kInGap;
      spdlog::info("{}: the disks are compared, since their moment is gone: {}", group(), error.what());
    }
  }

  // A name may have passed to another volume since.
  Task<> find_retired(const Held& old) {
    for (const auto& [id, volume] : old.volumes) {
      const std::string image = image_name(volume.name);
      const bool is_named = held_.has_volume(volume.name);
      if (!folder_.has(image) ||
          (old.group == held_.group ? has_volume(volumes_, id, volume.name) : is_named))
        continue;
      if ((is_named || consent_.takes_back) && co_await is_new_disk(volume.name) && is_named) continue;
      renames_[image] = fmt::format("{}.{}{}", volume.name, suffix_, kRetiredEnding);
    }
  }

  // Whether a disk has been put in the place of the image that can be no copy of it. Throws if it is in use.
  Task<bool> is_new_disk(const std::string& name) {
    std::unique_ptr<StandbyDisk> disk;
    try {
      disk = co_await folder_.open(image_name(name));
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kExists) throw;
      co_return false;
    }
    if (!note_.disks.contains(name) || (co_await disk->stamp()).identity == note_.disks[name].identity)
      co_return false;
    co_return disk->is_device() || co_await is_blank(*disk, {0, kMaxVolumeSize});
  }

  // Decides how the volume's disk gets to the target.
  Task<> open_disk(VolumeId id, const VolumeShape& volume) {
    const std::string image = image_name(volume.name);
    const std::string partial = fmt::format("{}/{}.partial", kStateFolder, volume.name);
    const bool is_new = !folder_.has(image) || renames_.contains(image);
    std::string user;
    try {
      auto opened = co_await folder_.open(is_new ? partial : image);
      disks_[id] = std::move(opened);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kExists || is_new || note_.disks.contains(volume.name)) throw;
      user = error.what();
    }
    // It has no stamp to go by, and must not take the disk when that splitter next restarts.
    if (!user.empty()) co_await leave_alone(volume.name, user);
    StandbyDisk& disk = *disks_[id];
    disk.require_room(volume.size);
    const DiskStamp stamp = found_[id] = co_await disk.stamp();

    const bool is_known = !is_new && note_.held && !note_.pending &&
                          has_volume(note_.held->volumes, id, volume.name) &&
                          note_.disks.contains(volume.name);
    if (is_known && !consent_.takes_back) co_return co_await follow(id, volume);
    if (is_known && stamp == note_.disks[volume.name]) as_left_.insert(id);

    co_await become_long();
    std::vector<Timestamp> moments;
    if (co_await is_blank(disk, {0, disk.is_device() ? volume.size : kMaxVolumeSize})) {
      blank_.insert(id);
      if (disk.is_device()) copied_from_.try_emplace(id);
      moments = {held_.time};
    } else if (!is_new && !consent_.takes_back && co_await is_own_copy(id, volume.name)) {
      in_place_[id] = &disk;
      moments = note_.copies[volume.name].moments;
      if (!moments.empty() && moments.back() != held_.time) moments.push_back(held_.time);
      if (moments.size() > kMostMomentsInCopy) moments.clear();
    } else if (is_new || consent_.drops_differences) {
      in_place_[id] = &disk;
    } else {
      spdlog::info("{}: comparing {}, which holds data already", group(), folder_.path_of(image));
      compared_[id] = &disk;
      saved_from_[id] = 0;
      co_return;
    }
    if (is_new) renames_[partial] = image;
    if (!is_new) copies_[id] = {std::move(moments)};
  }

  // For a disk that was left at the note's moment.
  Task<> follow(VolumeId id, const VolumeShape& volume) {
    StandbyDisk& disk = *disks_[id];
    const DiskStamp left = note_.disks[volume.name];
    if (base_ ? found_[id] != left : !left.allows(found_[id])) co_await require_unchanged(id, volume.name);
    as_left_.insert(id);
    if (base_) {
      following_.insert(id);
      trusts_a_stamp_ = trusts_a_stamp_ || found_[id] == left;
    } else {
      co_await become_long();
      compared_[id] = &disk;
      save_if_shared(id);
    }
    if (consent_.drops_differences) co_return;
    const uint64_t old_size = note_.held.value().volumes.at(id).size;
    if (is_base_lost_ || (!base_ && found_[id] != left)) {
      saved_from_[id] = 0;
    } else if (disk.is_device() && old_size < volume.size) {
      saved_from_.try_emplace(id, old_size);
    }
  }

  // For a disk that cannot be checked against its moment. Only that shows another machine's writes to a
  // device.
  void save_if_shared(VolumeId id) {
    if (disks_[id]->is_device() && !consent_.drops_differences) saved_from_[id] = 0;
  }

  // Whether the disk has only what a first copy left on it. False if that is unknown. It may have become
  // production's since, so it throws if another program has written it.
  Task<bool> is_own_copy(VolumeId id, const std::string& name) {
    if (!note_.filling.contains(name) || note_.filling[name] != found_[id].identity) co_return false;
    const UnfinishedCopy copy = note_.copies[name];
    const bool has_stamp = !copy.changes.empty() && copy.changes != kUncounted;
    const bool is_as_left = has_stamp && copy.changes == found_[id].changes;
    StandbyDisk& disk = *disks_[id];
    if (is_as_left && !disk.is_device()) co_return true;

    const std::string path = folder_.path_of(image_name(name));
    std::vector<std::unique_ptr<Moment>> moments;
    try {
      for (const Timestamp time : copy.moments)
        moments.push_back(co_await Moment::open(target_.source(), {time}));
    } catch (const Error& error) {
      if (!is_gone(error)) throw;
      moments.clear();
    }
    const auto has_it = [&](const auto& moment) { return has_volume(moment->volumes(), id, name); };
    if (moments.empty() || !std::ranges::all_of(moments, has_it)) {
      if (has_stamp && !is_as_left) throw cannot_check(path);
      co_return false;
    }
    if (!is_as_left) {
      spdlog::info("{}: checking {}, whose first copy was cut short", group(), path);
      const bool was_written = has_stamp && !disk.is_device();  // A reboot too changes a device's stamp.
      if (was_written || !co_await holds_only_parts_of(disk, id, moments, folder_.state(), limits_))
        co_await leave_alone(name, "another program has written " + path);
    }
    if (disk.is_device()) copied_from_[id] = std::move(moments);
    co_return true;
  }

  static Error cannot_check(const std::string& path) {
    return Error(ErrorCode::kFailed,
                 "{} may have been written by another program, and its moment is gone from the store, so "
                 "that cannot be checked. {}",
                 path, kHowToTakeBack);
  }

  // A disk that is not as it was left may have been a splitter's meanwhile. Only its content can tell.
  Task<> require_unchanged(VolumeId id, const std::string& name) {
    StandbyDisk& disk = *disks_[id];
    const std::string path = folder_.path_of(image_name(name));
    if (!base_) throw cannot_check(path);
    co_await become_long();
    spdlog::info("{}: checking {}, which is not as it was left", group(), path);
    const uint64_t size = base_->volumes().at(id).size;
    const std::vector all{range_of(id, 0, size)};
    if ((!disk.is_device() && disk.size() > size) ||
        !co_await holds(disk, *base_, all, folder_.state(), limits_))
      co_await leave_alone(name, "another program has written " + path);
  }

  // Another machine's writes to a device leave no trace in its stamp, so what a step replaces is read first.
  Task<> check_devices() {
    std::erase_if(following_, [this](VolumeId id) { return !disks_[id]->is_device(); });
    if (following_.empty()) co_return;
    co_await redo_->for_each(volumes_, [this](const RedoBatch& batch) -> Task<> {
      for (const VolumeId id : std::set(following_)) co_await check_device(id, batch);
    });
  }

  Task<> check_device(VolumeId id, const RedoBatch& batch) {
    RangeSet replaced;
    for (const Range& range : batch.changed_in(id)) replaced.add(range);
    std::vector<SpotRange> parts;
    for (const Range& range : replaced.parts_in({0, base_->volumes().at(id).size}))
      parts.push_back(range_of(id, range.offset, range.end()));
    const VolumeShape& volume = volumes_.at(id);
    try {
      if (co_await holds(*disks_[id], *base_, std::move(parts), folder_.state(), limits_)) co_return;
    } catch (const Error& error) {
      if (!is_gone(error)) throw;
      following_.erase(id);
      save_if_shared(id);
      co_return;
    }
    co_await leave_alone(volume.name,
                         "another program has written " + folder_.path_of(image_name(volume.name)));
  }

  Task<> leave_alone(std::string volume, std::string why) {
    note_.changed = std::move(volume);
    co_await save_note(folder_, note_);
    throw Error(ErrorCode::kFailed, "{}. {}", why, kHowToTakeBack);
  }

  Task<uint64_t> fetch(Moment& moment, BatchTarget& target, RestoreOptions how) {
    how.batch_bytes = limits_.batch_bytes;
    how.batches_in_flight = is_long_ ? StepLimits::kBatches : 2;
    how.place = QueuePlace{&limits_.fetches};
    how.progress = [this, next = now() + kProgressEvery](uint64_t done, uint64_t total) mutable {
      if (now() < next) return;
      next = now() + kProgressEvery;
      spdlog::info("{}: fetched {} of {}", group(), format_size(done), format_size(total));
    };
    return restore(moment, target, *extents_, std::move(how));
  }

  // These disks are part of no moment yet, so they need no redo.
  Task<> fill() {
    std::set<VolumeId> all = blank_;
    for (const auto& [id, disk] : in_place_) all.insert(id);
    for (const VolumeId id : all) {
      const std::string& name = volumes_.at(id).name;
      as_left_.erase(id);
      if (!renames_.contains(image_name(name))) note_.disks.erase(name);
    }
    if (consent_.takes_back && !copies_.empty()) co_await folder_.end_release();
    for (const auto& [id, copy] : copies_) {
      const std::string& name = volumes_.at(id).name;
      note_.filling[name] = found_[id].identity;
      note_.copies[name] = copy;
      if (blank_.contains(id)) co_await folder_.state().remove(copied_pages_name(name));
    }
    co_await save_note(folder_, note_);
    for (const auto& [id, copy] : copies_) hand_.copying[id] = volumes_.at(id).name;
    for (const VolumeId id : all) {
      co_await disks_[id]->keep_others_out();
      co_await disks_[id]->resize(volumes_.at(id).size);
    }
    std::map<VolumeId, DeviceCopy>& devices = hand_.devices;
    for (const auto& [id, moments] : copied_from_) {
      auto record = co_await folder_.state().open(copied_pages_name(volumes_.at(id).name));
      devices.try_emplace(id, *disks_[id], id, std::move(record), moments);
    }
    BatchTarget direct;
    direct.use = [&](RedoBatch batch) -> Task<> {
      std::erase_if(batch.zeros, [this](const auto& zeros) { return blank_.contains(zeros.first); });
      for (const VolumeId id : all) {
        const std::string& name = volumes_.at(id).name;
        if (!devices.contains(id)) {
          co_await write_part(batch, id, *disks_[id]);
        } else if (!co_await devices.at(id).write(batch)) {
          co_await leave_alone(name, "another program has written " + folder_.path_of(image_name(name)));
        }
      }
    };
    direct.lay_out = [this](Extents runs) -> Task<> {
      for (const Extent& run : runs) co_await disks_[run.volume]->lay_out({run.offset, run.length});
    };
    const auto list = [this](ExtentSink sink) -> Task<> {
      co_await find_differing(target_, in_place_, folder_.state(), std::move(sink));
      for (const auto& [id, disk] : in_place_) co_await disks_[id]->clear_unreadable();
    };
    const RestoreOptions how{.volumes = blank_, .list_parts = list};
    result_.moved_bytes += co_await fetch(target_, direct, how);
    for (const VolumeId id : all) co_await disks_[id]->sync();
  }

  Task<> begin_redo() {
    redo_file_ = co_await folder_.state().open(kRedoFile);
    redo_ = std::make_unique<Redo>(*redo_file_, 0);
  }

  // A write that was cancelled may still land, so the file is not used again.
  Task<> drop_redo() {
    if (!redo_file_) co_return;
    redo_ = nullptr;
    const std::unique_ptr<File> file = std::move(redo_file_);
    co_await folder_.state().remove(kRedoFile);
    co_await file->resize(0);
  }

  Task<> write_redo() {
    co_await begin_redo();
    std::map<VolumeId, RangeSet> added;  // A device may hold anything beyond the volume's old end.
    for (const VolumeId id : following_) {
      if (disks_[id]->is_device())
        added[id].add(Range::between(base_->volumes().at(id).size, volumes_.at(id).size));
    }
    BatchTarget later;
    later.use = [&](RedoBatch batch) -> Task<> {
      for (auto& [id, rest] : added) {
        for (const Range& range : batch.changed_in(id)) rest.remove(range);
      }
      co_await note_replaced(batch, disks_);
      co_await redo_->append(std::move(batch));
    };
    bool has_listed = following_.empty();
    const auto list = [&](ExtentSink sink) -> Task<> {
      if (!following_.empty()) co_await list_changes(sink);
      has_listed = true;
      if (!compared_.empty()) co_await find_differing(target_, compared_, folder_.state(), sink);
    };
    try {
      result_.moved_bytes += co_await fetch(target_, later, {.list_parts = list});
      RedoBatch last;
      for (const auto& [id, rest] : added) {
        for (const Range& range : rest.parts_in({0, kMaxVolumeSize})) last.zeros.emplace_back(id, range);
      }
      if (!last.zeros.empty()) co_await later.use(std::move(last));
      co_return;
    } catch (const Error& error) {
      if (!is_gone(error) || has_listed) throw;
      spdlog::info("{}: the disks are compared, since the changes cannot be listed: {}", group(),
                   error.what());
    }
    for (const VolumeId id : std::exchange(following_, {})) {
      compared_[id] = disks_[id].get();
      save_if_shared(id);
    }
    co_await become_long();
    co_await drop_redo();
    co_await begin_redo();
    result_.moved_bytes += co_await fetch(target_, later, {.list_parts = list});
  }

  // From the timeline alone: no disk is read.
  Task<> list_changes(const ExtentSink& sink) {
    const bool is_forward = base_->mark().time <= target_.mark().time;
    Moment& older = is_forward ? *base_ : target_;
    Moment& newer = is_forward ? target_ : *base_;
    const auto find = [&](SpotRange bounds) -> Task<std::shared_ptr<const Touched>> {
      co_return std::make_shared<Touched>(
          co_await find_touched(older.source(), bounds, older.mark(), newer.mark(), true));
    };
    for (Differences differences(older, newer, {}, find); !differences.is_done();) {
      const CellPairs cells = co_await differences.next();
      Extents wanted;
      for (const Extent& cell : is_forward ? cells.newer : cells.older) {
        if (!following_.contains(cell.volume)) continue;
        const SpotRange whole = range_of(cell.volume, 0, volumes_.at(cell.volume).size);
        if (cell.range().overlaps(whole)) wanted.push_back(cell.cut_to(whole));
      }
      co_await sink(std::move(wanted));
    }
  }

  Task<> save_old_bytes() {
    for (const auto& [id, from] : saved_from_)
      co_await saving_.emplace_back(folder_, id, volumes_.at(id), *disks_[id], from).begin();
    co_await redo_->for_each(volumes_, [this](const RedoBatch& batch) -> Task<> {
      for (SavedBytes& saved : saving_) co_await saved.add(batch);
    });
    for (const auto& [id, disk] : compared_) {
      const std::string& name = volumes_.at(id).name;
      // The error may pass, and history has what an old disk holds only if the standby wrote that.
      if (disk->unreadable().empty() || consent_.takes_back || (note_.held && note_.held->has_volume(name)))
        continue;
      throw Error(ErrorCode::kFailed, "{} cannot be read at offset {}, so not all of it can be saved. {}",
                  folder_.path_of(image_name(name)), disk->unreadable().front().offset, kHowToTakeBack);
    }
    for (SavedBytes& saved : saving_) {
      for (const auto& [from, to] : co_await saved.finish(suffix_)) {
        renames_[from] = to;
        result_.saved.push_back(folder_.path_of(to));
      }
    }
  }

  Folder& folder_;
  StandbyNote& note_;
  Moment& target_;
  Held held_;
  const Shapes& volumes_ = held_.volumes;
  StepInHand& hand_;
  OpenDisks& disks_ = hand_.disks;
  StepLimits& limits_;
  StepConsent consent_;
  Semaphore::Permit turn_;
  bool is_long_ = false;
  std::unique_ptr<File> extents_;
  std::unique_ptr<File> redo_file_;
  std::unique_ptr<Redo> redo_;
  std::unique_ptr<Moment> base_;  // What the disks hold, if the store still has that.
  bool is_base_lost_ = false;
  bool trusts_a_stamp_ = false;  // Otherwise it reads or writes all of every disk.

  // Each volume is in one of these four. The first two are written at once, and the others through the redo.
  std::set<VolumeId> blank_;
  ComparedDisks in_place_;
  std::set<VolumeId> following_;  // They hold the base.
  ComparedDisks compared_;

  std::map<VolumeId, DiskStamp> found_;
  std::set<VolumeId> as_left_;  // They hold the note's moment.
  std::map<VolumeId, UnfinishedCopy> copies_;

  // The devices among them, which another machine may write at any time, with the moments of earlier tries.
  std::map<VolumeId, std::vector<std::unique_ptr<Moment>>> copied_from_;

  std::map<VolumeId, uint64_t> saved_from_;  // History has what lies before that offset.
  std::list<SavedBytes> saving_;
  std::map<std::string, std::string> renames_;
  // The same position may be reached twice.
  std::string suffix_ = fmt::format("at-{}-{:06x}", target_.position().value, runtime().random() >> 40);
  StepResult result_;
};

}  // namespace

Task<StepResult> take_step(Folder& folder, StandbyNote& note, Moment& target, Held held, StepInHand& hand,
                           StepLimits& limits, StepConsent consent) {
  Step step(folder, note, target, std::move(held), hand, limits, consent);
  co_return co_await step.run();
}

Task<> put_down(Folder& folder, StepInHand hand) {
  for (const auto& [id, disk] : hand.disks) co_await disk->outlast_cancelled_calls();
  if (hand.copying.empty()) co_return;
  try {
    StandbyNote note = co_await load_note(folder);
    for (const auto& [id, name] : hand.copying) {
      co_await hand.disks.at(id)->sync();
      if (hand.devices.contains(id)) co_await hand.devices.at(id).note_unfinished();
      note.copies[name].changes = (co_await hand.disks.at(id)->stamp()).changes;
    }
    co_await save_note(folder, note);
  } catch (const Error& error) {
    spdlog::info("a first copy will be checked before it goes on: {}", error.what());
  }
}

}  // namespace varve::standby
