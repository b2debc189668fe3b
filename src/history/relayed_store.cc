#include "history/relayed_store.h"

namespace varve {
namespace {

// Longer than a node goes on retrying the store.
constexpr Duration kReadPatience = 90s;

constexpr Duration kLeaderPatience = 1s;

Error read_only() { return {ErrorCode::kDenied, "the store can only be read through a node"}; }

}  // namespace

Task<> RelayedStore::prefer_leader_of(std::string group) {
  try {
    leader_ = (co_await cluster_.locate(std::move(group), kLeaderPatience)).leader;
  } catch (const Error&) {
    leader_.clear();
  }
}

Task<std::optional<Bytes>> RelayedStore::get(std::string key, Urgency urgency) {
  return read({.key = std::move(key), .urgency = urgency});
}

Task<std::optional<Bytes>> RelayedStore::get_range(std::string key, Range range, Urgency urgency) {
  return read({std::move(key), ReadObjectRequest::Part::kRange, range.offset, range.length, urgency});
}

Task<std::optional<Bytes>> RelayedStore::get_tail(std::string key, uint64_t length, Urgency urgency) {
  return read({std::move(key), ReadObjectRequest::Part::kTail, 0, length, urgency});
}

Task<> RelayedStore::put(std::string /*key*/, Chain /*content*/, Urgency /*urgency*/) { throw read_only(); }
Task<> RelayedStore::remove(std::vector<std::string> /*keys*/) { throw read_only(); }
Task<std::vector<ListedObject>> RelayedStore::list(std::string /*prefix*/) { throw read_only(); }

Task<std::optional<Bytes>> RelayedStore::read(ReadObjectRequest request) {
  try {
    if (!leader_.empty()) {
      const ReadRecentRequest recent{request};
      if (auto found = co_await cluster_.rpc().call(leader_, recent, kLeaderPatience, Lane::kBulk))
        co_return found;
    }
  } catch (const Error&) {
    leader_.clear();
  }
  co_return co_await cluster_.call_any(std::move(request), kReadPatience, Lane::kBulk);
}

}  // namespace varve
