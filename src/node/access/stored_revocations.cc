#include "node/access/stored_revocations.h"

#include <spdlog/spdlog.h>

#include "clients/s3/object_refused.h"
#include "stored/catalogue/envelope.h"

namespace varve {
namespace {

constexpr Duration kLookEvery = 2s;
constexpr Duration kListEvery = 1min;
constexpr size_t kListsRead = 8;  // Any may be damaged.

}  // namespace

StoredRevocations::StoredRevocations(Bucket bucket, std::string authority)
    : bucket_(bucket), authority_(std::move(authority)) {
  tasks_.spawn(repeat("reading the revocations", kLookEvery, [this] { return look(); }));
}

// A listing may be late, so it asks for the next numbers by name. Only a listing leads past a lost list.
Task<> StoredRevocations::look() {
  const auto read_onward = [this]() -> Task<> {
    for (uint64_t next = newest_; co_await read(revocations_key(authority_, next)); ++next) newest_ = next;
  };
  if (was_read_.settled()) co_await read_onward();
  if (now() < lists_from_) co_return;
  const std::string folder = revocations_folder(authority_);
  std::vector<ListedObject> listed = co_await bucket_.store.list(folder);
  std::ranges::sort(listed, std::greater(), &ListedObject::key);
  listed.resize(std::min(listed.size(), kListsRead));
  for (const ListedObject& list : listed) co_await read(list.key);
  newest_ = listed.empty() ? 1 : std::strtoull(listed.front().key.c_str() + folder.size(), nullptr, 16);
  co_await read_onward();
  lists_from_ = now() + kListEvery;
  was_read_.set();
}

// Returns whether it exists. The nodes follow a list that cannot be read with a new one.
Task<bool> StoredRevocations::read(std::string key) {
  try {
    const std::optional<Bytes> stored = co_await bucket_.store.get(key, Urgency::kMetadata);
    if (!stored) co_return false;
    for (const auto& [id, each] :
         decode<std::map<std::string, Credential>>(unwrap(bucket_.key, key, *stored)))
      merge(heard_, each);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged && dynamic_cast<const ObjectRefused*>(&error) == nullptr) throw;
    spdlog::warn("{} cannot be read: {}", key, error.what());
  }
  co_return true;
}

}  // namespace varve
