#include "node/ship/catalogue_writer.h"

#include "node/log/placement.h"
#include "node/ship/later_verdicts.h"

namespace varve {
namespace {

// Of each kind, in a record.
constexpr size_t kMostObjects = 8;

NewObjects newest_of(NewObjects objects, uint64_t sequence) {
  for (std::set<ObjectId>* ids : {&objects.packs, &objects.timelines}) {
    while (ids->size() > kMostObjects) ids->erase(ids->begin());
  }
  objects.sequence = sequence;
  return objects;
}

std::set<std::string> names_dropped(const std::vector<Bookmark>& before, const std::vector<Bookmark>& after) {
  std::set<std::string_view> kept;
  for (const Bookmark& bookmark : after) kept.insert(bookmark.name);
  std::set<std::string> dropped;
  for (const Bookmark& bookmark : before) {
    if (!kept.contains(bookmark.name)) dropped.insert(bookmark.name);
  }
  return dropped;
}

}  // namespace

Task<Versioned<GroupInfo>> CatalogueWriter::load_group() {
  auto group = co_await load<GroupInfo>(parts_.kv, group_key(log_.group().name));
  if (group.value.id != log_.group().id) throw Error(ErrorCode::kFenced, "the group has been deleted");
  co_return group;
}

Task<StoredBookmarks> CatalogueWriter::load_list(GroupInfo group) {
  while (true) {
    StoredBookmarks list = co_await load_bookmarks(parts_.kv, group.id, bookmark_base_);
    bookmark_base_ = list.base;
    if (!list.is_long_and_whole()) co_return list;
    KvTransaction transaction;
    co_await save_bookmarks(parts_.kv, group, list, list.value, transaction);
    co_await parts_.kv.commit(std::move(transaction));
  }
}

Task<> CatalogueWriter::publish(const Catalogue& catalogue) {
  const Instant began = now();
  const Series series = catalogue_series(parts_.bucket, catalogue.group.name);
  const size_t size = co_await series.publish_copy(catalogue.sequence, encode(catalogue));
  parts_.uplink.answered(size, now() - began);
  published_size_ = 2 * size;
}

// The second object goes beside the proof, to save a round trip. But the proof enters a name in the roster,
// for which its first catalogue must be whole.
Task<> CatalogueWriter::complete(const CatalogueRecord& record, BucketProof::Age age) {
  const Catalogue& catalogue = record.catalogue;
  const Series series = catalogue_series(parts_.bucket, catalogue.group.name);
  co_await parallel_for(2, has_predecessor(catalogue.sequence) ? 2 : 1, [&](size_t part) -> Task<> {
    if (part == 0) co_await series.complete(catalogue.sequence, encode(catalogue));
    if (part == 1) co_await parts_.proof.confirm(record, age);
  });
}

Task<> CatalogueWriter::take_over(CatalogueRecord record, Series::Survey stored) {
  using enum BucketProof::Age;
  try {
    const bool is_stored = stored.has(record.catalogue.sequence);
    const bool is_half_stored =
        !is_stored && stored.readable && stored.readable->sequence == record.catalogue.sequence;
    if (!is_stored && !is_half_stored) {
      if (!stored.readable) co_await parts_.proof.require_objects(record);
      co_await publish(record.catalogue);
    }
    // Whoever released it had confirmed it.
    const Position end = record.catalogue.state.position;
    const bool is_released = end > Position{} && log_.released().position >= end;
    const BucketProof::Age age = is_released ? kReleased : kUnreleased;
    // With one object there, the order of the uploads no longer matters.
    if (!is_stored) {
      co_await parallel_for(is_half_stored ? 2 : 1, 2, [&](size_t part) {
        return part == 0 ? complete(record, age) : publish(record.catalogue);
      });
    }
    if (is_stored && !is_released) co_await parts_.proof.confirm(record, age);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kFailed) published_.reset();
    throw;
  }
  objects_ = std::move(record.objects);
  published_ = std::move(record.catalogue);
}

Task<std::optional<CatalogueRecord>> CatalogueWriter::peek() const {
  CatalogueRecord record =
      (co_await load<CatalogueRecord>(parts_.kv, catalogue_key(log_.group().name))).value;
  if (record.catalogue.group.id != log_.group().id) co_return std::nullopt;
  co_return std::move(record);
}

