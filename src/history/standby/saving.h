// Keeps the bytes that a step is about to overwrite on a disk which may hold writes that history lacks.
#pragma once

#include "base/util/range_set.h"
#include "history/standby/redo.h"

namespace varve::standby {

class SavedBytes {
 public:
  // History has what lies before `from`. `tag` ends the names of its drafts.
  SavedBytes(Folder& folder, VolumeId id, VolumeShape volume, StandbyDisk& disk, uint64_t from = 0,
             std::string tag = {})
      : folder_(folder),
        id_(id),
        volume_(std::move(volume)),
        disk_(disk),
        from_(from),
        tag_(std::move(tag)) {}

  // Call it first. It saves what the volume's size cuts off a file.
  Task<> begin();

  Task<> add(const RedoBatch& batch);

  // Makes them durable. Returns the renames that give them their names, and none if nothing differs.
  Task<std::map<std::string, std::string>> finish(std::string suffix);

 private:
  // Keeps the pages of `old` that are not as in `next`. An empty one stands for zeros.
  Task<bool> keep(uint64_t offset, Bytes old, Bytes next = {});
  Task<> keep_data(Range range);
  std::string draft(std::string_view kind) const;

  Folder& folder_;
  VolumeId id_;
  VolumeShape volume_;
  StandbyDisk& disk_;
  uint64_t from_;
  std::string tag_;
  std::unique_ptr<StandbyDisk> copy_;
  RangeSet ranges_;
};

}  // namespace varve::standby
