#include "history/standby/local_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

#include "base/io/identity.h"
#include "base/runtime/background.h"
#include "base/runtime/offload.h"
#include "base/util/units.h"
#include "history/image.h"
#include "history/point.h"

namespace varve::standby {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLooksAtOnce = 256;
constexpr Duration kLockPause = 20ms;
constexpr Duration kLockPatience = 10min;  // A standby first ends the step that it is writing.
constexpr Duration kLookPatience = 5s;     // One hung disk must not keep a splitter from serving the others.

const std::string kReleased = fmt::format("{}/released", kStateFolder);
const std::string kHandedOver = fmt::format("{}/handed-over", kStateFolder);

void sync_folder(const fs::path& folder) { Descriptor(folder, O_RDONLY | O_DIRECTORY).sync(); }

// The columns are those of the kernel's Documentation/block/stat.rst.
std::optional<uint64_t> sectors_changed(dev_t device) {
  constexpr size_t kWritten = 6;
  constexpr size_t kDiscarded = 13;
  const fs::path about = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  for (const char* setting : {"queue/iostats", "../queue/iostats"}) {  // The second is a partition's.
    if (std::ifstream(about / setting).get() == '0') return std::nullopt;
  }
  std::array<uint64_t, kDiscarded + 1> columns{};
  std::ifstream counts(about / "stat");
  for (uint64_t& column : columns) counts >> column;
  return columns[kWritten] + columns[kDiscarded];
}

std::string lasting_identity_of(const fs::path& path, bool is_device) {
  return is_device ? lasting_name_of(path) : identity_of(path);
}

std::string changes_of(const fs::path& path, const struct stat& facts) {
  if (!S_ISBLK(facts.st_mode))
    return fmt::format("{} {}.{}", facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
  const std::optional<uint64_t> count = sectors_changed(facts.st_rdev);
  return count ? fmt::format("{} {}", identity_of(path), *count) : std::string(kUncounted);
}

Finding compare_stamps(const Folder& folder, const StandbyNote& note) {
  Finding found{.held = note.whole_moment(),
                .volumes = note.held ? note.held->volumes : Shapes(),
                .is_pending = note.pending.has_value()};
  if (!found.held || note.pending) return found;
  for (const auto& [volume, left] : note.disks) {
    const std::string path = folder.path_of(image_name(volume));
    struct stat facts{};
    const bool is_same_disk = ::stat(path.c_str(), &facts) == 0 &&
                              lasting_identity_of(path, S_ISBLK(facts.st_mode)) == left.identity;
    const std::string changes = changes_of(path, facts);
    if (is_same_disk && changes != kUncounted && left.allows({left.identity, changes})) continue;
    // A device's count begins anew with each attachment, and a reboot must not prevent a failover.
    const bool has_lost_count = changes == kUncounted || (S_ISBLK(facts.st_mode) &&
                                                          !left.changes.starts_with(identity_of(path) + " "));
    if (!is_same_disk || !has_lost_count || folder.has(kHandedOver))
      return {std::nullopt, path + " is not as the standby left it", found.volumes};
    found.doubts.push_back(fmt::format(
        "{} {}, so only a comparison can show that nothing else has written it", path,
        changes == kUncounted ? "counts no writes, as its queue/iostats is 0" : "has been attached anew"));
    found.held->warnings.push_back(found.doubts.back());
  }
  return found;
}

// Writing again what is there makes a thin device, or a file system with no other way, give it a place.
void allocate_by_writing(const Image& image, Range range) {
  constexpr uint64_t kSector = 512;
  const Filled same{{.offset = range.offset}, image.read(range)};
  for (uint64_t at = 0; at < same.content.size(); at += kSector) {
    if (!is_all_zero(same.content.slice(at, std::min(kSector, same.content.size() - at)))) continue;
    image.write({&same, 1}, false);
    return;
  }
}

// False if the file system does not promise the room.
bool allocate(const Descriptor& file, std::span<const Range> ranges) {
  constexpr int64_t kZfs = 0x2fc12fc1;
  struct statfs facts{};
  if (::fstatfs(file.number(), &facts) != 0 || facts.f_type == BTRFS_SUPER_MAGIC || facts.f_type == kZfs)
    return false;
  const int mode = FALLOC_FL_KEEP_SIZE | (facts.f_type == XFS_SUPER_MAGIC ? FALLOC_FL_UNSHARE_RANGE : 0);
  return std::ranges::all_of(ranges, [&](Range range) {
    if (::fallocate(file.number(), mode, static_cast<off_t>(range.offset),
                    static_cast<off_t>(range.length)) == 0)
      return true;
    if (errno != EOPNOTSUPP)
      throw_errno("the step is not begun, as it cannot have its room in " + file.path().string());
    return false;
  });
}

// Room that was never written still counts as a hole.
void free_holes(const Descriptor& file) {
  const auto size = static_cast<off_t>(file.size());
  for (off_t hole = ::lseek(file.number(), 0, SEEK_HOLE); hole >= 0 && hole < size;) {
    const off_t data = ::lseek(file.number(), hole, SEEK_DATA);
    if (data < 0 && errno != ENXIO) return;
    const off_t end = data < 0 ? size : data;
    if (::fallocate(file.number(), FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, hole, end - hole) != 0) return;
    hole = ::lseek(file.number(), end, SEEK_HOLE);
  }
  std::ignore = ::ftruncate(file.number(), size);
}

class LocalStandbyDisk : public StandbyDisk {
 public:
  explicit LocalStandbyDisk(const fs::path& path)
      : image_(path, Others::kMayRead),
        identity_(lasting_identity_of(path, image_.is_device())),
        size_(image_.file().size()) {}

  bool is_device() const override { return image_.is_device(); }
  uint64_t size() const override { return size_; }
  void require_room(uint64_t size) const override { image_.require_room(size); }

  Task<Bytes> read(Range range) override {
    return offload(Pool::kBlocking, [this, range] { return image_.read(range); });
  }
  Task<uint64_t> skip_hole(uint64_t offset) override {
    return offload(Pool::kBlocking, [this, offset] { return image_.skip_hole(offset); });
  }
  Task<> resize(uint64_t size) override {
    return offload(Pool::kBlocking, [this, size] {
      if (image_.file().size() != size) image_.resize(size);
    });
  }
  Task<bool> reserve(std::vector<Range> ranges) override {
    return offload(Pool::kBlocking, [this, ranges = std::move(ranges)] {
      if (!is_device()) return allocate(image_.file(), ranges);
      for (const Range& range : ranges) {
        for (const Range& part : readable_in(range)) allocate_by_writing(image_, part);
      }
      if (::fsync(image_.file().number()) != 0)
        throw_errno("the step is not begun, as it cannot have its room on " + image_.path().string());
      return true;
    });
  }
  Task<> unreserve() override {
    if (!is_device()) co_await offload(Pool::kBlocking, [this] { free_holes(image_.file()); });
  }
  Task<uint64_t> free_room() override {
    return offload(Pool::kBlocking, [this] {
      struct statfs facts{};
      if (::fstatfs(image_.file().number(), &facts) != 0)
        throw_errno("cannot look at " + image_.path().string());
      return uint64_t{facts.f_bavail} * facts.f_bsize;
    });
  }
  Task<> write(std::span<const Filled> parts) override {
    return offload(Pool::kBlocking, [this, parts] { image_.write(parts, false); });
  }
  Task<> zero(Range range) override {
    return offload(Pool::kBlocking, [this, range] { image_.zero(range.offset, range.length); });
  }
  Task<> lay_out(Range range) override {
    return offload(Pool::kBlocking, [this, range] { image_.lay_out(range); });
  }

  // The stamp has a file's time, which only fsync() makes durable.
  Task<> sync() override {
    return offload(Pool::kBlocking, [this] {
      if (::fsync(image_.file().number()) != 0) throw_errno("cannot sync " + image_.path().string());
    });
  }

  Task<DiskStamp> stamp() override {
    return offload(Pool::kBlocking, [this] {
      struct stat facts{};
      if (::fstat(image_.file().number(), &facts) != 0)
        throw_errno("cannot look at " + image_.path().string());
      return DiskStamp{identity_, changes_of(image_.path(), facts)};
    });
  }

 private:
  Image image_;
  std::string identity_;
  uint64_t size_;
};

// A disk may be named by its link in a standby's folder, or by a link that leads there.
std::optional<fs::path> unreleased_folder(const fs::path& disk, bool follows_links) {
  std::error_code ignored;
  const fs::path path = follows_links ? fs::canonical(disk, ignored) : fs::absolute(disk, ignored);
  const LocalFolder folder(path.parent_path());
  if (path.extension() != ".img" || !folder.is_begun() || folder.has(kHandedOver)) return std::nullopt;
  return fs::canonical(path.parent_path(), ignored);
}

// The service of an earlier failover may start again, on disks that a standby has taken back since.
void require_position(const fs::path& place, const Held& held, const Point& claimed) {
  const auto* position = std::get_if<Position>(&claimed);
  if (position == nullptr || *position >= held.position) return;
  throw Error(ErrorCode::kUsage,
              "{0} is a standby's, and has gone on to position:{1}, so it was not released. To fail over to "
              "it, give `--from {2}@position:{1}`",
              place.string(), held.position.value, place.filename().string());
}

}  // namespace

bool LocalFolder::has(const std::string& name) const {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(path_ / name, ignored));
}

