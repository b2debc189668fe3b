// Finds out whether every retained point of some catalogues can be restored. It needs only the bucket, and
// changes nothing.
#pragma once

#include "history/source.h"
#include "node/collect/helpers.h"
#include "node/collect/messages.h"
#include "node/collect/taint.h"
#include "protocol/ship_messages.h"
#include "stored/catalogue/catalogue.h"

namespace varve {

class Checker {
 public:
  // `doing` is kept up to date.
  // `helpers` do the reading. Whatever they find wrong is looked into here.
  Checker(Bucket bucket, size_t memory, std::string& doing, Helpers helpers = {})
      : archive_(bucket, memory),
        frames_(bucket, memory / 2, Urgency::kBackground),
        memory_(memory),
        doing_(doing),
        helpers_(std::move(helpers)) {}

  // Reads the timelines, the directories of their packs, and all of the packs in `suspects`. With
  // `read_data`, it also checks every byte of every pack, and rebuilds every piece. Call it once.
  // The packs of `with_holes` open, but may lack what another copies. So what may need them is rebuilt too.
  Task<> run(std::vector<Catalogue> catalogues, bool read_data, std::set<PackId> suspects = {},
             ObjectSet with_holes = {});

  CheckReport report() const;

  // For healing, once it has run.
  std::map<PackId, Damage>& damaged_packs() { return damaged_; }
  std::map<ObjectId, Damage>& lost_timeline_objects() { return lost_; }
  const std::set<PackId>& unreadable_packs() const { return unreadable_; }   // Those rightly gone too.
  bool has_wrong_piece(PackId pack) const { return wrong_.contains(pack); }  // Though the pack opens.
  const ObjectSet& needed() const { return needed_; }                        // Of both kinds.

  // By volume: the ranges of the newest moment of `source` that may need `pack`.
  Task<RangesByVolume> spoiled_ranges(Source& source, PackId pack);

  // An early moment of `source` that needs no damaged pack, unless its newest needs one.
  Task<std::optional<Timestamp>> find_whole_moment(Source& source);

  // Also true if that moment cannot be opened.
  Task<bool> may_need(const Timeline& timeline, Timestamp moment, PackId pack);
  Archive& archive() { return archive_; }

 private:
  static constexpr size_t kGroupsAtOnce = 8;

  struct Wanted {
    Piece piece;
    uint32_t group = 0;  // In the report's list.
    Timestamp from;
    auto operator<=>(const Wanted&) const = default;
  };

  Task<bool> mark_group(const Catalogue& catalogue, size_t turn, Marks& marks);
  Task<> verify_packs(ObjectSet packs, const ObjectSet& named);
  Task<> read_groups(const std::vector<Catalogue>& catalogues, const std::vector<uint32_t>& walked,
                     Taint* only);
  static Task<std::vector<Wanted>> take_tainted(Taint& taint, std::vector<Wanted>& wanted);
  Task<> share_pieces(std::vector<Wanted> wanted, Taint* only);
  Task<> read_pieces(std::vector<Wanted> wanted);
  void note_read(uint64_t bytes);
  void note_loss(const std::string& group, const Loss& loss);
  Damage& note_damage(PackId pack, std::string what);
  Taint& taint_of(PackId pack);

  Archive archive_;
  FrameSource frames_;
  size_t memory_;
  std::string& doing_;
  Helpers helpers_;
  CheckReport report_;
  ObjectSet needed_;
  std::set<PackId> unreadable_;
  std::set<PackId> wrong_;
  std::map<PackId, Damage> damaged_;
  std::map<ObjectId, Damage> lost_;
  std::map<PackId, Taint> taints_;
  std::map<std::string, std::optional<Timestamp>> whole_moments_;  // By group.
};

}  // namespace varve
