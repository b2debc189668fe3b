// Which zones of the disk cache stay, and in which slots of its file they lie. Zones are numbered as
// they are written. A new one takes the slot of one that is expected to save least for its time there.
//
// Zones that have left are watched for a while too, so that data which comes back late is noticed.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "node/reduce/reuse.h"

namespace varve {

// Data that is expected to come back alike. A clash costs bytes only.
using SliceKind = uint16_t;

class Zones {
 public:
  static constexpr uint64_t kTurnoversKnown = 8;  // No zone stays longer.

  // In a zone's first marks, of which each slice has one.
  struct Use {
    uint32_t seen = 0;    // In new writes.
    uint32_t needed = 0;  // Of those, the ones that memory would not have had.
    uint32_t lost = 0;    // To newer slices.
  };

  explicit Zones(size_t slots);

  size_t slots() const { return occupants_.size(); }
  size_t free_slots() const { return free_.size(); }
  uint64_t oldest_known() const { return next_ - std::min<uint64_t>(next_, known_.size()); }
  std::optional<uint32_t> slot_of(uint64_t number) const;

  // For a zone of the last run, in any order. Call restored() after the last.
  void restore(uint64_t number, uint32_t slot);
  void restored();

  // `number` is higher than any so far.
  uint32_t add(uint64_t number);
  void describe(uint64_t number, SliceKind kind, uint32_t marks);

  // The disk has room for no more.
  void shrink_to(size_t slots);

  void used(uint64_t number, Use use);
  bool is_mostly_unused(uint64_t number) const { return known_[number % known_.size()].quarters() == 0; }

  // Whether zones that have left are missed.
  bool misses() const;

  // Whether more room would save bytes. A cache that is filling up assumes so, until it knows better.
  bool is_short() const;

  // Those whose new zones are worth far less than most that are held, and so would leave at once.
  std::set<SliceKind> unwanted_kinds() const;

 private:
  static constexpr uint64_t kNone = UINT64_MAX;

  struct Zone {
    uint64_t number = kNone;
    uint32_t slot = 0;   // It is still there if it is that slot's occupant.
    uint32_t since = 0;  // How many zones later it entered its stage.
    uint32_t seen = 0;
    uint16_t lost = 0;
    uint16_t marks = 1;
    SliceKind kind = 0;
    std::optional<Reuse::State> longest_wait;

    uint32_t quarters() const;
  };

  Zone& entry(uint64_t number) { return known_[number % known_.size()]; }
  float turnovers(uint64_t zones) const;
  Reuse::State state_of(const Zone& zone) const;
  float worth_of(const Zone& zone);
  uint32_t least_worthy_slot();
  void watch();

  std::vector<Zone> known_;
  std::vector<uint64_t> occupants_;
  std::vector<uint32_t> free_;  // The lowest is last, so the file grows only as it fills.
  uint64_t next_ = 0;
  size_t watched_ = 0;
  std::map<SliceKind, Reuse> reuse_;
  float low_worth_ = 0;  // A quarter of the zones that are held have less.
  float gained_ = 0;
  float missed_ = 0;
  std::minstd_rand random_;
};

}  // namespace varve
