#include "history/image_target.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/io/identity.h"
#include "base/io/in_use.h"
#include "base/runtime/offload.h"
#include "base/util/sealed.h"
#include "base/util/units.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStaging = ".varve-restore";
constexpr const char* kProgress = "progress";
constexpr SealedKind kProgressKind{"varve restore", 1};

std::string partial_name(const VolumeShape& volume) { return volume.name + ".partial"; }

}  // namespace

std::string fingerprint(const fs::path& image) {
  std::error_code ignored;
  return fmt::format("{} {}", identity_of(image),
                     fs::last_write_time(image, ignored).time_since_epoch().count());
}

namespace {

class ComparedImage : public ComparedDisk {
 public:
  explicit ComparedImage(const Image& image) : image_(image) {}

  Task<Bytes> read(Range range) override {
    return offload(Pool::kBlocking, [this, range] { return image_.read(range); });
  }
  Task<uint64_t> skip_hole(uint64_t offset) override {
    return offload(Pool::kBlocking, [this, offset] { return image_.skip_hole(offset); });
  }

 private:
  const Image& image_;
};

}  // namespace

void ImageTarget::add(VolumeId volume, const fs::path& path, uint64_t size) {
  images_[volume] = std::make_unique<Image>(path, size);
}

void ImageTarget::expect(uint64_t bytes) {
  if (!are_new_files_ || images_.empty()) return;
  const fs::path folder = images_.begin()->second->file().path().parent_path().parent_path();
  uint64_t available = fs::space(folder).available;
  for (const auto& [volume, image] : images_) available += image->allocated();
  if (bytes > available) {
    throw Error(ErrorCode::kNoSpace, "no space in {}: the images need {}, and {} is free", folder.string(),
                format_size(bytes), format_size(available));
  }
}

uint64_t ImageTarget::free_room() const {
  uint64_t room = UINT64_MAX;
  for (const auto& [volume, image] : images_) room = std::min(room, image->free_room());
  return room;
}

Task<> ImageTarget::expect_scattered(Extents runs) {
  co_await offload(Pool::kBlocking, [&] {
    for (const Extent& run : runs) images_.at(run.volume)->lay_out({run.offset, run.length});
  });
}

Task<> ImageTarget::write(std::vector<Filled> parts) {
  co_await offload(Pool::kBlocking, [&] {
    std::ranges::sort(parts, {}, &Filled::spot);
    for (const auto& [volume, image] : images_) {
      image->write(
          std::ranges::equal_range(parts, volume, {}, [](const Filled& part) { return part.spot.volume; }),
          is_blank_);
    }
    parts.clear();
  });
}

Task<> ImageTarget::zero(Extents holes) {
  if (is_blank_) co_return;
  co_await offload(Pool::kBlocking, [&] {
    for (const Extent& hole : holes) images_.at(hole.volume)->zero(hole.offset, hole.length);
  });
}

Task<std::vector<uint64_t>> ImageTarget::checksums(Extents written) {
  std::vector<uint64_t> sums;
  co_await offload(Pool::kBlocking, [&] {
    for (const Extent& extent : written)
      sums.push_back(checksum(images_.at(extent.volume)->file().read(extent.offset, extent.length)));
  });
  co_return sums;
}

Task<> ImageTarget::reached(Piece /*done*/) { return sync(); }

Task<> ImageTarget::sync() {
  return offload(Pool::kBlocking, [this] {
    for (const auto& [volume, image] : images_) image->file().sync();
  });
}

Task<uint64_t> ImageTarget::find_differing(Moment& moment, Disk& scratch, ExtentSink differs) const {
  std::list<ComparedImage> images;
  ComparedDisks disks;
  for (const auto& [volume, image] : images_) disks[volume] = &images.emplace_back(*image);
  const uint64_t bytes = co_await varve::find_differing(moment, disks, scratch, std::move(differs));
  co_await offload(Pool::kBlocking, [&] {  // A write to a part of a page would have to read the rest.
    for (const auto& [volume, disk] : disks) {
      for (const Range& range : disk->unreadable()) images_.at(volume)->zero(range.offset, range.length);
    }
  });
  co_return bytes;
}

FolderTarget::FolderTarget(fs::path folder, GroupId group, Timestamp time, Shapes volumes)
    : folder_(std::move(folder)), saved_{group, time, std::move(volumes)} {
  are_new_files_ = true;
  if (!is_begun(folder_)) check_names_are_free();
  std::error_code error;
  made_folder_ = fs::create_directories(folder_, error);
  if (error)
    throw Error(ErrorCode::kFailed, "cannot make the folder {}: {}", folder_.string(), error.message());
  staging_.emplace(folder_ / kStaging);
}

