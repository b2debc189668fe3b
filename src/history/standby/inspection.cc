#include "history/standby/inspection.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/io/descriptor.h"
#include "base/runtime/background.h"

namespace varve::standby {
namespace {

constexpr uint64_t kLongestSlice = kGiB;
constexpr uint64_t kShortestSlice = kMiB;

// It keeps nothing open, so it is in nobody's way.
class WatchedDisk : public ComparedDisk {
 public:
  explicit WatchedDisk(std::string path) : path_(std::move(path)) {}

  Task<Bytes> read(Range range) override {
    return in_background([path = path_, range] {
      const Descriptor file(path, O_RDONLY);
      Bytes content = file.read(range.offset, range.length);
      ::posix_fadvise(file.number(), static_cast<off_t>(range.offset), static_cast<off_t>(range.length),
                      POSIX_FADV_DONTNEED);
      return content;
    });
  }

  Task<uint64_t> skip_hole(uint64_t offset) override {
    return in_background([path = path_, offset]() -> uint64_t {
      const Descriptor file(path, O_RDONLY);
      const off_t data = ::lseek(file.number(), static_cast<off_t>(offset), SEEK_DATA);
      if (data >= 0) return data;
      return errno == ENXIO ? UINT64_MAX : offset;
    });
  }

 private:
  std::string path_;
};

}  // namespace

Task<> require_sound_disks(Archive& archive, const LocalFolder& folder, std::string group, Disk& scratch,
                           StepLimits& limits, Duration step_patience) {
  Spot next;
  for (uint64_t length = kLongestSlice;;) {
    const Finding before = co_await folder.inspect_at_rest(step_patience);
    if (!before.held)
      throw Error(ErrorCode::kFailed, "the standby holds no moment of {}: {}", group, before.why_none);
    const Held held = *before.held;
    const auto found = held.volumes.lower_bound(next.volume);
    if (found == held.volumes.end()) co_return;
    const auto& [id, volume] = *found;
    const Range slice = Range{id == next.volume ? next.offset : 0, length}.within({0, volume.size});
    if (slice.empty()) {
      next = {id + 1, 0};
      continue;
    }
    Source source(archive, group);
    const auto moment = co_await Moment::open(source, {held.time});
    const std::string path = folder.path_of(image_name(volume.name));
    WatchedDisk disk(path);
    if (co_await holds(disk, *moment, std::vector(1, range_of(id, slice.offset, slice.end())), scratch,
                       limits)) {
      next = {id, slice.end()};
      length = std::min(2 * length, kLongestSlice);
      continue;
    }
    const Finding after = folder.inspect();
    if (after.held && !after.is_pending && after.held->position == held.position) {
      throw Error(ErrorCode::kInGap,
                  "{} does not hold the standby's moment, or cannot be read. Stop the standby, and run it "
                  "with --once",
                  path);
    }
    length = std::max(slice.length / 4, kShortestSlice);  // So that it fits between two steps.
  }
}

}  // namespace varve::standby
