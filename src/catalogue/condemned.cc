#include "catalogue/condemned.h"

#include "base/codec.h"

namespace varve {
namespace {

constexpr std::string_view kGenerationKey = "collection/generation";
constexpr std::string_view kListPrefix = "collection/condemned/";

constexpr size_t kWritersInTransaction = 64;
constexpr size_t kBytesInTransaction = 512 * kKiB;

struct WriterPart {
  uint64_t writer = 0;
  Bytes serials;
};

}  // namespace

std::pair<std::string, Revision> Condemned::expectation() const {
  return {std::string(kGenerationKey), generation_};
}

Task<> Condemned::refresh() {
  const auto alone = co_await refreshing_.acquire();
  const auto entry = co_await kv_.get(std::string(kGenerationKey));
  const Revision generation = entry ? entry->revision : Revision{};
  if (generation == generation_) co_return;
  ObjectSet added;
  for (const KvEntry& listed : (co_await kv_.list(std::string(kListPrefix))).entries) {
    const auto part = decode<WriterPart>(listed.value);
    added.add_encoded(part.writer, part.serials);
  }
  added -= objects_;
  objects_ += added;
  generation_ = generation;
  if (on_added_) on_added_(added);
}

Task<> Condemned::add(ObjectSet objects) {
  while (true) {
    co_await refresh();
    objects -= objects_;
    if (objects.size() == 0) co_return;
    ObjectSet all = objects_;
    all += objects;
    KvTransaction transaction{.expect = {expectation()}, .changes = {{std::string(kGenerationKey), Bytes()}}};
    size_t size = 0;
    for (const uint64_t writer : objects.writers()) {
      if (size >= kBytesInTransaction || transaction.changes.size() > kWritersInTransaction) break;
      const Bytes part = encode(WriterPart{writer, all.encode_writer(writer)});
      size += part.size();
      transaction.changes.push_back({fmt::format("{}{:016x}", kListPrefix, writer), part});
    }
    co_await kv_.commit(std::move(transaction));
  }
}

}  // namespace varve
