// A host whose volume keeps moving to new disks with `protect --from`, beside all the faults of its run. Each
// disk is filled, checked, wrongly claimed or cloned, and its splitter is killed at any step of that.
#pragma once

#include "host/splitter/splitter.h"
#include "simulator/estate.h"
#include "simulator/truth.h"
#include "world/sim_primary.h"

namespace varve::sim {

class Mover {
 public:
  explicit Mover(Estate& estate) : estate_(estate), world_(estate.world) {}

  // Returns after stop(), once the present move has been judged.
  Task<> run();
  void stop() { is_stopping_ = true; }

 private:
  struct Keepsake {
    std::string bookmark;
    Image image;
  };
  using Work = std::function<Task<>(nbd::Export&)>;

  Task<> create_group();
  Task<bool> move_to_a_new_disk();
  void choose_disk();
  Task<> live(Work work);
  Task<> live_briefly();
  Task<> settle_down(nbd::Export& volume);
  Task<> use(nbd::Export& volume);
  Task<> write(nbd::Export& volume, Range range, bool zeros);
  Task<> read(nbd::Export& volume, Range range);
  Task<std::optional<Keepsake>> keep();
  Task<> judge(Keepsake keepsake);
  Task<> unpin(std::string group, std::string bookmark);

  Estate& estate_;
  World& world_;
  GroupInfo group_;
  GroupInfo source_;  // Of the present disk,
  Keepsake origin_;   // and its point there.
  SimDisk state_{world_};
  std::optional<SimPrimary> disk_;
  splitter::SplitterOptions options_;
  std::optional<uint64_t> flaw_;  // Where the disk does not hold its origin, until that is overwritten.
  bool has_lost_its_map_ = false;
  bool loses_its_map_ = false;
  Image saved_;  // Each byte of the volume is as in one of these two.
  Image sent_;
  std::vector<Keepsake> keepsakes_;  // Made since the move began.
  bool is_stopping_ = false;
};

}  // namespace varve::sim
