#include "clients/etcd/etcd_batches.h"

#include "clients/etcd/etcd_json.h"

namespace varve {
namespace {

using namespace etcd_json;

// etcd allows 128 operations, in a transaction and one that is nested in it together.
constexpr size_t kMostInBatch = 64;
constexpr size_t kMostSharedOperations = 16;
constexpr size_t kLargestShared = 16 * kKiB;

constexpr size_t kWorthALogEntry = 3;  // Keys. See read_together().

// A read that takes long counts as a silent member, and many large values in one reply would.
constexpr size_t kLargestReply = 2 * kMiB;
constexpr Duration kReadAloneFor = 1min;

// A node has its mark instead.
constexpr auto kReceiptKey = "etcd/receipt";

bool changes_key(const KvTransaction& transaction, const std::string& key) {
  return std::ranges::count(transaction.changes, key, &KvChange::key) > 0;
}

// etcd refuses a whole request for one part that is too large, or changes a key twice.
bool may_share(const KvTransaction& transaction) {
  if (std::max(transaction.expect.size(), transaction.changes.size()) > kMostSharedOperations) return false;
  size_t size = 0;
  for (const KvChange& change : transaction.changes) {
    if (std::ranges::count(transaction.changes, change.key, &KvChange::key) > 1) return false;
    size += change.value ? change.value->size() : 0;
  }
  return size <= kLargestShared;
}

bool bears_on(const KvTransaction& one, const KvTransaction& other) {
  return std::ranges::any_of(other.expect, [&](const auto& each) { return changes_key(one, each.first); }) ||
         std::ranges::any_of(other.changes, [&](const auto& each) { return changes_key(one, each.key); });
}

// etcd checks all the expectations of a request before it makes any change. That equals one transaction
// after the other only if none changes a key of another.
bool may_join(const std::vector<KvTransaction>& batch, const KvTransaction& next) {
  return batch.size() < kMostInBatch && may_share(batch.front()) && may_share(next) &&
         std::ranges::none_of(
             batch, [&](const auto& each) { return bears_on(each, next) || bears_on(next, each); });
}

// A transaction without conditions, of requests of one `kind`.
Json join(const std::string& kind, Json::array_t requests) {
  for (Json& request : requests) request = {{"request_" + kind, std::move(request)}};
  return {{"success", std::move(requests)}};
}

// A part that is missing would pass for an absent key, or a commit that was not applied.
Json::array_t split(const std::string& kind, const Json& reply, size_t count) {
  const std::string field = "response_" + kind;
  Json::array_t parts;
  for (const Json& response : items(reply, "responses")) {
    if (response.contains(field)) parts.push_back(response[field]);
  }
  if (parts.size() != count) throw Error(ErrorCode::kUnavailable, "etcd's reply lacks a {}", field);
  return parts;
}

}  // namespace

Etcd::Batches::Batches(Gateway& gateway, std::string prefix)
    : gateway_(gateway),
      prefix_(std::move(prefix)),
      reads_([this](const auto& keys,
                    const auto&) { return keys.size() < kMostInBatch && now() >= reads_alone_until_; },
             std::bind_front(&Batches::get_all, this)),
      commits_(may_join, std::bind_front(&Batches::commit_all, this)) {}

// etcd 3.5.0 to 3.5.6 crashes if a client leaves during a transaction that only reads. One that is nested in
// another goes through its log, where the client no longer matters.
// Where two members differ, the reply is left null.
Task<Json::array_t> Etcd::Batches::read_together(Json::array_t ranges) {
  const size_t count = ranges.size();
  try {
    const Json request = join("txn", Json::array_t(1, join("range", std::move(ranges))));
    const std::vector<Json> replies = co_await gateway_.read_from_two("kv/txn", request);
    Json::array_t parts = split("range", split("txn", replies.front(), 1).front(), count);
    const Json::array_t others = split("range", split("txn", replies.back(), 1).front(), count);
    for (size_t index = 0; index < count; ++index) {
      if (has_broken_seal(parts[index]) || !have_same_rows(parts[index], others[index]))
        parts[index] = nullptr;
    }
    co_return parts;
  } catch (const Error&) {  // The values may be large, or etcd full.
    reads_alone_until_ = now() + kReadAloneFor;
    throw;
  }
}

// The replies are of no one revision, unless the ranges name it.
Task<Json::array_t> Etcd::Batches::read_all(Json::array_t ranges) {
  Json::array_t replies;
  for (size_t first = 0; first < ranges.size(); first += kMostInBatch) {
    const auto some = std::span(ranges).subspan(first, std::min(kMostInBatch, ranges.size() - first));
    Json::array_t parts(some.size());
    if (some.size() >= kWorthALogEntry && now() >= reads_alone_until_)
      parts = co_await read_together({some.begin(), some.end()});
    co_await parallel_for(some.size(), some.size(), [&](size_t index) -> Task<> {
      if (parts[index].is_null()) parts[index] = co_await gateway_.read(some[index]);
    });
    std::ranges::move(parts, std::back_inserter(replies));
  }
  co_return replies;
}

Task<std::vector<std::optional<KvEntry>>> Etcd::Batches::get_all(const std::vector<std::string>& keys) {
  std::map<std::string_view, std::optional<KvEntry>> found;
  for (const std::string& key : keys) found[key];
  Json::array_t ranges;
  for (const auto& [key, entry] : found) ranges.push_back({{"key", to_base64(prefix_ + std::string(key))}});
  const Json::array_t replies = co_await read_all(std::move(ranges));
  size_t size = 0;
  for (auto reply = replies.begin(); auto& [key, entry] : found) {
    for (const Json& pair : items(*reply++, "kvs"))
      size += entry.emplace(entry_of(pair, prefix_.size())).value.size();
  }
  if (size > kLargestReply) reads_alone_until_ = now() + kReadAloneFor;
  std::vector<std::optional<KvEntry>> entries;
  entries.reserve(keys.size());
  for (const std::string& key : keys) entries.push_back(found.at(key));
  co_return entries;
}

Json Etcd::Batches::request_for(const KvTransaction& transaction) const {
  Json request{{"compare", Json::array()}, {"success", Json::array()}};
  for (const auto& [key, revision] : transaction.expect) {
    request["compare"].push_back({{"key", to_base64(prefix_ + key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", revision.value}});
  }
  for (const KvChange& change : transaction.changes) {
    Json operation{{"key", to_base64(prefix_ + change.key)}};
    if (change.value) {
      const std::string_view value = change.value->text();
      operation["value"] = to_base64(seals(change.key) ? seal_value(prefix_ + change.key, value) : value);
    }
    request["success"].push_back({{change.value ? "request_put" : "request_delete_range", operation}});
  }
  return request;
}

// Each member judges the expectations by its own database, so a damaged one may come to another outcome, and
// count its revisions differently. The receipt shows which revision the request has on the others.
Task<> Etcd::Batches::confirm(const std::vector<KvTransaction>& transactions, const Json::array_t& outcomes,
                              const KvEntry& receipt) {
  using Claims = std::vector<std::pair<std::string, Revision>>;
  Json::array_t ranges{{{"key", to_base64(prefix_ + receipt.key)}, {"revision", receipt.revision.value}}};
  std::vector<Claims> claims;  // Those of a transaction all hold if, and only if, it has succeeded.
  for (size_t index = 0; index < transactions.size(); ++index) {
    const auto& [expect, changes] = transactions[index];
    const auto put =
        std::ranges::find_if(changes, [](const KvChange& each) { return each.value.has_value(); });
    const bool shows = flag(outcomes[index], "succeeded") && !expect.empty() && put != changes.end();
    for (const auto& [key, revision] :
         claims.emplace_back(shows ? Claims{{put->key, receipt.revision}} : expect)) {
      const uint64_t at = receipt.revision.value - (shows ? 0 : 1);
      ranges.push_back({{"key", to_base64(prefix_ + key)}, {"revision", at}, {"keys_only", true}});
    }
  }
  const Json::array_t replies = co_await read_all(std::move(ranges));
  auto reply = replies.begin();
  bool agree = std::ranges::any_of(items(*reply++, "kvs"), [&](const Json& pair) {
    const KvEntry stored = entry_of(pair, prefix_.size());
    return stored.value == receipt.value && stored.revision == receipt.revision;
  });
  for (size_t index = 0; index < transactions.size(); ++index) {
    bool all_hold = true;
    for (const auto& [key, revision] : claims[index]) {
      if (revision_of_key(*reply++) != revision) all_hold = false;
    }
    agree = agree && all_hold == flag(outcomes[index], "succeeded");
  }
  if (!agree) throw Error(ErrorCode::kUnavailable, "etcd's members differ on the outcome of a change");
}

Task<std::vector<std::optional<Revision>>> Etcd::Batches::commit_all(
    const std::vector<KvTransaction>& transactions) {
  Json::array_t requests;
  for (const KvTransaction& transaction : transactions) requests.push_back(request_for(transaction));
  const bool has_mark = !mark_.key.empty();
  if (!has_mark && transactions.size() == 1 && transactions.front().expect.empty())
    co_return std::vector{std::optional(revision_of(co_await gateway_.write("kv/txn", requests.front())))};

  KvEntry receipt{has_mark ? mark_.key : kReceiptKey, Bytes(fmt::format("{:016x}", runtime().random()))};
  Json request = join("txn", std::move(requests));
  request["success"].push_back(request_for({.changes = {{receipt.key, receipt.value}}})["success"].front());
  if (mark_.revision != Revision{}) {
    request["compare"].push_back({{"key", to_base64(prefix_ + mark_.key)},
                                  {"target", "MOD"},
                                  {"result", "GREATER"},
                                  {"mod_revision", mark_.revision.value - 1}});
  }
  const Json reply = co_await gateway_.write("kv/txn", std::move(request));
  if (!flag(reply, "succeeded")) throw Error(ErrorCode::kUnavailable, "etcd lacks this node's last change");
  const std::string cluster_id = gateway_.cluster_id();
  const Json::array_t outcomes = split("txn", reply, transactions.size());
  receipt.revision = revision_of(reply);
  co_await confirm(transactions, outcomes, receipt);
  if (has_mark) {
    if (std::exchange(mark_.cluster_id, cluster_id) != cluster_id) mark_.revision = {};
    mark_.revision = std::max(mark_.revision, receipt.revision);
  }
  std::vector<std::optional<Revision>> revisions;
  for (const Json& each : outcomes)
    revisions.push_back(flag(each, "succeeded") ? std::optional(receipt.revision) : std::nullopt);
  co_return revisions;
}

bool Etcd::Batches::seals(const std::string& key) const {
  return unsealed_ && std::ranges::none_of(*unsealed_, [&](const std::string& spared) {
           return spared.ends_with('/') ? key.starts_with(spared) : key == spared;
         });
}

}  // namespace varve