FolderTarget::~FolderTarget() {
  std::error_code ignored;
  if (is_resumable_ && fs::exists(staged(kProgress), ignored)) {
    spdlog::info("to go on from here, restore the point {} to the same folder", format_time(saved_.time));
    return;
  }
  fs::remove_all(folder_ / kStaging, ignored);
  if (made_folder_) fs::remove(folder_, ignored);
}

Task<std::optional<Piece>> FolderTarget::open() {
  std::optional<Piece> done;
  const auto is_there = [&](const auto& entry) { return fs::exists(staged(partial_name(entry.second))); };
  try {
    const auto stored = co_await staging_->load(kProgress);
    const Saved earlier = stored ? decode<Saved>(kProgressKind.open(*stored)) : Saved{};
    if (earlier.group == saved_.group && earlier.time == saved_.time && earlier.volumes == saved_.volumes) {
      take_names_back(earlier);
      if (std::ranges::all_of(saved_.volumes, is_there)) done = earlier.done;
    }
  } catch (const Error& error) {
    spdlog::warn("starting from the beginning, as the progress file cannot be used: {}", error.what());
  }
  check_names_are_free();
  is_blank_ = !done;
  if (!done) {
    co_await staging_->remove(kProgress);
    for (const std::string& name : co_await staging_->list()) co_await staging_->remove(name);
  }
  co_await offload(Pool::kBlocking, [this] {
    for (const auto& [id, volume] : saved_.volumes) add(id, staged(partial_name(volume)), volume.size);
  });
  co_return done;
}

Task<> FolderTarget::reached(Piece done) {
  co_await sync();
  saved_.done = done;
  co_await staging_->save(kProgress, kProgressKind.seal(encode(saved_)));
}

bool FolderTarget::is_begun(const fs::path& folder) {
  std::error_code ignored;
  return fs::exists(folder / kStaging, ignored);
}

std::map<VolumeId, std::string> FolderTarget::fingerprints() const {
  std::map<VolumeId, std::string> found;
  for (const auto& [id, volume] : saved_.volumes) found[id] = fingerprint(staged(partial_name(volume)));
  return found;
}

std::optional<Begun> FolderTarget::find_begun(const fs::path& folder) {
  try {
    const Descriptor file(folder / kStaging / kProgress, O_RDONLY);
    const auto saved = decode<Saved>(kProgressKind.open(file.read(0, file.size())));
    return Begun{saved.group, saved.time};
  } catch (const Error&) {
    return std::nullopt;
  }
}

Task<> FolderTarget::finish() {
  co_await sync();
  for (const auto& [id, volume] : saved_.volumes)
    saved_.finished[id] = fingerprint(staged(partial_name(volume)));
  saved_.done = {.pack = {UINT64_MAX, UINT32_MAX}};
  co_await staging_->save(kProgress, kProgressKind.seal(encode(saved_)));
}

// Only if some had none yet, and nobody has touched or opened the others.
void FolderTarget::take_names_back(const Saved& earlier) const {
  std::vector<VolumeShape> named;
  for (const auto& [id, finished] : earlier.finished) {
    const VolumeShape& volume = earlier.volumes.at(id);
    if (fs::exists(staged(partial_name(volume)))) continue;
    if (fingerprint(path_of(volume)) != finished) return;
    named.push_back(volume);
  }
  if (named.size() == earlier.volumes.size()) return;
  UseCheck check;
  for (const VolumeShape& volume : named) check.require_unused(path_of(volume), Others::kKeepOut);
  for (const VolumeShape& volume : named) fs::rename(path_of(volume), staged(partial_name(volume)));
}

void FolderTarget::publish() {
  check_names_are_free();
  for (const auto& [id, volume] : saved_.volumes) fs::rename(staged(partial_name(volume)), path_of(volume));
  is_resumable_ = made_folder_ = false;
}

Task<> FolderTarget::sync_names() const {
  return offload(Pool::kBlocking, [this] { Descriptor(folder_, O_RDONLY | O_DIRECTORY).sync(); });
}

void FolderTarget::check_names_are_free() const {
  for (const auto& [id, volume] : saved_.volumes) {
    std::error_code ignored;
    if (fs::exists(fs::symlink_status(path_of(volume), ignored)))
      throw Error(ErrorCode::kExists, "{} exists: move it away, or restore to another folder",
                  path_of(volume).string());
  }
}

fs::path image_path(const fs::path& folder, const VolumeShape& volume) {
  return folder / (volume.name + ".img");
}

fs::path FolderTarget::staged(const std::string& name) const { return folder_ / kStaging / name; }

}  // namespace varve
