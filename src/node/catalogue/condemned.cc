#include "node/catalogue/condemned.h"

#include "clients/etcd/table.h"
#include "stored/catalogue/writer_id.h"

namespace varve {
namespace {

constexpr std::string_view kGenerationKey = "collection/generation";
constexpr std::string_view kListPrefix = "collection/condemned/";

constexpr std::string_view kChangesPrefix = "collection/changes/";

constexpr size_t kWritersInTransaction = 64;
constexpr size_t kBytesInTransaction = 256 * kKiB;

// A node that is further behind than this loads the whole list.
constexpr size_t kChangesKept = 32;

struct WriterPart {
  uint64_t writer = 0;
  Bytes serials;
};

std::string key_of(uint64_t writer) { return fmt::format("{}{:016x}", kListPrefix, writer); }

// By the generation that it was made to. Its own revision is the next generation.
std::string change_key(Revision generation) {
  return fmt::format("{}{:016x}", kChangesPrefix, generation.value);
}

}  // namespace

ObjectSet CondemnedObjects::spared(ObjectSet ids) const {
  for (const uint64_t writer : ids.writers()) {
    if (!enrolled.contains(writer)) ids.remove_writer(writer);
  }
  return ids -= of_enrolled;
}

std::pair<std::string, Revision> Condemned::expectation() const {
  return {std::string(kGenerationKey), generation_};
}

Task<> Condemned::refresh() {
  const auto alone = co_await refreshing_.acquire();
  const auto entry = co_await kv_.get(std::string(kGenerationKey));
  const Revision generation = entry ? entry->revision : Revision{};
  if (generation == generation_) co_return;
  auto kept =
      entry && !entry->value.empty() ? decode<std::vector<Revision>>(entry->value) : std::vector<Revision>();
  std::vector<Change> changes;
  bool has_all = std::ranges::count(kept, generation_) > 0;
  for (auto next = std::ranges::find(kept, generation_); has_all && next != kept.end(); ++next) {
    auto change = co_await load<Change>(kv_, change_key(*next));
    has_all = change.exists();
    changes.push_back(std::move(change.value));
  }
  const ObjectSet added = has_all ? apply(changes) : co_await load_whole();
  generation_ = generation;
  changes_kept_ = std::move(kept);
  if (on_added_) on_added_(added);
}

ObjectSet Condemned::apply(const std::vector<Change>& changes) {
  ObjectSet added;
  for (const Change& change : changes) {
    const ObjectSet objects(change.added);
    for (const uint64_t writer : objects.writers()) objects_.enrolled.insert(writer);
    objects_.of_enrolled += objects;
    added += objects;
    for (const uint64_t writer : change.retired) {
      objects_.enrolled.erase(writer);
      objects_.of_enrolled.remove_writer(writer);
    }
  }
  return added;
}

// It may show changes after the generation that was read. Those are applied again, which does no harm.
Task<ObjectSet> Condemned::load_whole() {
  CondemnedObjects found;
  for (const KvEntry& listed : (co_await kv_.list(std::string(kListPrefix))).entries) {
    const auto part = decode<WriterPart>(listed.value);
    found.enrolled.insert(part.writer);
    found.of_enrolled.add_encoded(part.writer, part.serials);
  }
  ObjectSet added = found.of_enrolled;
  added -= objects_.of_enrolled;
  objects_ = std::move(found);
  co_return added;
}

KvTransaction Condemned::to_make(const Change& change) const {
  std::vector<Revision> kept = changes_kept_;
  kept.push_back(generation_);
  const Revision oldest = kept.front();
  if (kept.size() > kChangesKept) kept.erase(kept.begin());
  KvTransaction transaction{
      .expect = {expectation()},
      .changes = {{std::string(kGenerationKey), encode(kept)}, {change_key(generation_), encode(change)}}};
  if (oldest != kept.front()) transaction.changes.push_back({change_key(oldest), std::nullopt});
  for (const uint64_t writer : change.retired) transaction.changes.push_back({key_of(writer), std::nullopt});
  return transaction;
}

// For as many of their writers as fit. It enrols any that is not.
KvTransaction Condemned::to_add(const ObjectSet& objects) const {
  ObjectSet all = objects;
  all += objects_.of_enrolled;
  Change change;
  std::vector<KvChange> parts;
  size_t size = 0;
  for (const uint64_t writer : objects.writers()) {
    if (size >= kBytesInTransaction || parts.size() >= kWritersInTransaction) break;
    const Bytes part = encode(WriterPart{writer, all.encode_writer(writer)});
    change.added[writer] = objects.encode_writer(writer);
    size += part.size() + change.added[writer].size();
    parts.push_back({key_of(writer), part});
  }
  KvTransaction transaction = to_make(change);
  transaction.changes.insert(transaction.changes.end(), parts.begin(), parts.end());
  return transaction;
}

Task<> Condemned::add(ObjectSet objects) {
  while (true) {
    co_await refresh();
    objects = objects_.spared(std::move(objects));
    if (objects.size() == 0) co_return;
    co_await kv_.commit(to_add(objects));
  }
}

Task<uint64_t> Condemned::enrol(const Key& key) {
  while (true) {
    co_await refresh();
    // A machine that has gone back to a snapshot draws the same numbers again, but meets another generation.
    const uint64_t writer = make_writer_id(key, checksum(encode(generation_), runtime().random()));
    ObjectSet none;
    none.add_encoded(writer, encode_bitmap({}));
    if (!co_await kv_.commit(to_add(none))) continue;
    co_await refresh();
    co_return writer;
  }
}

Task<> Condemned::retire(std::vector<uint64_t> writers) {
  while (!writers.empty()) {
    co_await refresh();
    const auto first =
        writers.end() - static_cast<ptrdiff_t>(std::min(writers.size(), kWritersInTransaction));
    const Change change{.retired = {first, writers.end()}};
    if (co_await kv_.commit(to_make(change))) writers.erase(first, writers.end());
  }
}

Task<bool> Condemned::adopt(ObjectSet usable, std::pair<std::string, Revision> guard) {
  ObjectSet others;
  for (const uint64_t writer : usable.writers()) others.add_before({writer, kObjectsOfWriter + 1});
  others -= usable;
  while (true) {
    co_await refresh();
    others -= objects_.of_enrolled;
    if (others.size() == 0) co_return true;
    KvTransaction transaction = to_add(others);
    transaction.expect.push_back(guard);
    if (co_await kv_.commit(std::move(transaction))) continue;
    const auto entry = co_await kv_.get(guard.first);
    if (!entry || entry->revision != guard.second) co_return false;
  }
}

}  // namespace varve
