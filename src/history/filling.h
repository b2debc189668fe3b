// What `serve --fill` keeps in its state folder, so that its clients' writes outlast a crash.
#pragma once

#include "base/io/local_disk.h"
#include "history/fill.h"

namespace varve {

class Filling {
 public:
  using Paths = std::map<std::string, std::filesystem::path>;  // By the name of a volume of the moment.

  Filling(Moment& moment, std::filesystem::path state, Paths paths)
      : moment_(moment), folder_(std::move(state)), state_(folder_), paths_(std::move(paths)) {}

  // Refuses a folder that belongs to another fill, and calls `confirm` before a new one touches anything.
  Task<> open(std::function<Task<>()> confirm);

  // Nothing for a volume that is not being filled.
  std::unique_ptr<Overlay> make_overlay(const VolumeShape& volume);

  // Returns once every path holds its whole volume. It outlasts outages of the store and the cluster.
  Task<> run(std::function<void(uint64_t done, uint64_t total)> progress);

  Task<> flush();

 private:
  Moment& moment_;
  std::filesystem::path folder_;
  LocalDisk state_;
  Paths paths_;
  std::map<VolumeId, Overlay*> overlays_;
};

}  // namespace varve
