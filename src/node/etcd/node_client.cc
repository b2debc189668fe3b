#include "node/etcd/node_client.h"

#include <spdlog/spdlog.h>

#include "base/util/sealed.h"
#include "clients/net/protocol_version.h"
#include "node/etcd/member_list.h"
#include "node/etcd/seal_readers.h"
#include "protocol/protocol_key.h"

namespace varve {
namespace {

constexpr auto kMarkFile = "etcd.mark";
constexpr auto kWitnessedFile = "etcd.witnessed";
constexpr auto kMarksPrefix = "marks/";
constexpr SealedKind kMarkKind{"varve etcd mark", 1};
constexpr auto kWentBackKey = "etcd/went-back";
constexpr auto kWentBack =
    "etcd has forgotten changes that it had confirmed, so no node uses it: see Losing etcd in operate.md";

// A node whose disk is slow or hung must still be able to give its logs away.
constexpr Duration kLongestWaitForDisk = 100ms;

// By then the nodes have taken up their logs, and have rewritten the values that they would contend for.
constexpr Duration kSealOldValuesAfter = 10s;

Task<EtcdMark> load_mark(Disk& disk, std::string file) {
  try {
    if (const auto stored = co_await with_timeout(10s, "reading it", disk.load(file)))
      co_return decode<EtcdMark>(kMarkKind.open(*stored));
  } catch (const Error& error) {
    spdlog::warn("cannot use {}: {}", file, error.what());
  }
  co_return EtcdMark{};
}

// Only the first of a run of failures is logged.
Task<> save_mark(Disk& disk, std::string file, EtcdMark mark, bool& has_failed) {
  try {
    co_await disk.overwrite(file, kMarkKind.seal_in_pages(encode(mark)));
    has_failed = false;
  } catch (const Error& error) {
    if (!std::exchange(has_failed, true)) spdlog::warn("cannot write {}: {}", file, error.what());
  }
}

bool seems_forgotten(const EtcdMark& mark, const std::string& cluster_id, const std::vector<KvEntry>& marks) {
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

NodeEtcdClient::NodeEtcdClient(const EtcdOptions& options, Disk& disk, SeenOfEtcd seen)
    : Etcd(options), disk_(disk), configured_(options.endpoints), seen_(std::move(seen)) {
  std::vector<Address> known = configured_;  // Either may be the newer.
  known.insert(known.end(), seen_.endpoints.begin(), seen_.endpoints.end());
  use_endpoints(known);
  trust_only(seen_.cluster_id);
  tasks_.spawn(keep_mark());
  tasks_.spawn(keep_witnessed());
  tasks_.spawn(follow());
}

Task<std::optional<KvEntry>> NodeEtcdClient::get(std::string key) {
  co_await require_sound();
  co_return co_await Etcd::get(std::move(key));
}

Task<KvListing> NodeEtcdClient::list(std::string prefix) {
  co_await require_sound();
  co_return co_await Etcd::list(std::move(prefix));
}

Task<std::optional<Revision>> NodeEtcdClient::commit(KvTransaction transaction) {
  co_await require_sound();
  co_await seal_once_switched();
  const std::optional<Revision> revision = co_await Etcd::commit(std::move(transaction));
  const Instant deadline = noting_since_.value_or(now()) + kLongestWaitForDisk;
  mark_changed_.notify();
  while (revision && noted_ < *revision && now() < deadline)
    co_await mark_changed_.wait_for(deadline - now());
  co_return revision;
}

Task<std::vector<std::string>> NodeEtcdClient::silent_members() {
  if (verdict_ == Verdict::kWentBack) throw Error(ErrorCode::kFailed, "{}", kWentBack);
  co_return co_await Etcd::silent_members();
}

Task<> NodeEtcdClient::load_marks() {
  EtcdMark own;
  co_await parallel_for(2, 2, [&](size_t index) -> Task<> {
    EtcdMark loaded = co_await load_mark(disk_, index == 0 ? kMarkFile : kWitnessedFile);
    (index == 0 ? own : witnessed_) = std::move(loaded);
  });
  if (own.key.empty()) own.key = fmt::format("{}{:016x}", kMarksPrefix, runtime().random());
  mark() = own;
  noted_ = own.revision;
}

Task<> NodeEtcdClient::keep_mark() {
  co_await load_marks();
  for (bool has_failed = false;;) {
    mark_changed_.notify();
    while (noted_ == mark().revision) co_await mark_changed_.wait();
    const EtcdMark newest = mark();
    noting_since_ = now();
    co_await save_mark(disk_, kMarkFile, newest, has_failed);
    noting_since_.reset();
    noted_ = newest.revision;
  }
}

// A mark that only a damaged member has would later seem forgotten.
Task<> NodeEtcdClient::keep_witnessed() {
  for (bool has_failed = false;;) {
    co_await listed_.wait();
    const EtcdMark newest = newest_listed_;
    if (newest.key.empty()) continue;
    if (newest.cluster_id == witnessed_.cluster_id && newest.revision <= witnessed_.revision) continue;
    try {
      if (co_await ask_members(newest) != Standing::kThere || verdict_ != Verdict::kSound) continue;
    } catch (const Error&) {
      continue;
    }
    witnessed_ = newest;
    co_await save_mark(disk_, kWitnessedFile, newest, has_failed);
  }
}

Task<> NodeEtcdClient::judge() {
  while (mark().key.empty()) co_await mark_changed_.wait();
  const std::array known = {mark(), witnessed_};
  const std::vector<KvEntry> marks = (co_await Etcd::list(kMarksPrefix)).entries;
  const std::string id = cluster_id();
  if (id != mark().cluster_id) mark() = {mark().key, id};  // It was founded anew.
  bool lacks_one = false;
  for (const EtcdMark& each : known) {
    if (lacks_one || !seems_forgotten(each, id, marks)) continue;
    if (verdict_ == Verdict::kSound) verdict_ = Verdict::kNone;  // Until the members have answered.
    lacks_one = co_await ask_members(each) == Standing::kForgotten;
  }
  const bool went_back = lacks_one || (co_await Etcd::get(kWentBackKey)).has_value();
  if (went_back && verdict_ != Verdict::kWentBack) spdlog::error("{}", kWentBack);
  verdict_ = went_back ? Verdict::kWentBack : Verdict::kSound;
  if (lacks_one && !co_await Etcd::get(kWentBackKey)) co_await put_without_mark(kWentBackKey);
  newest_listed_ = {};
  for (const KvEntry& entry : marks) {
    if (entry.key != mark().key && entry.revision > newest_listed_.revision)
      newest_listed_ = {entry.key, id, entry.revision};
  }
  if (!went_back) listed_.notify();
}

Task<> NodeEtcdClient::require_sound() {
  if (verdict_ == Verdict::kNone) co_await judge();
  if (verdict_ == Verdict::kWentBack) throw Error(ErrorCode::kUnavailable, "{}", kWentBack);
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
    pause = 100ms;  // So that an etcd which returns is judged at once.
    try {
      co_await judge();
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
