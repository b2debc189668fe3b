// What a collection's roots need: which objects at all, and exactly which parts of its candidates.
//
// The proof that a part of a candidate is not needed reads every sheet that may name the pack, and the
// directory of every pack that may copy from it. Counts have no say in it.
#pragma once

#include "node/catalogue/condemned.h"
#include "node/collect/collector.h"
#include "node/collect/ledger.h"
#include "node/collect/roots.h"
#include "node/collect/trace.h"
#include "node/collect/upkeep_node.h"

namespace varve {

class Needs {
 public:
  struct Settings {
    Upkeep upkeep = Upkeep::kLazy;
    std::function<bool(GroupId)> scrubs_timeline;
    bool looks_inside_packs = true;  // Fetches frames, to follow their copies byte by byte.
    bool records_damage = true;
  };

  Needs(const Collector::Parts& parts, Ledger& ledger, Condemned& condemned, Helpers& helpers,
        UpkeepClient& upkeep_node, Settings settings)
      : parts_(parts),
        ledger_(ledger),
        condemned_(condemned),
        helpers_(helpers),
        upkeep_node_(upkeep_node),
        settings_(std::move(settings)) {}

  // Call these three in order. Each throws kDamaged if it meets a loss that is not on record.
  // The first brings the ledger up to date, and counts.
  Task<> mark(const Roots& roots);
  Task<> examine(ObjectSet candidates);
  // Adds what was committed or pinned since.
  Task<> mark_again(const Roots& roots);

  // Timeline objects, and packs: all that the table has, but for the candidates that nothing needs.
  ObjectSet objects() const;
  const ObjectSet& candidates() const { return candidates_; }
  const Marks& of_candidates() const { return traced_; }

  // Whether those parts were followed byte by byte.
  bool is_exact() const { return is_exact_; }

  // Needed, and so is what they refer to, which is not known.
  const ObjectSet& lost() const { return lost_; }
  // Those of them that only a check may put on record.
  const ObjectSet& unrecorded() const { return unrecorded_; }
  // After mark(): those that may be needed and cannot be read, so that objects() may lack what they refer to.
  ObjectSet unread() const;
  uint64_t downloaded_bytes() const { return downloaded_bytes_; }

  // Splits `bytes` among the groups, by what the data that each names takes in its packs. An estimate.
  std::map<std::string, uint64_t> shares_of(uint64_t bytes) const;

 private:
  struct History {
    std::string name;
    std::optional<Timeline> committed;
    std::vector<Timeline> pinned;
  };
  using Counts = std::vector<std::pair<PackId, uint32_t>>;

  std::map<GroupId, History> unmarked_histories(const Roots& roots);
  Task<> for_each_history(const Roots& roots, bool is_first);
  Task<std::vector<SheetRef>> mark_with_sheets(const History& history, SheetsRequest request, size_t turn,
                                               Counts& counts);
  Task<> mark_history(GroupId group, const History& history, size_t turn);
  Task<> mark_news(GroupId group, const History& history, size_t turn);
  Task<Sheeted> ask(const History& history, SheetsRequest request, size_t turn, Counts& counts);
  Task<bool> read_summaries(const std::vector<SheetRef>& sheets, Counts& counts);
  Task<> add_counts(std::string group, Counts counts);
  void charge(const std::string& group, PackId pack, uint32_t cells);
  Task<> enter_packs();
  Task<Described> describe(ObjectSet packs);
  Task<Marks> read_cells(const ObjectSet& packs);
  Task<Trace> follow(Marks named, TraceOptions options);
  Task<> trace(Marks named);
  Task<> find_lost_packs(const std::map<PackId, std::string>& unreadable);
  Task<> judge_absent_bases(ObjectSet absent);
  std::vector<Timeline> marked_timelines() const;
  Task<> accept_losses();

  const Collector::Parts& parts_;
  Ledger& ledger_;
  Condemned& condemned_;
  Helpers& helpers_;
  UpkeepClient& upkeep_node_;
  Settings settings_;
  uint64_t seed_ = runtime().random();

  std::set<std::string> marked_;                                   // Encoded timelines.
  std::map<GroupId, std::pair<Position, Position>> marked_until_;  // As in SheetsRequest.
  std::map<GroupId, std::vector<SheetRef>> sheets_;
  Marks unsheeted_{parts_.options.mark_memory, seed_};
  Marks first_unsheeted_ = unsheeted_.fresh();  // Those of mark(), once mark_again() has begun.
  ObjectSet timeline_objects_;
  ObjectSet named_packs_;
  std::map<std::string, Counts> counts_of_new_;  // By group: packs that the table does not have yet.
  std::map<std::string, double> charges_;
  Semaphore adding_{1};

  ObjectSet candidates_;
  ObjectSet traced_whole_;  // Other packs, that may copy from those.
  Marks traced_ = unsheeted_.fresh();
  std::vector<Marks> followed_;
  bool is_exact_ = settings_.looks_inside_packs;
  uint64_t downloaded_bytes_ = 0;

  std::map<PackId, Damage> known_damage_;
  std::map<PackId, std::string> undescribed_;
  std::map<PackId, Damage> losses_;  // Until accept_losses().
  ObjectSet lost_;
  ObjectSet unrecorded_;
  ObjectSet swept_;             // Absent, and proved not to be needed.
  ObjectSet unread_by_pieces_;  // Those of them that needed cells lead to.
};

}  // namespace varve
