// Writes a first copy to a device, which another machine may write at any time. Zeros are what the copy has
// yet to reach, so only a record of the pages that it has written tells them from another program's zeros.
#pragma once

#include "history/standby/redo.h"

namespace varve::standby {

// The record's file, in the state folder. It must be removed before a copy begins on a blank device.
inline std::string copied_pages_name(const std::string& volume) { return volume + ".copied"; }

class DeviceCopy {
 public:
  // `earlier` are the moments of the tries before this one. Only write() uses them.
  DeviceCopy(StandbyDisk& disk, VolumeId volume, std::unique_ptr<File> record,
             std::span<const std::unique_ptr<Moment>> earlier)
      : disk_(disk), volume_(volume), record_(std::move(record)), earlier_(earlier) {}

  // Its volume's part of the batch. False, with nothing written, if that would replace another program's
  // bytes. Calls may overlap.
  Task<bool> write(const RedoBatch& batch);

  // Records what writes that failed or were cancelled have left. Call it once the disk is synced.
  Task<> note_unfinished();

 private:
  struct Run;

  static std::vector<Run> runs_in(const RangeSet& pages);
  Task<bool> prepare(Run& run, const RedoBatch& batch, const RangeSet& changed);
  Task<> note(std::span<const Run> runs, bool is_written);

  StandbyDisk& disk_;
  VolumeId volume_;
  std::unique_ptr<File> record_;
  std::span<const std::unique_ptr<Moment>> earlier_;
  RangeSet in_hand_;  // Two batches may share a page.
  Signal let_go_;
  RangeSet unrecorded_;
};

}  // namespace varve::standby
