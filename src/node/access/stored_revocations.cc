#include "node/access/stored_revocations.h"

namespace varve {
namespace {

constexpr Duration kLookEvery = 2s;
constexpr Duration kListEvery = 1min;

}  // namespace

StoredRevocations::StoredRevocations(Bucket bucket, std::string authority)
    : lists_(bucket, std::move(authority), kListEvery) {
  tasks_.spawn(repeat("reading the revocations", kLookEvery, [this] { return look(); }));
}

// The nodes follow a list that cannot be read with a new one.
Task<> StoredRevocations::look() {
  if (now() >= lists_from_) {
    lists_.list_again();
    lists_from_ = now() + kListEvery;
  }
  co_await lists_.read_newest();
  for (const auto& [id, each] : lists_.all()) merge(heard_, each);
  if (was_read_.settled()) co_return;
  if (const std::string doubt = lists_.doubt(); !doubt.empty())
    throw Error(ErrorCode::kUnavailable, "{}", doubt);
  was_read_.set();
}

}  // namespace varve
