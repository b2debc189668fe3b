// A standby's folder of one group, on a simulated disk. It outlives the processes that use it.
#pragma once

#include "history/standby/note.h"
#include "world/sim_disk.h"

namespace varve::sim {

class SimFolder {
 public:
  explicit SimFolder(World& world) : disk(world) {}

  // For one process.
  std::unique_ptr<standby::Folder> attach();

  // As another program would. A new device has the size of its content for good.
  Task<> put(std::string name, Bytes content, bool is_device = false);

  // As rot or another machine would: the stamp stays.
  Task<> change_unseen(std::string name, uint64_t offset, Bytes content);

  // Reads of that page fail until all of it is written.
  void spoil(const std::string& name, uint64_t page) { names_.at(name)->bad = {page, 4 * kKiB}; }

  Task<Bytes> content(std::string name);
  bool is_device(const std::string& name) const { return names_.at(name)->is_device; }
  std::vector<std::string> names() const;

  // Brings the disks to their moment without a store, as a release does.
  Task<std::optional<standby::Held>> finish();

  SimDisk disk;
  bool is_released = false;
  uint64_t room = UINT64_MAX;  // How many more bytes the images can be given. Each write needs its own.
  uint64_t image_bytes_read = 0;
  Signal changed;  // By a standby: an image, or a name.

 private:
  struct Inode {
    std::string file;
    bool is_device = false;
    uint64_t changes = 0;
    uint64_t reserved = 0;
    Range bad;
  };
  class Handle;
  class Opened;

  std::shared_ptr<Inode> find_or_make(const std::string& name);

  std::map<std::string, std::shared_ptr<Inode>> names_;
  uint64_t inodes_ = 0;
  bool is_begun_ = false;
};

}  // namespace varve::sim
