// A host's sparse file, or its block device. It outlives the splitters that use it: after a plain crash the
// next one sees all that was written, and after power_cut() it may not.
#pragma once

#include "host/splitter/primary.h"
#include "world/world.h"

namespace varve::sim {

class SimPrimary : public splitter::Primary {
 public:
  enum class Kind : uint8_t { kFile, kDevice };

  // What a write behind the splitter's back leaves, besides its bytes.
  enum class Trace : uint8_t {
    kNone,   // As from another machine that shares the disk.
    kQuiet,  // A file's times or a device's count, as through a mapping.
    kAlarm,  // Those, and the kernel's report.
  };

  struct Content {
    uint64_t size = 0;
    std::map<uint64_t, std::vector<uint8_t>> sectors;  // By offset. The others are holes.
    Timestamp modified;
    Timestamp changed;
    void change(const Record& record);
  };

  SimPrimary(World& world, uint64_t size, Kind kind = Kind::kFile)
      : world_(world), kind_(kind), cached_{.size = size, .modified = born_}, durable_(cached_) {}

  std::string identity() const override { return std::to_string(identity_); }
  std::string boot() const override { return std::to_string(boots_); }
  uint64_t size() const override { return cached_.size; }
  bool takes_early_writes() const override { return kind_ == Kind::kFile; }
  Task<splitter::Traces> traces() override;
  Task<std::vector<uint64_t>> checksums(std::vector<Range> ranges) override;
  Task<Bytes> read(uint64_t offset, size_t length) override;
  Task<std::vector<nbd::Extent>> extents(Range range, size_t at_most) override;
  Task<> apply(splitter::EditBatch batch) override;
  Task<> sync() override { return make_durable(true); };
  Task<Range> prepare_resize(uint64_t size) override;

  // At once, behind any splitter's back.
  Bytes peek(Range range) const;
  Bytes content() const { return peek({0, size()}); }
  void tamper(const Record& change, Trace trace = Trace::kQuiet);

  // As chown does to a file, and a new number to a device.
  void change_metadata();

  // A snapshot of the storage under it, with its times. Kill the splitter before putting one back.
  Content take_copy() const { return cached_; }
  void put_back(const Content& copy);

  // Call it when a splitter opens it.
  void open() {
    alarms_ = 0;
    has_failed_a_sync_ = false;
  }

  // Each unsynced sector keeps any of its versions. Kill the splitter first.
  void power_cut();

  // While set, the call throws. An edit that fails may have been made in part.
  bool failing_edits = false;
  bool failing_syncs = false;
  bool failing_reads = false;

  // Reads of it fail until a write touches it.
  Range bad_sector;

  // How far it has been grown beyond its size. tamper() may write there.
  uint64_t grown_to = 0;

  Duration slowest = 300us;
  uint64_t bytes_read = 0;
  uint64_t failed_reads = 0;
  uint64_t edits_begun = 0;  // By splitters.

 private:
  // A change without a trace went straight to the disk, so no power cut takes it and no device counts it. It
  // has a place among the others only so that no older one undoes it.
  struct Change {
    Record record;
    bool is_on_disk = false;
  };

  Task<> delay() { return sleep_for(world_.between(0us, slowest)); }
  Task<> make_durable(bool with_times);

  World& world_;
  Kind kind_;
  Timestamp born_ = world_.true_time();
  uint64_t counter_ = 0;
  uint64_t sectors_written_ = 0;
  uint64_t alarms_ = 0;
  bool has_failed_a_sync_ = false;
  uint64_t identity_ = world_.random();
  uint64_t boots_ = 0;
  Content cached_;
  Content durable_;
  std::deque<Change> unsynced_;
  uint64_t synced_ = 0;  // How many changes came before those.
};

}  // namespace varve::sim
