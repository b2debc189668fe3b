#include "node/access/audit_log.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/util/sealed.h"
#include "clients/etcd/table.h"
#include "clients/net/role.h"

namespace varve {
namespace {

constexpr auto kPrefix = "audit/";
constexpr auto kPendingFile = "audit.pending";
constexpr SealedKind kPending{"varve audit", 1};
constexpr size_t kMostEntries = 20'000;
constexpr size_t kLongestDetail = 500;
constexpr size_t kMostParts = 200;  // Of a longer one.
constexpr size_t kTrimEvery = 100;
constexpr size_t kMostInACommit = 100;
constexpr Duration kWaitForEtcd = 300ms;
constexpr Duration kWaitForDisk = 1s;

std::string key_for(const AuditEntry& entry) {
  return fmt::format("{}{:020}-{:016x}", kPrefix, entry.time.time_since_epoch().count(), runtime().random());
}

// The keys beyond the limit. Whoever has the most entries loses their oldest, so nobody pushes out another's.
std::vector<std::string> find_surplus(const std::map<std::string, AuditEntry>& entries) {
  if (entries.size() <= kMostEntries) return {};
  std::map<std::pair<std::string_view, Role>, size_t> counts;
  std::vector<std::pair<size_t, std::string_view>> ranked;
  for (const auto& [key, entry] : entries | std::views::reverse)
    ranked.emplace_back(counts[{entry.who.name, entry.who.role}]++, key);
  std::ranges::stable_sort(ranked, {}, &decltype(ranked)::value_type::first);
  std::vector<std::string> surplus;
  for (const auto& [rank, key] : ranked | std::views::drop(kMostEntries)) surplus.emplace_back(key);
  return surplus;
}

}  // namespace

Task<> record_in_etcd(Kv& kv, Identity who, std::string action, std::string detail) {
  const AuditEntry entry{runtime().wall_time(), std::move(who), "", std::move(action), std::move(detail)};
  co_await kv.commit({.changes = {{key_for(entry), encode(entry)}}});
}

AuditLog::AuditLog(NodeName self, Kv& kv, Disk& disk, RpcServer& server,
                   std::function<Timestamp()> cluster_time)
    : self_(std::move(self)), kv_(kv), disk_(disk), cluster_time_(std::move(cluster_time)) {
  server.handle<ReadAuditRequest>({Role::kAdmin, Role::kNode},
                                  [this](auto, auto request) { return read(request.newest); });
  server.handle<RecordAuditRequest>(
      {Role::kNode, Role::kAdmin}, [this](Identity caller, RecordAuditRequest request) -> Task<Done> {
        co_await record(caller.role == Role::kNode ? request.who : caller, request.action, request.detail);
        co_return Done{};
      });
  tasks_.spawn(repeat("storing the audit log", 1s, [this] { return store_pending(); }));
  tasks_.spawn(repeat("keeping the audit log", 10s, [this] { return keep_pending(); }));
}

std::string AuditLog::add(Identity who, std::string action, std::string detail) {
  // Some of it is the caller's own text, and will be shown on terminals.
  detail.resize(std::min(detail.size(), kLongestDetail));
  for (char& letter : detail) {
    if (letter < ' ' || letter > '~') letter = '?';
  }
  spdlog::info("audit: {} ({}): {} {}", who.name, role_name(who.role), action, detail);
  const AuditEntry entry{cluster_time_(), std::move(who), self_, std::move(action), std::move(detail)};
  const std::string key = key_for(entry);
  pending_[key] = entry;
  return key;
}

Task<> AuditLog::record(Identity who, std::string action, std::string detail) {
  // A restore of many groups takes several entries.
  for (size_t part = 1; detail.size() > kLongestDetail && part < kMostParts; ++part) {
    const size_t space = detail.rfind(' ', kLongestDetail);
    if (space == std::string::npos) break;
    add(who, action, detail.substr(0, space));
    detail.erase(0, space + 1);
  }
  const std::string key = add(std::move(who), std::move(action), std::move(detail));
  for (const std::string& surplus : find_surplus(pending_)) pending_.erase(surplus);
  changed_.notify();
  for (const Instant deadline = now() + kWaitForEtcd; pending_.contains(key) && now() < deadline;)
    co_await changed_.wait_for(deadline - now());
  if (!pending_.contains(key)) co_return;
  const uint64_t save = ++saves_wanted_;
  changed_.notify();
  for (const Instant deadline = now() + kWaitForDisk;
       saves_made_ < save && pending_.contains(key) && now() < deadline;)
    co_await changed_.wait_for(deadline - now());
}

Task<> AuditLog::store_pending() {
  while (true) {
    while (pending_.empty()) co_await changed_.wait();
    KvTransaction oldest;
    for (const auto& [key, entry] : pending_ | std::views::take(kMostInACommit))
      oldest.changes.push_back({key, encode(entry)});
    co_await kv_.commit(oldest);
    for (const KvChange& stored : oldest.changes) pending_.erase(stored.key);
    changed_.notify();
    if (runtime().random() % kTrimEvery < oldest.changes.size()) co_await trim();
  }
}

Task<> AuditLog::keep_pending() {
  if (!is_loaded_) co_await load_pending();
  while (true) {
    while (saves_made_ == saves_wanted_ && !(disk_has_entries_ && pending_.empty())) co_await changed_.wait();
    const uint64_t save = saves_wanted_;
    const bool has_entries = !pending_.empty();
    co_await disk_.save(kPendingFile, kPending.seal(encode(pending_)));
    saves_made_ = save;
    disk_has_entries_ = has_entries;
    changed_.notify();
  }
}

Task<> AuditLog::load_pending() {
  const std::optional<Bytes> stored = co_await disk_.load(kPendingFile);
  is_loaded_ = true;  // Nothing would mend a damaged file.
  if (stored) pending_.merge(decode<decltype(pending_)>(kPending.open(*stored)));
  changed_.notify();
}

Task<> AuditLog::trim() {
  const KvListing listing = co_await kv_.list(kPrefix);
  if (listing.entries.size() <= kMostEntries) co_return;
  std::map<std::string, AuditEntry> entries;
  for (const KvEntry& entry : listing.entries) entries[entry.key] = peek<AuditEntry>(entry.value);
  const std::vector<std::string> surplus = find_surplus(entries);
  for (size_t next = 0; next < surplus.size();) {
    KvTransaction oldest;
    while (oldest.changes.size() < kMostInACommit && next < surplus.size())
      oldest.changes.push_back({surplus[next++]});
    co_await kv_.commit(oldest);
  }
}

Task<std::vector<AuditEntry>> AuditLog::read(uint32_t newest) {
  std::vector<AuditEntry> entries = co_await load_all<AuditEntry>(kv_, kPrefix);
  if (newest != 0 && newest < entries.size()) entries.erase(entries.begin(), entries.end() - newest);
  co_return entries;
}

}  // namespace varve
