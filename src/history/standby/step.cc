#include "history/standby/step.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "base/util/units.h"
#include "history/differences.h"
#include "history/standby/saving.h"
#include "history/touched_ranges.h"

namespace varve::standby {
namespace {

constexpr const char* kExtentsFile = "extents";
constexpr const char* kDoubtsFile = "doubts";
constexpr Duration kProgressEvery = 30s;

// Hands on all that a restore would write.
class BatchTarget : public RestoreTarget {
 public:
  std::function<Task<>(RedoBatch)> use;
  ExtentSink lay_out;

  void expect(uint64_t /*bytes*/) override {}
  Task<> reached(Piece /*done*/) override { co_return; }

  Task<> expect_scattered(Extents runs) override {
    if (lay_out) co_await lay_out(std::move(runs));
  }

  Task<> write(std::vector<Filled> parts) override {
    co_await offload(Pool::kCompute, [&] { std::ranges::sort(parts, {}, &Filled::spot); });
    co_await use({.writes = std::move(parts)});
  }

  Task<> zero(Extents holes) override {
    RedoBatch batch;
    for (const Extent& hole : holes) batch.zeros.emplace_back(hole.volume, Range{hole.offset, hole.length});
    co_await use(std::move(batch));
  }
};

Task<bool> is_blank(StandbyDisk& disk, uint64_t size) {
  bool is_blank = true;
  co_await read_data(
      disk, {0, disk.is_device() ? size : kMaxVolumeSize},
      [&](uint64_t, Bytes content) -> Task<bool> { co_return is_blank = is_all_zero(content); });
  co_return is_blank;
}

class Step {
 public:
  Step(Folder& folder, StandbyNote& note, Moment& target, OpenDisks& disks, StepLimits& limits, bool drops)
      : folder_(folder), note_(note), target_(target), disks_(disks), limits_(limits), drops_(drops) {}

  Task<StepResult> prepare(Held held) {
    turn_ = co_await limits_.short_steps.acquire();
    const Timestamp began = runtime().wall_time();
    extents_ = co_await folder_.state().open(kExtentsFile);
    const auto file = co_await folder_.state().open(kRedoFile);
    Redo redo(*file, 0);
    if (note_.held) co_await open_base(*note_.held);
    for (const auto& [id, volume] : target_.volumes()) co_await open_disk(id, volume);

    std::exception_ptr failure;
    try {
      if (!blank_.empty() || !in_place_.empty()) co_await fill();
      co_await write_redo(redo);
      if (redo.length() > 0) co_await file->sync();
      if (!saving_.empty()) co_await save_old_bytes(redo);
    } catch (const Error&) {
      failure = std::current_exception();
    }
    if (extents_->size() > 0) co_await extents_->resize(0);
    if (failure) {
      co_await file->resize(0);  // Other groups may need the room.
      std::rethrow_exception(failure);
    }

    std::map<std::string, DiskStamp> stamps;
    for (const auto& [id, volume] : target_.volumes()) {
      stamps[volume.name] = co_await disks_[id]->stamp();
      if (stamps[volume.name] != found_[id] && !blank_.contains(id) && !in_place_.contains(id))
        throw Error(ErrorCode::kExists, "{} has changed meanwhile", folder_.path_of(image_name(volume.name)));
    }
    for (const auto& [name, stamp] : note_.disks) {
      if (!stamps.contains(name)) renames_[image_name(name)] = fmt::format("{}.{}.retired", name, suffix_);
    }
    if (!trusts_a_stamp_) {
      held.verified = began;
      note_.pass.reset();
    }
    note_ = {.held = std::move(held),
             .pending = PendingStep{redo.length(), renames_},
             .disks = stamps,
             .pass = note_.pass};
    co_return result_;
  }

