#include "node/etcd/node_client.h"

#include <spdlog/spdlog.h>

#include "clients/net/protocol_version.h"
#include "node/etcd/member_list.h"
#include "node/etcd/seal_readers.h"
#include "node/log/placement.h"
#include "protocol/protocol_key.h"

namespace varve {
namespace {

constexpr auto kWentBackKey = "etcd/went-back";
constexpr auto kWentBack =
    "etcd has forgotten changes that it had confirmed, so no node uses it: see Losing etcd in operate.md";

// etcd starts on an operator's word only after 5 s without a quorum: see start_rule.cc.
constexpr Duration kVerdictLasts = 4s;
constexpr Duration kWaitForVerdict = 4s;

// By then the nodes have taken up their logs, and have rewritten the values that they would contend for.
constexpr Duration kSealOldValuesAfter = 10s;

bool is_forgotten(const EtcdMark& mark, const std::string& cluster_id, const std::vector<KvEntry>& marks) {
  const auto found = std::ranges::find(marks, mark.key, &KvEntry::key);
  return mark.cluster_id == cluster_id &&
         (found != marks.end() ? found->revision : Revision{}) < mark.revision;
}

}  // namespace

Task<SeenOfEtcd> load_seen_of_etcd(Disk& disk) {
  try {
    if (const auto stored = co_await disk.load(SeenOfEtcd::kFile)) co_return decode<SeenOfEtcd>(*stored);
  } catch (const Error& error) {
    spdlog::warn("cannot read who etcd's members were: {}", error.what());
  }
  co_return SeenOfEtcd{};
}

class NodeEtcdClient::NotingWatch : public KvWatch {
 public:
  NotingWatch(NodeEtcdClient& client, std::unique_ptr<KvWatch> watch)
      : client_(client), watch_(std::move(watch)) {}

  Task<std::vector<KvChange>> next() override {
    if (unread_.empty()) unread_ = co_await watch_->next();
    const auto put = std::find_if(unread_.rbegin(), unread_.rend(),
                                  [](const KvChange& change) { return change.value.has_value(); });
    if (put != unread_.rend()) co_await client_.note_read({put->key, cluster_id_, put->revision});
    co_return std::exchange(unread_, {});
  }

