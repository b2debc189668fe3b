// Nodes' marks in the bucket. They show that etcd has forgotten a change whose node is gone.
//
// One old disk cannot lose a change that every member has, so a node stores its mark only while one lacks it.
// No commit waits for that. An object is empty: its key has the mark, and a tag that only nodes can make.
// None is stored in another cluster's bucket before that has been adopted.
// Listings may be late, so the last such key is also the content of one object, which every node overwrites.
#pragma once

#include "base/runtime/scope.h"
#include "clients/etcd/etcd.h"
#include "stored/format/bucket.h"

namespace varve {

constexpr std::string_view kMarksPrefix = "marks/";

class StoredMarks {
 public:
  StoredMarks(Bucket bucket, Etcd& etcd);

  // This node's mark, after a change that must not be lost in silence.
  void keep(EtcdMark mark);

  // Those of every node, as last seen in the bucket.
  std::vector<EtcdMark> listed() const;

  // While etcd may be starting on old disks the bucket is listed again and again. Afterwards that becomes
  // ever rarer, and finds what was late. It begins in doubt.
  void set_doubt(bool is_in_doubt);

  // Returns once a listing that began after `time` has ended, or the store has let one wait.
  Task<> wait_for_listing(Instant time);

 private:
  std::string key_of(const EtcdMark& mark) const;
  std::optional<EtcdMark> parse(const std::string& key) const;
  Task<> read_part(bool is_listing);
  Task<> keep_listing();
  Task<> point_to(std::string key);
  Task<bool> is_another_clusters_bucket();
  Task<bool> does_every_member_answer();
  Task<> store_newest();
  Task<> remove(std::vector<std::string> keys);

  Bucket bucket_;
  Etcd& etcd_;
  std::optional<EtcdMark> unsafe_;  // Neither the bucket nor every member is known to have it.
  bool may_store_ = false;
  bool does_a_member_lag_ = false;
  std::vector<EtcdMark> listed_;
  std::optional<EtcdMark> pointed_to_;
  std::optional<EtcdMark> last_stored_;
  bool is_in_doubt_ = true;
  Instant listed_as_of_ = Instant::min();  // When the last listing that has ended began.
  std::optional<Instant> listing_since_;
  Signal changed_;
  Scope tasks_;
};

}  // namespace varve