 private:
  const std::string& group() const { return target_.source().group(); }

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
      is_base_lost_ = base_->position() != held.position || base_->volumes() != held.volumes;
      if (is_base_lost_) base_ = nullptr;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kNotRetained && error.code() != ErrorCode::kDamaged) throw;
      spdlog::info("{}: the disks are compared, since their moment is gone: {}", group(), error.what());
    }
  }

  // Decides how the volume's disk gets to the target.
  Task<> open_disk(VolumeId id, const VolumeShape& volume) {
    const std::string image = image_name(volume.name);
    const std::string partial = fmt::format("{}/{}.partial", kStateFolder, volume.name);
    const bool is_new = !folder_.has(image);
    std::string user;
    try {
      disks_[id] = co_await folder_.open(is_new ? partial : image);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kExists || is_new || note_.disks.contains(volume.name)) throw;
      user = error.what();
    }
    // It has no stamp to go by, and must not take the disk when that splitter next restarts.
    if (!user.empty()) co_await leave_alone(volume.name, user);
    StandbyDisk& disk = *disks_[id];
    disk.require_room(volume.size);
    const DiskStamp stamp = found_[id] = co_await disk.stamp();

    if (!is_new && note_.disks.contains(volume.name)) {
      if (stamp != note_.disks[volume.name]) co_await require_unchanged(volume.name, disk);
      if (base_ && base_->volumes().contains(id)) {
        following_.insert(id);
        trusts_a_stamp_ = trusts_a_stamp_ || stamp == note_.disks[volume.name];
        co_return;
      }
      co_await become_long();
      compared_[id] = &disk;
      if (is_base_lost_ && !drops_) saving_.emplace_back(folder_, id, volume, disk);
      co_return;
    }

    co_await become_long();
    const bool is_ours =
        is_new || (note_.filling.contains(volume.name) && note_.filling[volume.name] == stamp.identity);
    if (co_await is_blank(disk, volume.size)) {
      blank_.insert(id);
    } else if (is_ours || drops_) {
      in_place_[id] = &disk;
    } else {
      spdlog::info("{}: comparing {}, which holds data already", group(), folder_.path_of(image));
      compared_[id] = &disk;
      saving_.emplace_back(folder_, id, volume, disk);
      co_return;
    }
    note_.disks.erase(volume.name);
    if (is_new) renames_[partial] = image;
    if (!is_new) note_.filling[volume.name] = stamp.identity;
  }

  // A disk that is not as it was left may have been a splitter's meanwhile. Only its content can tell.
  Task<> require_unchanged(const std::string& name, StandbyDisk& disk) {
    const std::string path = folder_.path_of(image_name(name));
    if (!base_) {
      throw Error(ErrorCode::kFailed,
                  "{} may have been written by another program, and its moment is gone from the store, so "
                  "that cannot be checked. {}",
                  path, kHowToTakeBack);
    }
    co_await become_long();
    spdlog::info("{}: checking {}, which is not as it was left", group(), path);
    const auto& [id, volume] =
        *std::ranges::find(base_->volumes(), name, [](const auto& entry) { return entry.second.name; });
    bool is_changed = !disk.is_device() && !(co_await disk.read({volume.size, 1})).empty();
    if (!is_changed)
      is_changed = !co_await holds(disk, *base_, range_of(id, 0, volume.size), folder_, limits_);
    if (is_changed) co_await leave_alone(name, "another program has written " + path);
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
    co_await save_note(folder_, note_);
    std::set<VolumeId> all = blank_;
    for (const auto& [id, disk] : in_place_) all.insert(id);
    for (const VolumeId id : all) co_await disks_[id]->resize(target_.volumes().at(id).size);
    BatchTarget direct;
    direct.use = [this](RedoBatch batch) -> Task<> {
      std::erase_if(batch.zeros, [this](const auto& zeros) { return blank_.contains(zeros.first); });
      co_await write_batch(batch, disks_);
    };
    direct.lay_out = [this](Extents runs) -> Task<> {
      for (const Extent& run : runs) co_await disks_[run.volume]->lay_out({run.offset, run.length});
    };
    const auto list = [this](ExtentSink sink) -> Task<> {
      co_await find_differing(target_, in_place_, folder_.state(), std::move(sink));
    };
    const RestoreOptions how{.volumes = blank_, .list_parts = list};
    result_.moved_bytes += co_await fetch(target_, direct, how);
    for (const VolumeId id : all) co_await disks_[id]->sync();
  }

  Task<> write_redo(Redo& redo) {
    BatchTarget later;
    later.use = [&](RedoBatch batch) { return redo.append(std::move(batch)); };
    for (const VolumeId id : following_) {  // A device may hold anything beyond the volume's end.
      const Range added = Range::between(base_->volumes().at(id).size, target_.volumes().at(id).size);
      RedoBatch batch;
      batch.zeros.emplace_back(id, added);
      if (!added.empty()) co_await redo.append(std::move(batch));
    }
    const auto list = [this](ExtentSink sink) -> Task<> {
      if (!following_.empty()) co_await list_changes(sink);
      if (!compared_.empty()) co_await find_differing(target_, compared_, folder_.state(), sink);
    };
    try {
      result_.moved_bytes += co_await fetch(target_, later, {.list_parts = list});
      co_return;
    } catch (const Error& error) {
      const bool is_gone = error.code() == ErrorCode::kNotRetained || error.code() == ErrorCode::kDamaged;
      if (!is_gone || following_.empty()) throw;
      spdlog::info("{}: the disks are compared, since the changes cannot be listed: {}", group(),
                   error.what());
    }
    for (const VolumeId id : std::exchange(following_, {})) compared_[id] = disks_[id].get();
    co_await become_long();
    redo.clear();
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
        const SpotRange whole = range_of(cell.volume, 0, target_.volumes().at(cell.volume).size);
        if (cell.range().overlaps(whole)) wanted.push_back(cell.cut_to(whole));
      }
      co_await sink(std::move(wanted));
    }
    following_.clear();
  }

  Task<> save_old_bytes(const Redo& redo) {
    for (SavedBytes& saved : saving_) co_await saved.begin();
    co_await redo.for_each(target_.volumes(), [this](const RedoBatch& batch) -> Task<> {
      for (SavedBytes& saved : saving_) co_await saved.add(batch);
    });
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
  OpenDisks& disks_;
  StepLimits& limits_;
  bool drops_;
  Semaphore::Permit turn_;
  bool is_long_ = false;
  std::unique_ptr<File> extents_;
  std::unique_ptr<Moment> base_;  // What the disks hold, if the store still has that.
  bool is_base_lost_ = false;
  bool trusts_a_stamp_ = false;  // Otherwise it reads or writes all of every disk.

  // Each volume is in one of these four. The first two are written at once, and the others through the redo.
  std::set<VolumeId> blank_;
  ComparedDisks in_place_;
  std::set<VolumeId> following_;  // They hold the base, and their changes have yet to be listed.
  ComparedDisks compared_;

  std::map<VolumeId, DiskStamp> found_;
  std::list<SavedBytes> saving_;
  std::map<std::string, std::string> renames_;
  // The same position may be reached twice.
  std::string suffix_ = fmt::format("at-{}-{:06x}", target_.position().value, runtime().random() >> 40);
  StepResult result_;
};

}  // namespace

