// Makes edits durable on a file or a block device, from any number of threads at once.
//
// Writes go around the page cache, many at a time. Any edit but one of whole blocks is made while no other is
// under way, since it rewrites the rest of a block too. A device's cache is never used: any program that
// reads it can leave that with bytes from before a write.
//
// The kernel ends a killed process's edit between two pages, extents or calls, unless it is a direct write to
// a device. So every other edit of more than one block is deposited with the finisher, or made by it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "base/io/descriptor.h"
#include "base/io/write_alarm.h"
#include "host/splitter/edit_batch.h"

namespace varve::splitter {

// Whether its file system is known to. A file on any other is written through the cache, as it is read.
bool drops_pages_after_direct_writes(const Descriptor& file);

// Whether its file system is known to be this machine's alone.
bool is_local_file(const Descriptor& file);

class DurableEditor {
 public:
  // It turns O_DIRECT on and off for `file`, so that must not be read. `sector_size` is set for a device.
  DurableEditor(const Descriptor& file, std::optional<uint32_t> sector_size,
                const WriteAlarm* alarm = nullptr)
      : file_(file), sector_size_(sector_size), alarm_(alarm) {}

  // As Primary's apply() and sync(). A resize sets `size`.
  void make(std::span<const Edit> edits, std::atomic<uint64_t>& size);
  void sync();

  // Whether no other machine can write it.
  bool is_local() const { return is_local_; }

  // For the finisher. The splitter syncs, and must be the one to hear of lost pages.
  void make_for_another(std::span<const Edit> edits) const;

 private:
  Range blocks_of(Range range) const;
  bool is_whole_blocks(const Edit& edit) const;
  bool takes_directly(std::span<const Edit> edits) const;
  bool may_tear(const Edit& edit) const;
  void with_deposit(std::span<const Edit> edits, const auto& make) const;
  bool set_direct(bool is_direct) const;
  void use_cache_of_file() const;
  void write_directly(std::span<const Edit> edits) const;
  void make_alone(std::span<const Edit> edits, std::atomic<uint64_t>& size) const;
  size_t count_direct_writes(std::span<const Edit> edits, uint64_t size) const;
  void write_in_whole_blocks(std::span<const Edit> edits) const;
  Bytes read_present(Range range) const;
  void make_one(const Edit& edit, std::atomic<uint64_t>& size) const;
  void zero_in_sectors(const Edit& edit) const;
  void zero_part_of_sector(Range sector, const Edit& edit) const;
  void sync_with(int (*call)(int));

  const Descriptor& file_;
  const std::optional<uint32_t> sector_size_;
  const WriteAlarm* alarm_;
  const bool writes_directly_ = sector_size_ || drops_pages_after_direct_writes(file_);
  const bool is_local_ = !sector_size_ && is_local_file(file_);
  std::shared_mutex alone_;  // Shared by syncs, and by batches of whole blocks.
  std::atomic<int> sync_errno_ = 0;
  std::mutex counting_syncs_;  // Guards the next two.
  uint64_t syncs_ = 0;
  std::set<uint64_t> syncing_;
  std::condition_variable sync_ended_;
};

}  // namespace varve::splitter
