// Restores one group again and again, as its users would, and judges what comes back.
#pragma once

#include "simulator/application.h"
#include "simulator/restorer.h"

namespace varve::sim {

class Auditor {
 public:
  Auditor(Estate& estate, const GroupInfo& group, std::vector<const Application*> volumes);

  // While faults go on: one random bookmark, wait or restore.
  Task<> probe();

  // Once faults and writes have ended, all that is not in a justified gap must restore: through the cluster,
  // and then from the store with every node stopped.
  Task<> audit_cluster();
  Task<> audit_store(bool is_damaged);

  // In place of those, once another cluster has adopted the bucket: it must have all that was called shipped.
  Task<> ship_before_adoption();
  Task<> audit_adopted();

  Task<bool> wait_until_shipped(Duration patience);

  // What a standby's disks hold is judged as a restore of that moment, but for the volumes that it says were
  // `uncopied`.
  void add_standby(Timestamp label, Images images, bool is_unproven, std::set<std::string> uncopied) {
    restored_.push_back({{"the standby's moment", Latest{}},
                         true,
                         label,
                         world_.true_time(),
                         world_.true_time(),
                         std::move(images),
                         is_unproven});
    uncopied_[restored_.size() - 1] = std::move(uncopied);
  }

  // Compares every restore with what the applications did.
  void judge() const;

 private:
  struct Target {
    std::string name;
    Point point;
    Window window;  // The moment that it must stand for.
    bool pinned = false;
    Timestamp saved_by =
        Timestamp::min();  // It must have every write until then, even if it is dated earlier.
  };
  struct Restored {
    Target target;
    bool from_store = false;
    Timestamp label;
    Timestamp began;
    Timestamp ended;
    Images images;
    bool is_unproven = false;
    bool is_held_back = false;
  };

  Target at(Timestamp label) const;
  Target latest(bool from_store) const;
  Target random_time() const;
  Task<std::optional<Error>> restore(Target target, bool from_store);
  Task<> restore_or_excuse(Target target, bool from_store, bool is_damaged = false);
  Task<> audit_points(bool from_store, bool is_damaged);
  Task<> make_bookmark();
  Task<> verify();
  Task<> verify_again(GroupState state);
  Task<> give_up_a_host();
  bool may_lack_writes(Window moment) const;
  bool is_the_stores_fault(Timestamp began, const Error& error) const;
  Task<> check_reported_lag();
  bool may_have_expired(const Target& target) const;
  void check_outages() const;
  void check_doubts() const;
  bool may_lack_writes_of(const Application& volume) const;
  Windows prefixes_of(const Application& volume, const Restored& restored) const;
  Window allow_for_flight(Window window, Timestamp label) const;
  void require_no_later_point(const Restored& restored, const std::string& what) const;

  bool may_fall_to_a_bypass(Timestamp label) const;
  void date_by_last_word(Target& target, const RestoredPoint& point) const;

  bool is_rightly_left_out(const Restored& restored, const std::string& volume) const;

  bool is_meddled_with() const;
  bool may_be_taken_back(Timestamp label) const;
  bool may_seem_to_lack_writes(Timestamp label) const;
  bool may_be_copied_unseen(const Meddling& meddling) const;
  Task<> wait_until_meddling_is_found();
  void check_meddling_is_shown() const;

  Estate& estate_;
  World& world_;
  const GroupInfo& group_;
  std::vector<const Application*> volumes_;
  Timestamp born_ = world_.true_time();
  Timestamp shipped_ = Timestamp::min();  // When the last wait that succeeded began.
  std::vector<Target> bookmarks_;
  std::map<std::string, Timestamp> bookmark_labels_;
  std::vector<Restored> restored_;
  std::map<size_t, std::set<std::string>> uncopied_;  // By the place in `restored_`.
  Windows found_wrong_;  // When `verify` found a difference that a blackout had made.
  GroupState final_;
  std::set<size_t> given_up_;  // Hosts.
  bool has_shipped_a_point_ = false;
};

}  // namespace varve::sim
