// One leader's commits of one group's catalogue: decided in etcd, then published in the bucket.
#pragma once

#include "node/catalogue/condemned.h"
#include "node/catalogue/stored_bookmarks.h"
#include "node/link/uplink.h"
#include "node/log/group_log.h"
#include "node/ship/bucket_proof.h"

namespace varve {

class CatalogueWriter {
 public:
  struct Parts {
    Kv& kv;
    Bucket bucket;
    Tenancy& tenancy;
    BucketProof& proof;
    Condemned& condemned;
    const LedLogs& logs;
    ClockWitness& witness;
    Uplink& uplink;
  };

  using Rules = std::function<bool(const GroupPolicy&, const BookmarkList&)>;

  // A commit that etcd has.
  struct Decided {
    CatalogueRecord record;
    Revision bookmarks;
  };

  CatalogueWriter(Parts parts, GroupLog& log)
      : parts_(parts), log_(log), inherited_(log.committed().last_news) {}

  // The last commit, from etcd alone. An earlier leader may still add to it, so it is only a
  // guess at what fence() will find. Not set before the group's first commit.
  Task<std::optional<CatalogueRecord>> peek() const;

  // Fences earlier leaders, and settles whether a commit that threw took effect. Call it first, and again
  // after any error. Throws kFenced if a later leader has fenced the group, or it is deleted.
  // `meanwhile` gets the committed catalogue, and runs while that is confirmed in the bucket.
  Task<> fence(std::function<Task<>(const Catalogue&)> meanwhile);

  // Commits and publishes `next`, with today's policy and bookmarks. Returns false, having done nothing,
  // if one of `referents` is condemned or missing, or if `still_right` rejects that policy or those
  // bookmarks.
  Task<bool> commit(Catalogue next, Referents referents, Rules still_right = {});

  // The steps of commit(), for a caller that prepares the next one while this one ends. That may be examined
  // once this one is published, and decided once it is confirmed. publish() stores only the catalogue's copy,
  // and confirm() the other object.
  Task<> examine(const Catalogue& last, const Catalogue& next, const Referents& referents);
  Task<std::optional<Decided>> decide(Catalogue next, const Referents& referents, Rules still_right = {});
  Task<> publish(const Catalogue& catalogue);
  Task<> confirm(const Decided& decided);

  // The newest that is known to be in the bucket, and none while that has lost it. After fence() or commit()
  // returns, it is the committed one.
  const std::optional<Catalogue>& published() const { return published_; }
  size_t published_size() const { return published_size_; }
  const BookmarkBase& bookmark_base() const { return bookmark_base_; }  // The last that it has read.

  // The revision of the bookmarks in published(), if this writer put them there.
  Revision published_bookmarks() const { return published_bookmarks_; }

  // The retention clock of published(), moved on to the present.
  RetentionClock clock(const GroupPolicy& policy) const;

 private:
  Task<Versioned<GroupInfo>> load_group();
  Task<StoredBookmarks> load_list(GroupInfo group);
  Task<> complete(const CatalogueRecord& record, BucketProof::Age age);
  Task<> take_over(CatalogueRecord record, Series::Survey stored);

  Parts parts_;
  GroupLog& log_;
  uint32_t era_ = 0;
  Revision revision_;
  std::optional<Catalogue> published_;
  NewObjects objects_;  // Of its record.
  Position inherited_;
  size_t published_size_ = 0;
  Revision published_bookmarks_;
  BookmarkBase bookmark_base_;
  std::optional<Instant> clock_read_;  // No earlier than the last time that the clock was moved on.
};

}  // namespace varve
