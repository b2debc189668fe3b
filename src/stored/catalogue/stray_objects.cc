#include "stored/catalogue/stray_objects.h"

#include "base/runtime/offload.h"
#include "stored/catalogue/envelope.h"

namespace varve {
namespace {

constexpr uint64_t kBatchBytes = 8 * kMiB;

// Without the key, it says nothing of the content.
uint64_t tag_of(const Key& key, const Bytes& plain) {
  return checksum(derive_key(key, fmt::format("strays {:x}", checksum(plain))));
}

}  // namespace

void StrayWriter::see(const GroupState& state) {
  for (const auto& [id, volume] : state.volumes) names_[id] = volume.name;
}

void StrayWriter::see(const Record& record) {
  if (record.kind == RecordKind::kSnapshot) see(decode<GroupState>(record.payload));
  if (record.kind == RecordKind::kAttach) names_[record.volume] = decode<Attach>(record.payload).volume;
}

void StrayWriter::add(Record write) {
  if (const auto name = names_.find(write.volume); name != names_.end()) batch_.volumes.insert(*name);
  bytes_ += write.footprint();
  write.payload = Bytes::copy_of(write.payload);  // A slice would keep the whole of what was read in memory.
  batch_.writes.push_back(std::move(write));
}

// A journal that has gone back may have the records of two logs, whose times are in no order.
bool StrayWriter::has_room_for(const Record& write) const {
  return empty() || (bytes_ + write.footprint() <= kBatchBytes && batch_.writes.back().time <= write.time);
}

Task<ListedObject> StrayWriter::store() {
  const StrayBatch batch = std::exchange(batch_, {});
  bytes_ = 0;
  StrayName name{group_, batch.writes.front().time, batch.writes.back().time};
  const Bytes content = co_await offload(Pool::kCompute, [&] {
    const Bytes plain = encode(batch);
    name.tag = tag_of(bucket_.key, plain);
    return wrap(bucket_.key, name.key(), plain);
  });
  if (!co_await bucket_.store.get_tail(name.key(), 1, Urgency::kMetadata))
    co_await bucket_.store.put(name.key(), {content}, Urgency::kData);
  co_return ListedObject{name.key(), content.size()};
}

Task<std::optional<StrayBatch>> read_strays(Bucket bucket, StrayName name) {
  const std::optional<Bytes> stored = co_await bucket.store.get(name.key(), Urgency::kData);
  if (!stored) co_return std::nullopt;
  co_return co_await offload(Pool::kCompute,
                             [&] { return decode_strays(name, unwrap(bucket.key, name.key(), *stored)); });
}

Task<std::vector<ListedObject>> list_strays(Bucket bucket, std::string folder) {
  std::vector<ListedObject> objects = co_await bucket.store.list(std::move(folder));
  std::erase_if(objects, [](const ListedObject& object) { return !StrayName::parse(object.key); });
  co_return objects;
}

}  // namespace varve
