#include "history/standby/local_folder.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/io/identity.h"
#include "base/runtime/background.h"
#include "base/runtime/offload.h"
#include "base/util/units.h"
#include "history/point.h"
#include "history/standby/local_image.h"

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

Finding compare_stamps(const Folder& folder, const StandbyNote& note) {
  Finding found{.held = note.whole_moment(),
                .volumes = note.held ? note.held->volumes : Shapes(),
                .is_pending = note.pending.has_value()};
  if (!note.changed.empty())
    found.why_none = folder.path_of(image_name(note.changed)) + " is not as the standby left it";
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
  const auto disk = std::make_shared<std::unique_ptr<StandbyDisk>>();
  const auto open_it = [disk, path = path_ / name, is_draft = name.starts_with(kStateFolder)] {
    if (!is_draft && ::access(path.c_str(), F_OK) != 0) throw_errno("cannot open " + path.string());
    *disk = open_local_image(path);
    if (is_draft) sync_folder(path.parent_path());
  };
  co_await in_background(open_it);
  co_return std::move(*disk);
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

Bytes LocalFolder::read_note() const {
  const Descriptor file(path_ / kStateFolder / kNoteFile, O_RDONLY);
  return file.read(0, file.size());
}

std::optional<Held> LocalFolder::noted() const {
  if (!has(fmt::format("{}/{}", kStateFolder, kNoteFile))) return std::nullopt;
  return decode_note(read_note()).whole_moment();
}

Finding LocalFolder::inspect() const {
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

bool LocalFolder::has_standby() const {
  return is_begun() &&
         ::flock(Descriptor(path_ / kStateFolder, O_RDONLY | O_DIRECTORY).number(), LOCK_SH | LOCK_NB) != 0;
}

Task<bool> LocalFolder::seems_as_left() const {
  return in_background([path = path_] { return LocalFolder(path).inspect().held.has_value(); });
}

Task<Finding> LocalFolder::inspect_at_rest(Duration patience) const {
  for (const Instant deadline = now() + patience;; co_await sleep_for(kLockPause)) {
    Finding found = co_await in_background([path = path_] { return LocalFolder(path).inspect(); });
    if (!found.held || !found.is_pending) co_return found;
    const bool is_running = has_standby();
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
  if (!note.pending) co_await end_reservations(*this, note);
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
  std::optional<Held> moment = (co_await inspect_at_rest(0s)).held;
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
