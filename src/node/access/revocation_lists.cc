#include "node/access/revocation_lists.h"

#include <spdlog/spdlog.h>

#include "base/runtime/scope.h"
#include "clients/s3/object_refused.h"
#include "stored/catalogue/envelope.h"

namespace varve {
namespace {

constexpr size_t kListsRead = 8;
constexpr std::string_view kCopy = "-copy";

// Begins the id of an entry that stands for a list which the writer could not read.
constexpr std::string_view kWithout = "without:";

}  // namespace

bool merge(Credentials& list, const Credential& credential) {
  const auto [entry, is_new] = list.try_emplace(credential.id, credential);
  Credential& into = entry->second;
  const Credential before = into;
  into.revoked = into.revoked || credential.revoked;
  into.expires = std::max(into.expires, credential.expires);
  if (!credential.self_listed) into.self_listed.reset();
  return is_new || into != before;
}

RevocationLists::RevocationLists(Bucket bucket, std::string authority, Duration listing_patience)
    : bucket_(bucket),
      folder_(fmt::format("revocations/{}/", authority)),
      listing_patience_(listing_patience) {}

std::string RevocationLists::key_of(uint64_t number) const {
  return fmt::format("{}{:016x}", folder_, number);
}

// The step doubles while objects are there, and halves where they are not.
Task<> RevocationLists::read_newest() {
  if (newest_ > 0 && !co_await read(newest_)) {
    newest_ = 0;
    all_.clear();
    has_listed_ = false;
    wants_listing_ = true;
  }
  for (const uint64_t number : std::set(unreadable_)) co_await read(number);
  if (wants_listing_) co_await read_listed();
  for (uint64_t step = 1; step > 0;) {
    const bool is_there = co_await read(newest_ + step);
    if (is_there) newest_ += step;
    step = is_there ? 2 * step : step / 2;
  }
  for (const uint64_t number : std::set(written_without_[newest_])) co_await read(number);
}

// Several, since any may be lost or damaged.
Task<> RevocationLists::read_listed() {
  std::vector<ListedObject> listed;
  try {
    listed = co_await with_timeout(listing_patience_, "listing", bucket_.store.list(folder_));
  } catch (const Error& error) {
    spdlog::debug("{} is not listed: {}", folder_, error.what());
    co_return;
  }
  std::set<uint64_t> found;
  for (const ListedObject& each : listed) {
    const uint64_t number = std::strtoull(each.key.substr(folder_.size()).c_str(), nullptr, 16);
    if (each.key.starts_with(key_of(number))) found.insert(number);
  }
  const std::vector numbers(found.rbegin(), found.rend());
  uint64_t newest = newest_;
  co_await parallel_for(std::min(numbers.size(), kListsRead), kListsRead, [&](size_t index) -> Task<> {
    if (co_await read(numbers[index])) newest = std::max(newest, numbers[index]);
  });
  newest_ = newest;
  has_listed_ = true;
  wants_listing_ = false;
}

// Returns whether it exists.
Task<bool> RevocationLists::read(uint64_t number) {
  int sound = 0;
  std::string trouble;
  co_await parallel_for(2, 2, [&](size_t is_copy) -> Task<> {
    const std::string key = key_of(number) + std::string(is_copy != 0 ? kCopy : "");
    try {
      const std::optional<Bytes> stored = co_await bucket_.store.get(key, Urgency::kMetadata);
      if (!stored) co_return;
      for (const auto& [id, each] :
           decode<std::map<std::string, Credential>>(unwrap(bucket_.key, key, *stored))) {
        if (id.starts_with(kWithout)) {
          written_without_[number].insert(std::strtoull(id.substr(kWithout.size()).c_str(), nullptr, 10));
        } else {
          merge(all_, each);
        }
      }
      ++sound;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged && dynamic_cast<const ObjectRefused*>(&error) == nullptr) throw;
      trouble = error.what();
    }
  });
  doubled_.erase(number);
  if (sound == 2) doubled_.insert(number);
  if (sound > 0 || trouble.empty()) {
    unreadable_.erase(number);
  } else if (unreadable_.insert(number).second) {
    spdlog::error("{} cannot be read, so check `varve credentials list` if etcd has been recovered: {}",
                  key_of(number), trouble);
  }
  co_return sound > 0 || !trouble.empty();
}

// A list has all that the earlier ones had, unless it says that it was written without some.
std::set<uint64_t> RevocationLists::lacking() const {
  const auto without = written_without_.find(newest_);
  std::set<uint64_t> numbers = unreadable_;
  if (!numbers.contains(newest_)) {
    std::erase_if(numbers, [&](uint64_t number) {
      return without == written_without_.end() || !without->second.contains(number);
    });
  }
  return numbers;
}

std::string RevocationLists::doubt() const {
  if (const std::set<uint64_t> numbers = lacking(); !numbers.empty())
    return fmt::format("{} and its copy cannot be read", key_of(*numbers.rbegin()));
  return has_listed_ ? "" : fmt::format("the store does not list {}", folder_);
}

Task<> RevocationLists::append(Credentials list, bool is_whole) {
  std::map<std::string, Credential> stored(list.begin(), list.end());
  for (const uint64_t number : is_whole ? std::set<uint64_t>() : lacking()) {
    const std::string id = fmt::format("{}{}", kWithout, number);
    stored[id] = {.id = id, .kind = CredentialKind::kName};
  }
  const std::string first = key_of(newest_ + 1);
  co_await parallel_for(2, 2, [&](size_t is_copy) -> Task<> {
    const std::string key = first + std::string(is_copy != 0 ? kCopy : "");
    co_await bucket_.store.put(key, {wrap(bucket_.key, key, encode(stored))}, Urgency::kMetadata);
  });
}

}  // namespace varve
