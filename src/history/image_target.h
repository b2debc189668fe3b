// Restores into real files and devices.
#pragma once

#include "base/io/local_disk.h"
#include "history/comparison.h"
#include "history/image.h"
#include "history/point.h"
#include "history/restore.h"

namespace varve {

// Overwrites the images where they are.
class ImageTarget : public RestoreTarget {
 public:
  void add(VolumeId volume, const std::filesystem::path& path, uint64_t size);

  // Throws kNoSpace if the files' disk cannot hold that much in them.
  void expect(uint64_t bytes) override;
  uint64_t free_room() const override;
  Task<> expect_scattered(Extents runs) override;
  Task<> write(std::vector<Filled> parts) override;
  Task<> zero(Extents holes) override;
  Task<std::vector<uint64_t>> checksums(Extents written) override;
  Task<> reached(Piece done) override;

  Task<> sync();

  // As the function of that name, for all the images.
  Task<uint64_t> find_differing(Moment& moment, Disk& scratch, ExtentSink differs) const;

 protected:
  bool are_new_files_ = false;
  bool is_blank_ = false;  // They began as holes, and no earlier restore has written to them.

 private:
  std::map<VolumeId, std::unique_ptr<Image>> images_;
};

std::filesystem::path image_path(const std::filesystem::path& folder, const VolumeShape& volume);

// Makes DIR/VOL.img for each volume. They grow in a hidden folder, and get their names only when all are
// whole. An interrupted restore leaves that folder, and the next one of the same moment goes on from it.
class FolderTarget : public ImageTarget {
 public:
  // Throws kExists, here or in open(), if one of the images exists, or another restore is using the folder.
  FolderTarget(std::filesystem::path folder, GroupId group, Timestamp time, Shapes volumes);
  ~FolderTarget() override;

  // Whether an earlier restore has left unfinished images there.
  static bool is_begun(const std::filesystem::path& folder);

  // Returns where an earlier restore stopped.
  Task<std::optional<Piece>> open();

  Task<> reached(Piece done) override;

  // Of the images, before they are published.
  std::map<VolumeId, std::string> fingerprints() const;

  // The moment of those images.
  static std::optional<Begun> find_begun(const std::filesystem::path& folder);

  // Syncs the images, and notes which they are, in case the process dies while only some have their names.
  Task<> finish();

  // After finish(): gives the images their names, and then makes those durable.
  void publish();
  Task<> sync_names() const;

  // Nothing is left for a later restore, unless that could get past this failure.
  void fail(ErrorCode why) {
    if (why != ErrorCode::kUnavailable && why != ErrorCode::kDenied && why != ErrorCode::kExists)
      is_resumable_ = false;
  }

  Disk& scratch() { return *staging_; }
  std::filesystem::path path_of(const VolumeShape& volume) const { return image_path(folder_, volume); }

 private:
  struct Saved {
    GroupId group;
    Timestamp time;
    Shapes volumes;
    Piece done;
    std::map<VolumeId, std::string>
        finished;  // The identity and the time of each image, as finish() left it.
  };

  void take_names_back(const Saved& earlier) const;
  void check_names_are_free() const;
  std::filesystem::path staged(const std::string& name) const;

  std::filesystem::path folder_;
  Saved saved_;
  bool made_folder_ = false;
  bool is_resumable_ = true;
  std::optional<LocalDisk> staging_;
};

// The identity of a file, a space, and the time of its last write.
std::string fingerprint(const std::filesystem::path& image);

}  // namespace varve