 private:
  NodeEtcdClient& client_;
  std::string cluster_id_ = client_.cluster_id();
  std::unique_ptr<KvWatch> watch_;
  std::vector<KvChange> unread_;  // They outlast a call that is cancelled.
};

NodeEtcdClient::NodeEtcdClient(const EtcdOptions& options, Disk& disk, Bucket bucket, SeenOfEtcd seen)
    : Etcd(options),
      disk_(disk),
      configured_(options.endpoints),
      seen_(std::move(seen)),
      stored_(bucket, *this) {
  std::vector<Address> known = configured_;  // Either may be the newer.
  known.insert(known.end(), seen_.endpoints.begin(), seen_.endpoints.end());
  use_endpoints(known);
  trust_only(seen_.cluster_id);
  tasks_.spawn(keep_judging());
  tasks_.spawn(follow());
}

Task<std::optional<KvEntry>> NodeEtcdClient::get(std::string key) {
  co_await require_sound();
  std::optional<KvEntry> entry = co_await Etcd::get(std::move(key));
  if (entry) co_await note_read({entry->key, cluster_id(), entry->revision});
  co_return entry;
}

Task<KvListing> NodeEtcdClient::list(std::string prefix) {
  co_await require_sound();
  KvListing listing = co_await Etcd::list(std::move(prefix));
  const auto newest = std::ranges::max_element(listing.entries, {}, &KvEntry::revision);
  if (newest != listing.entries.end()) co_await note_read({newest->key, cluster_id(), newest->revision});
  co_return listing;
}

Task<std::optional<Revision>> NodeEtcdClient::commit(KvTransaction transaction) {
  co_await require_sound();
  co_await seal_once_switched();
  // Notes of logs change five times a second, and decide nothing unless the journals have gone back too.
  const bool matters = std::ranges::any_of(
      transaction.changes, [](const KvChange& change) { return !change.key.starts_with(notes_key("")); });
  const std::optional<Revision> revision = co_await Etcd::commit(std::move(transaction));
  own_.raise(mark());
  if (revision && matters) stored_.keep(mark());
  if (revision) co_await own_.wait_until_it_covers({mark().key, mark().cluster_id, *revision});
  co_return revision;
}

std::unique_ptr<KvWatch> NodeEtcdClient::watch(std::string prefix, Revision after) {
  return std::make_unique<NotingWatch>(*this, Etcd::watch(std::move(prefix), after));
}

Task<std::vector<std::string>> NodeEtcdClient::silent_members() {
  if (has_gone_back_) throw Error(ErrorCode::kFailed, "{}", kWentBack);
  co_return co_await Etcd::silent_members();
}

Task<> NodeEtcdClient::load_marks() {
  const std::array files = {&own_, &witnessed_, &read_};
  co_await parallel_for(files.size(), files.size(), [&](size_t index) { return files.at(index)->load(); });
  mark() = own_.value();
  if (mark().key.empty()) mark().key = fmt::format("{}{:016x}", kMarksPrefix, runtime().random());
}

Task<> NodeEtcdClient::note_read(EtcdMark row) {
  if (own_.covers(row) || witnessed_.covers(row)) co_return;
  read_.raise(row);
  co_await read_.wait_until_it_covers(std::move(row));
}

Task<bool> NodeEtcdClient::lacks_a_change() {
  std::vector<EtcdMark> known = stored_.listed();
  known.insert(known.end(), {mark(), witnessed_.value()});
  const EtcdMark row = read_.value();
  const std::vector<KvEntry> marks = (co_await Etcd::list(std::string(kMarksPrefix))).entries;
  const std::string id = cluster_id();
  if (id != mark().cluster_id) mark() = {mark().key, id};  // It was founded anew.
  if (std::ranges::any_of(known, [&](const EtcdMark& each) { return is_forgotten(each, id, marks); }))
    co_return true;
  const auto covers_row = [&](const EtcdMark& each) {
    return each.cluster_id == id && each.revision >= row.revision;
  };
  if (row.cluster_id == id && std::ranges::none_of(known, covers_row) &&
      co_await has_forgotten(row.key, row.revision))
    co_return id == cluster_id();
  for (const KvEntry& entry : marks) {
    if (entry.key != mark().key) witnessed_.raise({entry.key, id, entry.revision});
  }
  co_return false;
}

Task<> NodeEtcdClient::judge() {
  if (!has_gone_back_ && now() >= sound_until_) {
    stored_.set_doubt(true);
    co_await Etcd::get(kWentBackKey);  // Only once etcd answers is it known which listings are late enough.
    co_await stored_.wait_for_listing(now() - kVerdictLasts);
  }
  const bool lacks_one = co_await lacks_a_change();
  if (lacks_one && !std::exchange(has_gone_back_, true)) spdlog::error("{}", kWentBack);
  const bool was_told = (co_await Etcd::get(kWentBackKey)).has_value();
  if (was_told && !has_gone_back_) spdlog::error("{}", kWentBack);
  has_gone_back_ = lacks_one || was_told;
  if (lacks_one && !was_told) co_await put_without_mark(kWentBackKey);
  sound_until_ = now() + kVerdictLasts;
  stored_.set_doubt(false);
}

Task<> NodeEtcdClient::keep_judging() {
  co_await load_marks();
  judged_.notify();
  for (bool is_first = true;;) {
    const Instant began = now();
    try {
      co_await judge();
      failure_.reset();
      if (std::exchange(is_first, false) && mark().revision != Revision{}) stored_.keep(mark());
    } catch (const Error& error) {
      failure_.emplace(began, error);
    }
    judged_.notify();
    // So that an etcd which returns is judged at once.
    co_await sleep_for(failure_ ? 100ms : 1s);
  }
}

Task<> NodeEtcdClient::require_sound() {
  while (mark().key.empty()) co_await judged_.wait();
  for (const Instant began = now(); !has_gone_back_ && now() >= sound_until_;) {
    const Duration left = began + kWaitForVerdict - now();
    if (failure_ && (failure_->first >= began || left <= 0s)) throw Error(failure_->second);
    if (left <= 0s) throw Error(ErrorCode::kUnavailable, "etcd does not answer in time");
    co_await judged_.wait_for(left);
  }
  if (has_gone_back_) throw Error(ErrorCode::kUnavailable, "{}", kWentBack);
}

// Before the switch the old release reads what is written, and the upgrade may yet be cancelled.
Task<> NodeEtcdClient::seal_once_switched() {
  if (is_sealing_) co_return;
  const auto protocol = co_await load<uint8_t>(*this, std::string(kProtocolKey));
  if (protocol.value != kProtocolVersion) co_return;
  seal_values_but(keys_without_seals(co_await do_all_members_read_seals(*this, configured_)));
  is_sealing_ = true;
  tasks_.spawn(seal_what_is_left());
}

Task<> NodeEtcdClient::seal_what_is_left() {
  for (bool has_sealed_most = false;;) {
    co_await sleep_for(kSealOldValuesAfter);
    try {
      if (co_await do_all_members_read_seals(*this, configured_)) {
        seal_values_but(keys_without_seals(true));
        co_return co_await seal_old_values();
      }
      if (!has_sealed_most) co_await seal_old_values();
      has_sealed_most = true;
    } catch (const Error& error) {
      spdlog::debug("sealing old values: {}", error.what());
    }
  }
}

Task<> NodeEtcdClient::follow() {
  for (Duration pause{};; co_await sleep_for(pause)) {
    SeenOfEtcd found;
    pause = 100ms;
    try {
      co_await require_sound();
      pause = 1s;
      co_await seal_once_switched();
      const auto list = co_await load<MemberList>(*this, MemberList::kKey);
      if (list.exists()) found = {.endpoints = list.value.endpoints(), .cluster_id = cluster_id()};
    } catch (const Error&) {
      continue;
    }
    use_endpoints(found.endpoints.empty() ? configured_ : found.endpoints);
    trust_only(found.cluster_id);
    if (found != seen_) co_await save(std::move(found));
  }
}

Task<> NodeEtcdClient::save(SeenOfEtcd found) {
  try {
    co_await disk_.save(SeenOfEtcd::kFile, encode(found));
    seen_ = std::move(found);
    has_complained_ = false;
  } catch (const Error& error) {
    if (!std::exchange(has_complained_, true))
      spdlog::warn("cannot note who etcd's members are: {}", error.what());
  }
}

}  // namespace varve
