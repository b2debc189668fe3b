#include "node/access/revocation_archive.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "clients/s3/object_refused.h"
#include "node/access/credential_list.h"
#include "node/access/stored_revocations.h"
#include "stored/catalogue/envelope.h"

namespace varve {
namespace {

// So long may an emptied bucket be without the list.
constexpr Duration kLookEvery = 1min;

// The node that revokes writes at once. The others leave it that long, so that they seldom write too.
constexpr Duration kLongestDeference = 10s;

constexpr Duration kListingPatience = 3s;
constexpr size_t kListsRead = 8;

constexpr const char* kWereReadKey = "revocations-read";

// A list has been written that may lack what an unreadable one before it had.
constexpr const char* kPartialKey = "revocations-partial";

void merge_one(Credential& into, const Credential& other) {
  into.revoked = into.revoked || other.revoked;
  into.expires = std::max(into.expires, other.expires);
  if (!other.self_listed) into.self_listed.reset();
}

std::vector<Credential> worth_keeping(std::vector<Credential> all) {
  std::erase_if(all, [](const Credential& each) { return each.kind == CredentialKind::kToken; });
  return of_revoked_names(std::move(all));
}

}  // namespace

bool merge(Credentials& list, const Credential& credential) {
  const auto [entry, is_new] = list.try_emplace(credential.id, credential);
  const Credential before = entry->second;
  merge_one(entry->second, credential);
  return is_new || entry->second != before;
}

std::vector<Credential> of_revoked_names(std::vector<Credential> all) {
  std::set<std::string> names;
  for (const Credential& each : all) {
    if (each.revoked) names.insert(each.holder.name);
  }
  std::erase_if(all, [&](const Credential& each) { return !names.contains(each.holder.name); });
  return all;
}

RevocationArchive::RevocationArchive(Kv& kv, Mirror<Credential>& known, Bucket bucket, std::string authority,
                                     std::function<Task<bool>()> has_adopted)
    : kv_(kv),
      known_(known),
      bucket_(bucket),
      authority_(std::move(authority)),
      has_adopted_(std::move(has_adopted)) {
  tasks_.spawn(repeat("keeping the revocations in the bucket", 1s, [this] { return keep_exchanging(); }));
}

std::string revocations_folder(const std::string& authority) {
  constexpr std::string_view kPrefix = "revocations/";
  return fmt::format("{}{}/", kPrefix, authority);
}

std::string revocations_key(const std::string& authority, uint64_t number) {
  return fmt::format("{}{:016x}", revocations_folder(authority), number);
}

std::string RevocationArchive::folder() const { return revocations_folder(authority_); }
std::string RevocationArchive::key_of(uint64_t number) const { return revocations_key(authority_, number); }

Task<> RevocationArchive::keep_exchanging() {
  co_await exchange();
  if (!is_settled_) co_return;
  const auto is_revoked = [](const auto& entry) { return entry.second.revoked; };
  do {
    co_await known_.changed().wait_for(kLookEvery);
  } while (has_listed_ && kept_.empty() && unreadable_.empty() &&
           std::ranges::none_of(known_.all(), is_revoked));
  co_await sleep_for(Duration(runtime().random() % kLongestDeference.count()));
}

Task<> RevocationArchive::exchange() {
  const auto turn = co_await turn_.acquire();
  co_await read_newest();
  Credentials wanted = kept_;
  Credentials listed;
  for (Credential& each : co_await load_all<Credential>(kv_, credential_key(""))) listed[each.id] = each;
  for (const auto& [id, credential] : kept_) {
    if (merge(listed, credential)) co_await give_to_etcd(credential);
  }
  // A list has all that the earlier ones had, unless it was written without them.
  bool has_all = !unreadable_.contains(newest_);
  if (has_all && !unreadable_.empty() && !is_settled_) has_all = !(co_await kv_.get(kPartialKey)).has_value();
  co_await settle(has_listed_ && has_all);
  was_read_.set();

  const auto values = std::views::values(listed);
  bool has_news = false;
  for (const Credential& each : worth_keeping({values.begin(), values.end()}))
    has_news = merge(wanted, each) || has_news;
  if (!has_news && (wanted.empty() || !unreadable_.contains(newest_))) co_return;
  if (!is_settled_ && !has_all) co_await kv_.commit({.changes = {{kPartialKey, encode(true)}}});
  const std::string key = key_of(newest_ + 1);
  co_await bucket_.store.put(
      key, {wrap(bucket_.key, key, encode(std::map<std::string, Credential>(wanted.begin(), wanted.end())))},
      Urgency::kMetadata);
}

Task<> RevocationArchive::settle(bool has_read_all) {
  if (!is_settled_) is_settled_ = (co_await kv_.get(kWereReadKey)).has_value();
  if (!is_settled_ && has_read_all) {
    co_await kv_.commit({.changes = {{kWereReadKey, encode(true)}}});
    is_settled_ = true;
  }
  may_lack_some_ = !is_settled_ && has_adopted_ && co_await has_adopted_();
}

Task<Credentials> RevocationArchive::read_all() {
  const auto turn = co_await turn_.acquire();
  co_await read_newest();
  co_return kept_;
}

// A listing may be late, so the search goes on from it: the step doubles while objects are there, and halves
// where they are not.
Task<> RevocationArchive::read_newest() {
  if (newest_ > 0 && !co_await read(newest_)) {
    newest_ = 0;
    kept_.clear();
    has_listed_ = false;
  }
  for (const uint64_t number : std::set(unreadable_)) co_await read(number);
  if (!has_listed_) co_await read_listed();
  for (uint64_t step = 1; step > 0;) {
    const bool is_there = co_await read(newest_ + step);
    if (is_there) newest_ += step;
    step = is_there ? 2 * step : step / 2;
  }
}

// Several, since any may be lost or damaged.
Task<> RevocationArchive::read_listed() {
  std::vector<uint64_t> numbers;
  std::vector<ListedObject> listed;
  try {
    listed = co_await with_timeout(kListingPatience, "listing", bucket_.store.list(folder()));
  } catch (const Error& error) {
    spdlog::debug("{} is not listed: {}", folder(), error.what());
    co_return;
  }
  for (const ListedObject& each : listed) {
    const uint64_t number = std::strtoull(each.key.substr(folder().size()).c_str(), nullptr, 16);
    if (each.key == key_of(number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers, std::greater());
  uint64_t newest = newest_;
  co_await parallel_for(std::min(numbers.size(), kListsRead), kListsRead, [&](size_t index) -> Task<> {
    if (co_await read(numbers[index])) newest = std::max(newest, numbers[index]);
  });
  newest_ = newest;
  has_listed_ = true;
}

Task<bool> RevocationArchive::read(uint64_t number) {
  const std::string key = key_of(number);
  try {
    const std::optional<Bytes> stored = co_await bucket_.store.get(key, Urgency::kMetadata);
    if (!stored) {
      unreadable_.erase(number);
      co_return false;
    }
    for (const auto& [id, credential] :
         decode<std::map<std::string, Credential>>(unwrap(bucket_.key, key, *stored)))
      merge(kept_, credential);
    unreadable_.erase(number);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged && dynamic_cast<const ObjectRefused*>(&error) == nullptr) throw;
    if (!unreadable_.insert(number).second) co_return true;
    spdlog::error("{} cannot be read, so check `varve credentials list` if etcd has been recovered: {}", key,
                  error.what());
  }
  co_return true;
}

Task<> RevocationArchive::give_to_etcd(Credential credential) {
  for (const std::string key = credential_key(credential.id);;) {
    auto [listed, revision] = co_await load<Credential>(kv_, key);
    if (revision == Revision{}) listed = credential;
    merge_one(listed, credential);
    if (co_await replace(kv_, key, revision, listed)) co_return;
  }
}

}  // namespace varve
