#include "history/standby/local_image.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

#include "base/io/identity.h"
#include "base/io/reservation.h"
#include "base/runtime/background.h"
#include "history/image.h"

namespace varve::standby {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPause = 2ms;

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

struct statfs file_system_of(const Descriptor& file) {
  struct statfs facts{};
  if (::fstatfs(file.number(), &facts) != 0) throw_errno("cannot look at " + file.path().string());
  return facts;
}

bool never_overwrites(const struct statfs& facts) {
  constexpr int64_t kZfs = 0x2fc12fc1;
  return facts.f_type == BTRFS_SUPER_MAGIC || facts.f_type == kZfs;
}

// False if the file system has no such call.
bool allocate(const Descriptor& file, std::span<const Range> ranges) {
  const struct statfs facts = file_system_of(file);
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

void sync_all(const Descriptor& file, std::string_view failure) {
  if (::fsync(file.number()) != 0) throw_errno(fmt::format("{} {}", failure, file.path().string()));
}

struct ReservedImage : Image {
  using Image::Image;
  std::unique_ptr<Reservation> reservation;
};

class LocalImage : public StandbyDisk {
 public:
  explicit LocalImage(const fs::path& path)
      : image_(std::make_shared<ReservedImage>(path, Others::kMayRead)),
        identity_(lasting_identity_of(path, image_->is_device())),
        size_(image_->file().size()) {}

  bool is_device() const override { return image_->is_device(); }
  uint64_t size() const override { return size_; }
  void require_room(uint64_t size) const override { image_->require_room(size); }

  Task<Bytes> read(Range range) override {
    return run([range](Image& image) { return image.read(range); });
  }
  Task<uint64_t> skip_hole(uint64_t offset) override {
    return run([offset](Image& image) { return image.skip_hole(offset); });
  }
  Task<> resize(uint64_t size) override {
    return run([size](Image& image) {
      if (image.file().size() != size) image.resize(size);
    });
  }
  Task<> keep_others_out() override {
    if (!is_device() || std::exchange(has_asked_to_reserve_, true)) co_return;
    co_await run([](ReservedImage& image) { image.reservation = Reservation::take(image.file()); });
  }
  Task<> write(std::span<const Filled> parts) override {
    return run(
        [parts = std::vector(parts.begin(), parts.end())](Image& image) { image.write(parts, false); });
  }
  Task<> zero(Range range) override {
    return run([range](Image& image) { image.zero(range.offset, range.length); });
  }
  Task<> lay_out(Range range) override {
    return run([range](Image& image) { image.lay_out(range); });
  }

  Task<bool> reserve(std::vector<Range> ranges) override {
    std::vector<Range> readable;
    for (const Range& range : ranges) std::ranges::copy(readable_in(range), std::back_inserter(readable));
    return run([readable](Image& image) {
      if (!image.is_device() && never_overwrites(file_system_of(image.file()))) return false;
      if (!image.is_device() && allocate(image.file(), readable)) return true;
      for (const Range& range : readable) allocate_by_writing(image, range);
      sync_all(image.file(), "the step is not begun, as it cannot have its room on");
      return readable.empty() || readable.back().end() <= image.file().size();
    });
  }
  Task<> unreserve() override {
    return run([](Image& image) {
      if (!image.is_device()) free_holes(image.file());
    });
  }
  Task<uint64_t> free_room() override {
    return run([](Image& image) {
      const struct statfs facts = file_system_of(image.file());
      return facts.f_blocks == 0 ? UINT64_MAX
                                 : uint64_t{facts.f_bavail} * facts.f_bsize;  // Some report no size.
    });
  }

  // The stamp has a file's time, which only fsync() makes durable.
  Task<> sync() override {
    co_await outlast_cancelled_calls();
    co_await run([](Image& image) { sync_all(image.file(), "cannot sync"); });
  }

  Task<DiskStamp> stamp() override {
    return run([identity = identity_](Image& image) {
      struct stat facts{};
      if (::fstat(image.file().number(), &facts) != 0) throw_errno("cannot look at " + image.path().string());
      return DiskStamp{identity, changes_of(image.path(), facts)};
    });
  }

  Task<> outlast_cancelled_calls() override {
    while (image_.use_count() > 1) co_await sleep_for(kPause);
  }

 private:
  template <class Work>
  Task<std::invoke_result_t<Work, ReservedImage&>> run(Work work) {
    return in_background([image = image_, work = std::move(work)] { return work(*image); });
  }

  std::shared_ptr<ReservedImage> image_;
  std::string identity_;
  uint64_t size_;
  bool has_asked_to_reserve_ = false;
};

}  // namespace

std::unique_ptr<StandbyDisk> open_local_image(const fs::path& path) {
  return std::make_unique<LocalImage>(path);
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

}  // namespace varve::standby