bool LocalFolder::is_released() const { return has(kReleased); }

Task<> LocalFolder::end_release() {
  co_await remove(kHandedOver);
  co_await remove(kReleased);
}

Task<> LocalFolder::mark(std::string name) {
  co_await offload(Pool::kBlocking, [&] {
    Descriptor(path_ / name, O_WRONLY | O_CREAT).sync();
    sync_folder(path_ / kStateFolder);
  });
}

Task<> LocalFolder::lock() {
  const auto take = [this] { return std::make_unique<LocalDisk>(path_ / kStateFolder); };
  try {
    state_ = co_await offload(Pool::kBlocking, take);
    co_return;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kExists) throw;
  }
  co_await sleep_for(kLockPause);  // inspect_at_rest() holds it for an instant.
  state_ = co_await offload(Pool::kBlocking, take);
}

Task<std::unique_ptr<StandbyDisk>> LocalFolder::open(std::string name) {
  co_return co_await offload(Pool::kBlocking, [&]() -> std::unique_ptr<StandbyDisk> {
    const bool is_draft = name.starts_with(kStateFolder);
    if (!is_draft && ::access(path_of(name).c_str(), F_OK) != 0) throw_errno("cannot open " + path_of(name));
    auto disk = std::make_unique<LocalStandbyDisk>(path_ / name);
    if (is_draft) sync_folder(path_ / kStateFolder);
    return disk;
  });
}

