// Keeps a cluster from writing to, or collecting in, a bucket that it does not know.
#pragma once

#include "node/catalogue/records.h"
#include "node/catalogue/stamps.h"
#include "protocol/directory.h"

namespace varve {

// In etcd.
struct Owner {
  uint64_t cluster = 0;
  uint32_t era = 0;
  bool labelled = false;           // The bucket has been seen to say so too.
  bool adopting = false;           // Until that is over, nothing is shipped or collected.
  bool is_outdated = false;        // The bucket has shown something newer than etcd knows. That is final.
  bool is_fenced = false;          // When the bucket was last asked, another cluster had adopted it,
  bool is_emptied = false;         // or it had lost this cluster's stamps.
  Timestamp refused_since;         // When the first of those three was seen.
  bool is_starting_over = false;   // What it is `adopting` is its own bucket, emptied.
  std::optional<Timestamp> as_of;  // Of the bucket that it is `adopting`, if that is put back first.
  std::vector<uint64_t> unused;    // Release 0.3.0 listed its labels here.
  Stamps stamps;

  bool has_had_bucket() const { return labelled || era > 0; }
};

// Why this cluster can ship nothing, whatever the store's health.
struct BucketTrouble {
  enum class Kind : uint8_t { kFenced, kOutrun, kEmptied };
  Kind kind = Kind::kFenced;
  Timestamp since;
  std::string what;  // With the way on.
};

// As far as any node has noticed. While there are groups, that takes seconds.
std::optional<BucketTrouble> trouble_of(const Owner& owner);

// Throws kFailed if the cluster is fenced or outrun: what it knows of history is then not all there is.
void require_not_superseded(const Owner& owner);

constexpr std::string_view kOwnerKey = "bucket/tenant";
constexpr std::string_view kRosterKey = "bucket/roster";

// Draws the cluster's number, the first time.
Task<Versioned<Owner>> load_owner(Kv& kv);

// Labels a new bucket, and returns this cluster's era. Throws kFailed if the bucket is another cluster's, has
// been adopted by one or emptied, or is ahead of etcd. A lost label or stamp is replaced.
Task<uint32_t> confirm_ownership(Kv& kv, const Bucket& bucket);

// The same, and returns the record that it has confirmed.
Task<Owner> confirm_owner(Kv& kv, const Bucket& bucket);

// Whether that would find the bucket to be this cluster's, unless a label says otherwise. It changes nothing.
Task<bool> is_our_bucket(Kv& kv, const Bucket& bucket, const Owner& owner);

// A group's record, checked against the store. Throws kFailed if the store has a newer catalogue, as it
// does when etcd was restored from a backup. `survey` gets what the store has of that version.
Task<Versioned<CatalogueRecord>> load_checked_record(Kv& kv, const Bucket& bucket, std::string group,
                                                     Series::Survey* survey = nullptr);

// Checks as that does, and publishes the committed catalogue unless the store has it whole. Returns what the
// store had. Throws kFailed if the bucket has lost that commit's objects too.
Task<Series::Survey> mend_catalogue(Kv& kv, const Bucket& bucket, std::string group);

// Returns once the bucket's roster is whole and has all of `names`, with that roster. The bucket must have a
// whole catalogue of each.
Task<Roster> enrol(Kv& kv, const Bucket& bucket, uint32_t era, std::vector<std::string> names);

// Takes those of `catalogues` that mark a deletion, and are still the committed ones, off the roster. The
// bucket must have them.
Task<> strike_off(Kv& kv, const Bucket& bucket, uint32_t era, const std::vector<Catalogue>& catalogues);

// Copies a committed catalogue to the bucket. Safe to repeat, by anyone. Returns the bytes that it took.
Task<size_t> publish(const Bucket& bucket, const Catalogue& catalogue);

}  // namespace varve
