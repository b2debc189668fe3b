// One collection: thin, mark, condemn, mark again, publish, sweep. See docs/design/collection.md.
//
// It may die or pause at any step.
#pragma once

#include "node/collect/dispatcher.h"
#include "node/collect/economy.h"
#include "node/collect/looks.h"
#include "node/collect/needs.h"
#include "node/collect/stocktake.h"
#include "protocol/cluster_client.h"

namespace varve {

class Collection {
 public:
  enum class Kind : uint8_t {
    kRoutine,
    kOrdered,  // It walks all that retention has changed, and waits until the nodes have hollowed.
    kDryRun,
    kWithoutUploads,  // For a bucket that takes none. It frees deleted groups, and what had expired before.
    kListing,         // It thins nothing, and lists the whole bucket, so that the next can thin.
  };

  struct Settings {
    Kind kind = Kind::kRoutine;
    bool looks_inside_packs = true;  // Fetches frames to find half-dead packs, and has those hollowed.
    double scrub_share = 0;          // Of all that is stored.
    ObjectSet accepted_losses;       // As CollectRequest's.
    Economy economy;
    bool counts_on_upkeep_node = false;            // That economy's downloads are free for its sake.
    std::function<bool(GroupId)> scrubs_timeline;  // If set: whether to read all of that group's.
  };

  // `doing` is kept up to date.
  Collection(const Collector::Parts& parts, ClusterClient& cluster, Condemned& condemned,
             UpkeepClient& upkeep, Settings settings, std::string& doing);

  // It moves the scrub on in `status`, and adds the packs that the scrub has found damaged.
  Task<CollectReport> run(CollectorStatus& status);

  // Once run() has returned: whether it left work for want of memory, and what it fetched to look inside.
  bool has_more() const { return has_more_; }
  uint64_t looked_at_bytes() const { return needs_.downloaded_bytes(); }

 private:
  Task<Roots> first_roots(uint32_t era);
  Task<Roots> current_roots();
  Task<std::map<GroupId, Timeline>> thin(uint32_t era);
  Task<bool> can_thinning_wait(const GroupInfo& group);
  Task<> link_before_thinning(const GroupInfo& group);
  Task<Retention> look_at_plan(const GroupInfo& group, Looks& looks);
  Task<> ask_open_objects();
  Task<> examine();
  Task<> take_stock(const CondemnedObjects& condemned_before);
  Task<ObjectSet> hold();
  std::vector<HollowJob> plan_hollowing();
  Task<> sweep(Roots roots, const CondemnedObjects& condemned_before);
  Task<> choose_what_to_forget();
  Task<> tidy(const Roots& roots, std::set<uint64_t> enrolled, CollectorStatus& status);
  Task<> reenter(const ObjectSet& outdated);
  Task<std::map<PackId, Damage>> compare_listing(ObjectSet expected);
  Task<> record_damage(std::map<PackId, Damage> found);
  void report_totals();

  const Collector::Parts& parts_;
  ClusterClient& cluster_;
  Condemned& condemned_;
  UpkeepClient& upkeep_;
  Settings settings_;
  std::string& doing_;
  CollectReport report_;
  std::vector<Address> live_nodes_;
  Helpers helpers_;
  std::vector<OpenObjects> open_;
  Ledger ledger_;
  Needs needs_;
  PackDispatcher dispatcher_;
  Stocktake stock_;
  Semaphore recording_{1};

  Timestamp marked_at_;
  ObjectSet held_;
  ObjectSet doomed_;                   // Every id that was drawn, and is neither needed, open nor held.
  std::vector<StoredObject> garbage_;  // Those of them that may be in the store.
  ObjectSet to_forget_;                // Those of them whose versions are dropped from etcd.
  Revision forgotten_;                 // See versions.h.
  std::set<PackId> to_check_;          // Their stand-ins are new.
  bool has_more_ = false;
  bool met_earlier_jobs_ = false;
};

}  // namespace varve
