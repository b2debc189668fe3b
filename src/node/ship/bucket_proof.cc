#include "node/ship/bucket_proof.h"

#include "clients/s3/answers.h"
#include "stored/pack/pack_file.h"

namespace varve {
namespace {

constexpr Duration kAgreementLasts = 60s;
constexpr Duration kSilenceLasts = 10s;
constexpr Duration kSameMoment = 2ms;
constexpr size_t kBasesAtOnce = 64;
constexpr size_t kMostSeenBases = 100'000;

Task<> side_by_side(std::vector<std::function<Task<>()>> steps) {
  co_await parallel_for(steps.size(), steps.size(), [&](size_t index) { return steps[index](); });
}

}  // namespace

// Only an object that was stored a moment ago tells a bucket from its copy, so no other wins lasting trust.
Task<bool> BucketProof::do_others_have(std::string key, bool is_new) {
  if (agreed_until_ > now() || (!is_new && !is_outvoted_)) co_return true;
  const auto alone = co_await asking_.acquire();
  if (agreed_until_ > now()) co_return true;
  const OtherNodes::Votes votes = co_await others_.compare(std::move(key), true);
  if (!votes.are_in_favour() || (is_outvoted_ && votes.same == 0)) co_return false;
  const bool is_unheard = votes.same == 0 && others_.directory.nodes().all().size() > 1;
  if (is_unheard && co_await lacks_latest_commits(kv_, bucket_)) {
    throw Error(ErrorCode::kUnavailable,
                "the bucket lacks other groups' latest commits, and no other node answers about it: check "
                "this node's `store.url`");
  }
  if (is_new) {
    is_outvoted_ = false;
    agreed_until_ = now() + (is_unheard ? kSilenceLasts : kAgreementLasts);
  }
  co_return true;
}

// Anyone may publish a catalogue again, so it may have landed in an empty bucket.
Task<bool> BucketProof::has_beside_stamps(std::string key) {
  bool has_it = false;
  co_await side_by_side({[&] { return tenancy_.require_stamps(); },
                         [&]() -> Task<> { has_it = co_await has_object(bucket_, key); }});
  co_return has_it;
}

// An object that is seen before the last catalogue may be in a bucket that has been swapped since. No commit
// may begin to need one that the store refuses.
Task<bool> BucketProof::has_beside(Promise<bool> has_last, std::string key) {
  if (co_await look_for(bucket_.store, key) != Lookup::kSent) co_return false;
  const Instant seen = now();
  co_await has_last.get();
  if (now() - seen <= kSameMoment) co_return true;
  co_return co_await look_for(bucket_.store, std::move(key)) == Lookup::kSent;
}

// A bucket that has gone back past a base has lost the witness too, so each is looked for only once.
Task<> BucketProof::find_missing_bases(const std::set<PackId>& bases, Promise<bool> has_last,
                                       ObjectSet& missing) {
  if (bases.empty()) co_return;
  const auto look_for_unseen = [&]() -> Task<> {
    const auto is_unseen = [&](PackId pack) { return !seen_bases_.contains(pack); };
    if (std::ranges::none_of(bases, is_unseen)) co_return;
    const auto alone = co_await seeing_.acquire();
    std::vector<PackId> unseen;
    std::ranges::copy_if(bases, std::back_inserter(unseen), is_unseen);
    co_await parallel_for(unseen.size(), kBasesAtOnce, [&](size_t index) -> Task<> {
      if (!co_await has_beside(has_last, pack_key(unseen[index]))) {
        missing.add(unseen[index]);
      } else if (co_await has_last.get()) {
        seen_bases_.insert(unseen[index]);
      }
    });
  };
  bool is_stale = seen_bases_.size() > kMostSeenBases;
  co_await side_by_side({look_for_unseen, [&]() -> Task<> {
                           if (!witness_.empty() && !co_await has_object(bucket_, witness_)) is_stale = true;
                         }});
  if (!is_stale) co_return;
  seen_bases_.clear();
  witness_.clear();
  co_await look_for_unseen();
}

// A group that has stored nothing has no commit of its own to miss, so it goes by all that the cluster has
// stored.
Task<> BucketProof::require_clusters_history() {
  co_await tenancy_.confirm_now();
  if (!history_.empty() && co_await has_object(bucket_, history_)) co_return;
  const Witness found = co_await find_witness(kv_, bucket_);
  history_ = found.key;
  if (!found.is_lacking) co_return;
  throw Error(ErrorCode::kUnavailable,
              "the bucket lacks the history of every other group: give the store its disk back or correct "
              "`store.url`, or else run `varve check`, which gives that history up");
}

Task<> BucketProof::examine(const Catalogue& last, const Referents& referents) {
  const NewObjects& stored = referents.stored;
  const std::string last_key = catalogue_series(bucket_, last.group.name).copy_key_of(last.sequence);
  const Promise<bool> has_last;
  bool is_shared = true;
  ObjectSet missing;
  const auto ask_others = [&]() -> Task<> {
    if (!stored.timelines.empty())
      is_shared = co_await do_others_have(timeline_key(*stored.timelines.rbegin()), true);
  };
  const auto find_missing_objects = [&]() -> Task<> {
    const auto has = std::bind_front(&BucketProof::has_beside, this, has_last);
    for (const auto& [id, key] : co_await find_missing(stored, has)) missing.add(id);
  };
  co_await side_by_side({[&] { return deliver(has_beside_stamps(last_key), has_last); }, ask_others,
                         find_missing_objects,
                         [&]() -> Task<> {
                           if (last.timeline.open.last() == kLogStart) co_await require_clusters_history();
                         },
                         [&] { return find_missing_bases(referents.bases, has_last, missing); }});
  if (!co_await has_last.get()) {
    seen_bases_.clear();
    throw Error(ErrorCode::kUnavailable, "the bucket lacks the last catalogue of {}", last.group.name);
  }
  if (missing.size() > 0) co_return co_await condemned_.add(std::move(missing));
  if (is_shared) co_return;
  is_outvoted_ = true;
  throw others_.disagreement();
}

Task<> BucketProof::require_objects(const CatalogueRecord& record) {
  if ((co_await find_lost(kv_, bucket_, record)).empty()) co_return;
  seen_bases_.clear();
  co_await tenancy_.confirm_now();
  co_await varve::require_objects(kv_, bucket_, record);
}

Task<> BucketProof::confirm(const CatalogueRecord& record, Age age) {
  const Catalogue& catalogue = record.catalogue;
  const Series series = catalogue_series(bucket_, catalogue.group.name);
  const std::string key = series.copy_key_of(catalogue.sequence);
  const bool has_own_objects = record.objects.sequence == catalogue.sequence;
  bool follows = false;
  bool is_shared = false;
  Instant seen;
  Instant followed;
  // It may have gone to a store without its disk, which has that back by now. So only a look counts that is
  // no older than the proof of the bucket.
  const auto require_catalogue = [&]() -> Task<> {
    if (!co_await has_object(bucket_, key) &&
        (age == Age::kNew || !co_await has_object(bucket_, series.key_of(catalogue.sequence))))
      throw Error(ErrorCode::kUnavailable, "the bucket lacks the catalogue that it has just taken");
    seen = now();
  };
  co_await side_by_side({[&] { return tenancy_.vouch_for(catalogue); }, require_catalogue,
                         [&] { return series.supersede(catalogue.sequence); },
                         [&]() -> Task<> { is_shared = co_await do_others_have(key, age == Age::kNew); },
                         [&]() -> Task<> {
                           follows = has_predecessor(catalogue.sequence) &&
                                     co_await has_object(bucket_, series.key_of(catalogue.sequence - 1));
                           followed = now();
                         },
                         [&]() -> Task<> {
                           if (has_own_objects && age != Age::kReleased) co_await require_objects(record);
                         }});
  if (!follows && catalogue.sequence > 1) {
    co_await tenancy_.confirm_now();
    co_await require_objects(record);
  }
  if (!follows || followed - seen > kSameMoment) co_await require_catalogue();
  if (!is_shared) {
    is_outvoted_ = true;
    throw others_.disagreement();
  }
  if (!follows && has_predecessor(catalogue.sequence))
    co_await series.bridge(catalogue.sequence, encode(catalogue));
  if (has_own_objects && age == Age::kNew) witness_ = series.key_of(catalogue.sequence);
}

}  // namespace varve