Task<bool> holds(StandbyDisk& disk, Moment& moment, SpotRange part, Folder& folder, StepLimits& limits) {
  bool differs = false;
  BatchTarget check;
  const Promise<uint64_t> found;
  check.use = [&](RedoBatch batch) -> Task<> {
    differs = differs || !batch.zeros.empty();
    for (const auto& [spot, content] : batch.writes) {
      if (!differs && co_await disk.read({spot.offset, content.size()}) != content) differs = true;
    }
    if (differs) found.set(0);
  };
  const ComparedDisks compared{{part.from.volume, &disk}};
  const auto list = [&](ExtentSink sink) -> Task<> {
    co_await find_differing(moment, compared, folder.state(), std::move(sink), part);
  };
  const RestoreOptions how{.list_parts = list,
                           .batch_bytes = limits.batch_bytes,
                           .batches_in_flight = StepLimits::kBatches,
                           .place = QueuePlace{&limits.fetches}};
  const auto scratch = co_await folder.state().open(kDoubtsFile);
  co_await folder.state().remove(kDoubtsFile);
  co_await race(restore(moment, check, *scratch, how), found.get());
  co_return !differs;
}

bool is_lost(const Held& held, const GroupState& state) {
  return held.time > state.time || held.time < state.first_point.value_or(Timestamp{}) ||
         find_outage(state.gaps, held.time) != nullptr;
}

Task<StepResult> prepare_step(Folder& folder, StandbyNote& note, Moment& target, Held held, OpenDisks& disks,
                              StepLimits& limits, bool drops_differences) {
  Step step(folder, note, target, disks, limits, drops_differences);
  co_return co_await step.prepare(std::move(held));
}

}  // namespace varve::standby