Task<> LocalFolder::rename(std::string from, std::string to) {
  co_await offload(Pool::kBlocking, [&] {
    if (has(from) && has(to)) throw Error(ErrorCode::kExists, "{} is in the way: move it", path_of(to));
    if (::rename(path_of(from).c_str(), path_of(to).c_str()) != 0 && errno != ENOENT)
      throw_errno("cannot rename " + path_of(from));
    sync_folder(path_);
    sync_folder(path_ / kStateFolder);
  });
}

Task<> LocalFolder::remove(std::string name) {
  co_await offload(Pool::kBlocking, [&] {
    if (::unlink(path_of(name).c_str()) != 0 && errno != ENOENT)
      throw_errno("cannot remove " + path_of(name));
    sync_folder((path_ / name).parent_path());
  });
}

Finding LocalFolder::inspect() const {
  const auto read_note = [this] {
    const Descriptor file(path_ / kStateFolder / kNoteFile, O_RDONLY);
    return file.read(0, file.size());
  };
  try {
    // A running standby replaces its note before it writes a disk.
    while (true) {
      const Bytes note = read_note();
      Finding found = compare_stamps(*this, decode_note(note));
      if (found.held || read_note() == note) return found;
    }
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotFound) throw;
    return {};
  }
}

Task<Finding> LocalFolder::inspect_at_rest(Duration patience) const {
  for (const Instant deadline = now() + patience;; co_await sleep_for(kLockPause)) {
    Finding found = inspect();
    if (!found.held || !found.is_pending) co_return found;
    const bool is_running =
        ::flock(Descriptor(path_ / kStateFolder, O_RDONLY | O_DIRECTORY).number(), LOCK_SH | LOCK_NB) != 0;
    if ((is_running && now() < deadline) || !inspect().is_pending) continue;
    found.held.reset();
    found.why_none =
        is_running ? "its disks are between two moments, as a standby has not ended its step: see its log"
                   : "its disks are between two moments, as a step is unfinished. A standby's start or "
                     "--release ends it, with no store";
    co_return found;
  }
}

