// Keeps a second bucket, from the first alone. See docs/mirror.md.
//
// The invariant: the mirror has all that its own newest catalogues need. A catalogue is published only after
// that, and an object is deleted only once a walk of all of them has not asked for it.
#pragma once

#include "history/standby/catalogue_watch.h"
#include "node/mirror/claim.h"
#include "node/mirror/copier.h"
#include "node/mirror/locks.h"
#include "node/mirror/quarantine.h"

namespace varve::mirror {

struct Options {
  Duration every = 10s;
  Duration delete_after{};  // The mirror remembers it. Zero leaves it as it is.
  // These groups follow the first bucket although it lacks history. That gets a mirror going again after a
  // loss, which is no figure. Off, since the mirror may have the only copy. Name a group once you have
  // restored what you want of it: see journal/mirror.md.
  std::set<std::string> accepted_losses;
  VersionedStore* versions = nullptr;  // The second bucket's, for its locks.
  RemoveBefore remove_before;          // The second bucket's too.
  Scratch scratch;
};

struct GroupStatus {
  std::optional<Catalogue> held;           // The mirror's newest.
  std::optional<Timestamp> current_as_of;  // When the first bucket was last seen to have no later one.
  std::optional<Timestamp> kept_until;     // If the first bucket's group is deleted.
  std::optional<Error> trouble;

  bool has_history() const { return held && !held->deleted; }
};

struct Status {
  std::map<std::string, GroupStatus> groups;
  std::optional<Error>
      trouble;  // Of the last look at the first bucket, or else of the last audit or pass over locks.
  uint64_t copied_bytes = 0;
  uint64_t deleted_objects = 0;
};

class Service {
 public:
  Service(Bucket from, Bucket to, Options options);

  // Brings every group up to date, audits the mirror and renews its locks, if those are due. A group's
  // failure is in its status.
  Task<> catch_up();

  // Does so for ever, each group at its own pace. It ends only by throwing a refusal of the target.
  Task<> run();

  // Either of those does this first. Throws kFenced if the target may not be used.
  Task<> take();
  Task<> release() { return claim_.release(); }

  Status status() const;

 private:
  struct Group : GroupStatus {
    Group(const Bucket& from, const std::string& name) : watch(from, name) {}
    standby::CatalogueWatch watch;
    bool is_loaded = false;
    bool is_proved = false;  // This process has read back all of it that may lean on an absent pack.
    Instant rests_until;     // After a failure, for as long as that took.
    Semaphore turn{1};
  };

  struct Try {
    bool is_first = false;
    bool is_last = false;
    bool follows_damage = false;
  };

  Task<> find_groups();
  Task<> for_each_group(std::function<Task<>(const std::string&, Group&)> visit);
  Task<> step(const std::string& name, Group& group);
  Task<> load(const std::string& name, Group& group);
  Task<Catalogue> look(const std::string& name, Group& group);
  Task<bool> follow(Group& group, Catalogue next, Try attempt);
  Task<bool> descends_from(const Catalogue& held, const Catalogue& next);
  Task<bool> may_forget(Group& group, const Catalogue& next);
  Task<> update_roster(std::string name, bool is_listed);
  Task<> audit();
  Task<> prove(const std::map<std::string, Timeline>& timelines, const std::set<PackId>& never_found);
  Task<> audit_if_due();
  Task<> renew_locks_if_due();
  Task<> noting(std::optional<Error>& trouble, std::string what, Task<> work);

  std::unique_ptr<ObjectStore> source_;
  Options options_;
  Claim claim_;
  Quarantine target_;
  Route route_;
  Locks locks_{options_.versions, route_, claim_};
  bool is_taken_ = false;
  std::map<std::string, Group> groups_;
  std::optional<Roster> roster_;
  std::map<std::string, bool> roster_changes_;
  std::optional<Error> trouble_;
  std::optional<Error> audit_trouble_;
  std::optional<Error> lock_trouble_;
  std::optional<Error> strays_trouble_;
  std::set<PackId>
      unproven_;  // Partial or damaged packs that an audit has met, until one has read the points back.
  uint64_t deleted_objects_ = 0;
  Semaphore stepping_{32};
  Semaphore enrolling_{1};
};

}  // namespace varve::mirror
