// A disk that is harsher than a real one. It outlives the processes that use it: after a plain crash the
// next one sees all that was written, synced or not, and after power_cut() it may not.
#pragma once

#include <map>

#include "base/io/disk.h"
#include "world/world.h"

namespace varve::sim {

class SimDisk : public Disk {
 public:
  // What is durable of every file.
  struct Content {
    uint64_t size = 0;
    std::vector<uint8_t> bytes;  // The rest, up to `size`, is zeros.
  };
  using Image = std::map<std::string, Content>;

  explicit SimDisk(World& world) : world_(world) {}

  Task<std::unique_ptr<File>> open(std::string name) override;
  Task<std::vector<std::string>> list() override;
  Task<> remove(std::string name) override;
  Task<> save(std::string name, Bytes content) override;
  Task<std::optional<Bytes>> load(std::string name) override;

  // Keeps any subset of the unsynced sectors. Like put_back() and wipe(), it breaks every open File, so
  // kill the process first.
  void power_cut();
  Image take_copy() const;
  void put_back(const Image& image);
  void wipe() { put_back({}); }

  // Flips one written bit, of any file or of the one named. False if there is none.
  bool flip_bit();
  void flip_bit(const std::string& name, uint64_t offset);

  // While set, a sync or a save fails, and any of the sectors that it should have covered are lost.
  void fail_syncs(bool failing) { failing_ = failing; }

  // While set, every read fails.
  void fail_reads(bool failing) { unreadable_ = failing; }

  // As when the process has no descriptor left.
  void fail_opens(bool failing) { unopenable_ = failing; }

  void set_sync_time(Duration least, Duration most) { sync_time_ = {least, most}; }

  // Growing the files' total size past this throws kNoSpace.
  void set_space(uint64_t bytes) { space_ = bytes; }

  bool has_fault() const { return failing_ || unreadable_ || unopenable_ || space_ != UINT64_MAX; }

  uint64_t bytes_used() const;
  uint64_t bytes_read() const { return bytes_read_; }
  uint64_t syncs() const { return syncs_; }

 private:
  struct Change {
    uint64_t offset = 0;
    std::optional<Bytes> content;  // If not set, `offset` is the new size.
    Instant ends;
  };
  struct Inode {
    Content cached;
    Content durable;
    std::vector<Change> unsynced;
  };
  class Handle;

  void lose_some_unsynced(Inode& inode);
  void claim_space(uint64_t from, uint64_t to) const;
  Duration sync_time() { return world_.between(sync_time_.first, sync_time_.second); }

  World& world_;
  std::map<std::string, std::shared_ptr<Inode>> files_;
  uint64_t boots_ = 0;
  bool failing_ = false;
  bool unreadable_ = false;
  bool unopenable_ = false;
  std::pair<Duration, Duration> sync_time_{100us, 1ms};
  uint64_t space_ = UINT64_MAX;
  uint64_t bytes_read_ = 0;
  uint64_t syncs_ = 0;
};

}  // namespace varve::sim
