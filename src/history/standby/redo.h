// The writes of one step. They are all durable here before the first is made. See docs/format/standby.md.
#pragma once

#include "history/standby/folder.h"

namespace varve::standby {

constexpr const char* kRedoFile = "redo";

// Stored: fields may only be appended. No two of its ranges overlap.
struct RedoBatch {
  std::vector<std::pair<VolumeId, Range>> zeros;
  std::vector<Filled> writes;  // In order of address.

  // For each volume on a device, a checksum of what both replace. None before 0.6.0.
  std::map<VolumeId, uint64_t> replaced;

  // What `writes` cover of one volume. Neighbours are joined.
  std::vector<Range> written_in(VolumeId volume) const;
  std::vector<Range> changed_in(VolumeId volume) const;  // With its zeros.
};

// Hands on all that a restore would write.
class BatchTarget : public RestoreTarget {
 public:
  std::function<Task<>(RedoBatch)> use;
  ExtentSink lay_out;

  void expect(uint64_t /*bytes*/) override {}
  Task<> reached(Piece /*done*/) override { co_return; }
  Task<> expect_scattered(Extents runs) override;
  Task<> write(std::vector<Filled> parts) override;
  Task<> zero(Extents holes) override;
};

// Throws kDamaged, also if it does not lie inside `volumes`.
RedoBatch decode_batch(const Bytes& encoded, const Shapes& volumes);

using OpenDisks = std::map<VolumeId, std::unique_ptr<StandbyDisk>>;

Task<> write_part(const RedoBatch& batch, VolumeId volume, StandbyDisk& disk);
Task<> write_batch(const RedoBatch& batch, const OpenDisks& disks);

class Redo {
 public:
  // The first `length` bytes of the file hold its batches.
  Redo(File& file, uint64_t length) : file_(file), length_(length) {}

  uint64_t length() const { return length_; }

  // Calls may overlap.
  Task<> append(RedoBatch batch);

  // In order. Throws as decode_batch().
  Task<> for_each(const Shapes& volumes, std::function<Task<>(const RedoBatch&)> use) const;

 private:
  File& file_;
  uint64_t length_;
};

}  // namespace varve::standby
