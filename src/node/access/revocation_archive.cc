#include "node/access/revocation_archive.h"

#include <ranges>

#include "node/access/credential_list.h"

namespace varve {
namespace {

// So long may an emptied bucket be without the list.
constexpr Duration kLookEvery = 1min;

// The node that revokes writes at once. The others leave it that long, so that they seldom write too.
constexpr Duration kLongestDeference = 10s;

constexpr const char* kWereReadKey = "revocations-read";
constexpr const char* kDoubtKey = "revocations-doubt";

Task<> give_one(Kv& kv, Credential credential) {
  for (const std::string key = credential_key(credential.id);;) {
    const auto listed = co_await load<Credential>(kv, key);
    Credentials merged;
    if (listed.exists()) merged[credential.id] = listed.value;
    merge(merged, credential);
    if (co_await replace(kv, key, listed.revision, merged.at(credential.id))) co_return;
  }
}

}  // namespace

std::vector<Credential> of_revoked_names(std::vector<Credential> all) {
  std::set<std::string> names;
  for (const Credential& each : all) {
    if (each.revoked) names.insert(each.holder.name);
  }
  std::erase_if(all, [&](const Credential& each) { return !names.contains(each.holder.name); });
  return all;
}

std::vector<Credential> worth_keeping(const Credentials& all) {
  std::vector<Credential> lasting;
  for (const auto& [id, each] : all) {
    if (each.kind != CredentialKind::kToken && each.kind != CredentialKind::kInvitation)
      lasting.push_back(each);
  }
  return of_revoked_names(std::move(lasting));
}

Task<Credentials> give_to_etcd(Kv& kv, Credentials kept) {
  Credentials listed;
  for (Credential& each : co_await load_all<Credential>(kv, credential_key(""))) listed[each.id] = each;
  for (const auto& [id, credential] : kept) {
    if (merge(listed, credential)) co_await give_one(kv, credential);
  }
  co_return listed;
}

Task<std::string> load_doubt_of_revocations(Kv& kv) {
  co_return (co_await load<std::string>(kv, kDoubtKey)).value;
}

RevocationArchive::RevocationArchive(Kv& kv, Mirror<Credential>& known, Bucket bucket, std::string authority,
                                     std::function<Task<bool>()> has_adopted)
    : kv_(kv), known_(known), lists_(bucket, std::move(authority)), has_adopted_(std::move(has_adopted)) {
  tasks_.spawn(repeat("keeping the revocations in the bucket", 1s, [this] { return keep_exchanging(); }));
}

Task<> RevocationArchive::keep_exchanging() {
  co_await exchange();
  if (!is_settled_) co_return;
  const auto is_revoked = [](const auto& entry) { return entry.second.revoked; };
  do {
    co_await known_.changed().wait_for(kLookEvery);
  } while (lists_.has_listed() && lists_.all().empty() && !lists_.has_unreadable() &&
           std::ranges::none_of(known_.all(), is_revoked));
  co_await sleep_for(Duration(runtime().random() % kLongestDeference.count()));
}

Task<> RevocationArchive::exchange() {
  const auto turn = co_await turn_.acquire();
  co_await lists_.read_newest();
  Credentials wanted = lists_.all();
  const Credentials listed = co_await give_to_etcd(kv_, wanted);
  co_await settle(lists_.doubt());
  was_read_.set();

  bool has_news = false;
  for (const Credential& each : worth_keeping(listed)) has_news = merge(wanted, each) || has_news;
  if (has_news || (!wanted.empty() && lists_.newest_needs_mending()))
    co_await lists_.append(wanted, is_settled_);
}

Task<> RevocationArchive::settle(std::string doubt) {
  if (!is_settled_) is_settled_ = (co_await kv_.get(kWereReadKey)).has_value();
  if (!is_settled_ && doubt.empty()) {
    co_await kv_.commit({.changes = {{kWereReadKey, encode(true)}, {kDoubtKey, std::nullopt}}});
    is_settled_ = true;
  }
  may_lack_some_ = !is_settled_ && has_adopted_ && co_await has_adopted_();
  if (!may_lack_some_) co_return;
  if (co_await load_doubt_of_revocations(kv_) != doubt)
    co_await kv_.commit({.expect = {{kWereReadKey, Revision{}}}, .changes = {{kDoubtKey, encode(doubt)}}});
}

Task<Credentials> RevocationArchive::read_all() {
  const auto turn = co_await turn_.acquire();
  co_await lists_.read_newest();
  co_return lists_.all();
}

}  // namespace varve
