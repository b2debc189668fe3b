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
    std::optional<uint64_t> unseen_flaw;
  };
  using Work = std::function<Task<>(nbd::Export&)>;

  Task<> create_group();
  Task<bool> move_to_a_new_disk();
  void choose_disk();
  Task<> live(Work work);
  Task<> live_briefly();
  Task<> settle_down(nbd::Export& volume);
  Task<> use(nbd::Export& volume);
  Task<> read(nbd::Export& volume, Range range);
  bool has_flaw(Range range) const { return unseen_flaw_ >= range.offset && unseen_flaw_ < range.end(); }
  Task<std::optional<Keepsake>> keep();
  Task<> judge(Keepsake keepsake, bool is_final);
  Task<> unpin(std::string group, std::string bookmark);

  Estate& estate_;
  World& world_;
  GroupInfo group_;
  GroupInfo source_;  // Of the present disk,
  Keepsake origin_;   // and its point there.
  SimDisk state_{world_};
  std::optional<SimPrimary> disk_;
  splitter::SplitterOptions options_;
  bool is_wrong_ = false;                // The disk does not hold its origin.
  std::optional<uint64_t> unseen_flaw_;  // Where it is wrong, until the application has read or written that.
  bool has_lost_its_map_ = false;
  bool may_read_flaw_ = false;  // Its operator has consented, or nothing tells that byte from a write.
  bool loses_its_map_ = false;
  Image saved_;  // Each byte of the volume is as in one of these two.
  Image sent_;
  std::vector<Keepsake> keepsakes_;  // Made since the move began.
  bool is_stopping_ = false;
};

}  // namespace varve::sim