Task<> CatalogueWriter::fence(std::function<Task<>(const Catalogue&)> meanwhile) {
  const std::string name = log_.group().name;
  era_ = co_await parts_.tenancy.confirm();
  // A list from before an adoption condemns all the adopted packs, so no write would lean on them.
  if (era_ > 0) co_await parts_.condemned.refresh();
  const Promise<void> enrolled;
  Scope enrolling;
  enrolling.spawn(deliver(parts_.tenancy.check_roster(), enrolled));
  enrolling.spawn(deliver(log_.compare_with_store(), {}));  // It saves the first commit a round trip.
  while (true) {
    Series::Survey stored;
    auto [record, revision] = co_await load_checked_record(parts_.kv, parts_.bucket, name, &stored);
    co_await enrolled.get();
    const auto group = co_await load_group();
    const auto owner = co_await load_owner(parts_.kv);
    if (owner.value.adopting || owner.value.era != era_) {
      parts_.proof.doubt();
      co_await parts_.tenancy.confirm_now();
      throw Error(ErrorCode::kUnavailable, "the cluster has begun another era");
    }
    KvTransaction fence{.expect = {{catalogue_key(name), revision},
                                   {group_key(name), group.revision},
                                   {std::string(kOwnerKey), owner.revision}}};
    std::optional<GroupId> replaced;
    if (record.catalogue.group.id != group.value.id) {
      replaced = record.catalogue.group.id;
      if (record.catalogue.sequence > 0) co_await varve::publish(parts_.bucket, record.catalogue);
      const Timestamp time = parts_.logs.cluster_time();
      record.bookmarks.reset();
      record.objects = {};
      record.dropped = names_dropped(record.catalogue.bookmarks, {});
      record.catalogue = {.sequence = next_sequence(record.catalogue.sequence, era_),
                          .group = group.value,
                          .clock = {time, time, {}, time}};
    } else if (record.term > log_.term()) {
      throw Error(ErrorCode::kFenced, "a later leader ships the group");
    }
    record.term = log_.term();
    record.inherited = inherited_;
    fence.changes = {{catalogue_key(name), encode_record(record)}};
    if (replaced) erase_bookmarks(*replaced, fence);
    const auto fenced = co_await parts_.kv.commit(std::move(fence));
    if (!fenced) continue;
    revision_ = *fenced;
    if (!clock_read_) {
      const Timestamp time = parts_.logs.cluster_time();
      parts_.witness.observe(now(), time);
      const RetentionClock& clock = record.catalogue.clock;
      clock_read_ =
          now() - parts_.witness.passed_since(std::max(clock.read_at, record.catalogue.state.time), time);
    }
    co_return co_await parallel_for(2, 2, [&](size_t part) {
      return part == 0 ? take_over(record, stored) : meanwhile(record.catalogue);
    });
  }
}

RetentionClock CatalogueWriter::clock(const GroupPolicy& policy) const {
  RetentionClock clock = published_.value().clock;
  GroupPolicy with_alerts = policy;  // The clock must not catch up before their pins have truly expired.
  if (!log_.committed().alerts.empty()) with_alerts.keep.push_back({.span = EncryptionAlert::kKeptFor});
  clock.advance(now() - clock_read_.value(), parts_.logs.cluster_time(), with_alerts);
  return clock;
}

Task<bool> CatalogueWriter::commit(Catalogue next, Referents referents, Rules still_right) {
  co_await examine(published_.value(), next, referents);
  const auto decided = co_await decide(std::move(next), referents, std::move(still_right));
  if (!decided) co_return false;
  co_await publish(decided->record.catalogue);
  co_await confirm(*decided);
  co_return true;
}

Task<> CatalogueWriter::examine(const Catalogue& last, const Catalogue& next, const Referents& referents) {
  co_await parts_.tenancy.confirm();
  if (!referents.stored.empty() || next.state.position == last.state.position)
    co_await parts_.proof.examine(last, referents);
}

Task<> CatalogueWriter::confirm(const Decided& decided) {
  co_await complete(decided.record, BucketProof::Age::kNew);
  objects_ = decided.record.objects;
  published_ = decided.record.catalogue;
  published_bookmarks_ = decided.bookmarks;
}

Task<std::optional<CatalogueWriter::Decided>> CatalogueWriter::decide(Catalogue next,
                                                                      const Referents& referents,
                                                                      Rules still_right) {
  const std::string key = catalogue_key(log_.group().name);
  next.sequence = next_sequence(published_.value().sequence, era_);
  const NewObjects objects = referents.stored.empty() ? objects_ : newest_of(referents.stored, next.sequence);
  co_await log_.note_served(next.state.time);
  co_await log_.compare_with_store();
  add_later_verdicts(next.state, log_.committed());  // Only now: that note may be of a later epoch.
  log_.add_late_vouches(next.state);
  while (true) {
    const auto group = co_await load_group();
    next.group = group.value;
    const StoredBookmarks list = co_await load_list(next.group);
    next.bookmarks = list.value.bookmarks;
    if (still_right && !still_right(next.group.policy, list.value)) co_return std::nullopt;
    const CondemnedObjects& condemned = parts_.condemned.objects();
    const auto is_refused = [&] {
      return std::ranges::any_of(referents.all, [&](PackId pack) { return condemned.contains(pack); });
    };
    if (is_refused()) co_await parts_.condemned.refresh();  // Its writer may have enrolled just now.
    if (is_refused()) co_return std::nullopt;

    next.clock = clock(next.group.policy);
    const auto clock_read_before = std::exchange(clock_read_, now());
    CatalogueRecord record{
        log_.term(), next, list.changes, objects, names_dropped(published_->bookmarks, next.bookmarks),
        inherited_};
    const auto committed =
        co_await parts_.kv.commit({.expect = {{key, revision_},
                                              {group_key(next.group.name), group.revision},
                                              {bookmarks_key(next.group.id), list.revision},
                                              parts_.condemned.expectation()},
                                   .changes = {{key, encode_record(record)}}});
    if (committed) {
      revision_ = *committed;
      co_return Decided{std::move(record), list.revision};
    }
    clock_read_ = clock_read_before;
    if ((co_await load<CatalogueRecord>(parts_.kv, key)).revision != revision_)
      throw Error(ErrorCode::kUnavailable, "another node has changed the group's catalogue");
    co_await parts_.condemned.refresh();
  }
}

}  // namespace varve