uint64_t LocalFolder::fetched_bytes() const {
  std::error_code error;
  const uint64_t size = fs::file_size(path_ / kStateFolder / kRedoFile, error);
  return error ? 0 : size;
}

Task<> LocalFolder::finish() {
  try {
    co_await lock();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kExists) throw;
    co_return;
  }
  StandbyNote note = co_await load_note(*this);
  co_await finish_step(*this, note);
}

Task<std::optional<Held>> LocalFolder::release() {
  co_await mark(kReleased);
  const auto notice = runtime().at(now() + kLookPatience, [this] {
    if (!state_) spdlog::info("waiting for a standby to let go of {}. If it hangs, kill it", path_.string());
  });
  for (const Instant deadline = now() + kLockPatience; !state_;) {
    try {
      co_await lock();
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kExists || now() > deadline) throw;
    }
    if (!state_) co_await sleep_for(kLockPause);
  }
  if (!is_released()) co_await mark(kReleased);  // The lock's last holder was taking the disks back.
  StandbyNote note = co_await load_note(*this);
  // A kill has left stamps that allow any write, and they must show the splitter's.
  const auto is_open = [](const auto& disk) { return disk.second.changes.empty(); };
  if (!note.pending && std::ranges::any_of(note.disks, is_open)) {
    for (auto& [volume, left] : note.disks) {
      if (left.changes.empty())
        left.changes = (co_await (co_await open(image_name(volume)))->stamp()).changes;
    }
    co_await save_note(*this, note);
  }
  co_await finish_step(*this, note);
  std::optional<Held> moment = inspect().held;
  co_await mark(kHandedOver);
  co_return moment;
}

std::vector<std::string> groups_in(const fs::path& directory) {
  std::vector<std::string> groups;
  std::error_code error;
  for (fs::directory_iterator next(directory, error), end; !error && next != end; next.increment(error)) {
    if (LocalFolder(next->path()).is_begun()) groups.push_back(next->path().filename());
  }
  if (error) throw Error(ErrorCode::kFailed, "cannot list {}: {}", directory.string(), error.message());
  std::ranges::sort(groups);
  return groups;
}

Task<> release_disks(std::vector<fs::path> disks, std::map<std::string, std::string> claims) {
  std::set<fs::path> places;
  co_await parallel_for(disks.size(), kLooksAtOnce, [&](size_t index) -> Task<> {
    for (const bool follows_links : {false, true}) {
      try {
        const auto look = [disk = disks[index], follows_links] {
          return unreleased_folder(disk, follows_links);
        };
        if (const auto place = co_await with_timeout(kLookPatience, "looking at it", in_background(look)))
          places.insert(*place);
      } catch (const Error& error) {
        spdlog::warn("no standby is told to release {}: {}", disks[index].string(), error.what());
        break;
      }
    }
  });
  for (const fs::path& place : places) {
    const LocalFolder folder(place);
    if (folder.is_released()) continue;
    const Finding found = folder.inspect();
    if (const auto claim = claims.find(place.filename()); found.held && claim != claims.end())
      require_position(place, *found.held, parse_point(claim->second.substr(claim->second.find('@') + 1)));
    if (found.held) continue;
    throw Error(ErrorCode::kUsage,
                "{} is a standby's, and {}. To use its disks all the same, first run "
                "`varve standby {} --to {} --release`",
                place.string(), found.why_none, place.filename().string(), place.parent_path().string());
  }
  auto next = places.begin();
  co_await parallel_for(places.size(), kReleasesAtOnce, [&](size_t) -> Task<> {
    const fs::path& place = *next++;
    LocalFolder folder(place);
    if (const std::optional<Held> held = co_await folder.release()) {
      spdlog::info("the standby has released {}, at position:{} ({})", place.string(), held->position.value,
                   format_time(held->time));
    }
  });
}

}  // namespace varve::standby
