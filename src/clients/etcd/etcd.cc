#include "clients/etcd/etcd.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/runtime/scope.h"
#include "base/util/base64.h"
#include "base/util/error.h"
#include "clients/etcd/etcd_batches.h"
#include "clients/etcd/etcd_json.h"

namespace varve {
namespace {

using namespace etcd_json;

// etcd limits a page only by its keys, and a read that takes long counts as a silent member. So pages begin
// small, and follow the size of the values.
constexpr size_t kFirstPageKeys = 8;
constexpr size_t kMostPageKeys = 500;
constexpr size_t kPageGrowth = 4;
constexpr size_t kPageBytes = 512 * kKiB;

// A watch's member is checked after each silence. etcd leaves out the notice of progress that follows a
// change, so a sound watch is silent for two or three of them.
constexpr Duration kSilence = Etcd::kWatchProgressEvery;
constexpr int kSilencesOfADeadWatch = 6;

// The first key after all those that start with `prefix`. To etcd, a zero byte means "no end".
std::string end_of(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

std::vector<EtcdMember> members_of(const Json& reply) {
  std::vector<EtcdMember> members;
  for (const Json& member : items(reply, "members")) {
    members.push_back({number(member, "ID"), field_of(member, "peerURLs", std::vector<std::string>())});
  }
  return members;
}

}  // namespace

// It starts one revision early. Debian 12's etcd lets a watch start at the revision of a compaction, and then
// leaves out a deletion made in it.
class Etcd::Watch : public KvWatch {
 public:
  Watch(Gateway& gateway, size_t prefix_size, const std::string& from, Revision after)
      : gateway_(gateway),
        prefix_size_(prefix_size),
        after_(after),
        stream_(gateway.open(member_, "watch",
                             {{"create_request",
                               {{"key", to_base64(from)},
                                {"range_end", to_base64(end_of(from))},
                                {"progress_notify", true},
                                {"start_revision", std::max<uint64_t>(after.value, 1)}}}})) {}

  Task<std::vector<KvChange>> next() override {
    std::vector<KvChange> changes;
    for (int silences = 0; changes.empty();) {
      if (const auto line = co_await stream_->read_line(kSilence)) {
        changes = changes_in(*line);
        silences = 0;
        continue;
      }
      // That its member answers on other connections says nothing of this one.
      if (++silences > kSilencesOfADeadWatch)
        throw Error(ErrorCode::kUnavailable, "a watch has gone silent, though its member of etcd answers");
      co_await gateway_.check_watched_member(member_);
    }
    co_return changes;
  }

 private:
  std::vector<KvChange> changes_in(const std::string& line) const {
    const Json message = Json::parse(line, nullptr, false);
    if (!message.contains("result"))
      throw Error(ErrorCode::kUnavailable, "etcd ended a watch: {:.200}", line);
    const Json& result = message["result"];
    if (flag(result, "canceled")) {
      throw Error(ErrorCode::kUnavailable, "etcd has compacted the changes after revision {}", after_);
    }
    if (flag(result, "created") && revision_of(result) < after_) {
      throw Error(ErrorCode::kUnavailable, "etcd has not reached revision {}", after_);
    }
    std::vector<KvChange> changes;
    for (const Json& event : items(result, "events")) {
      KvEntry entry = entry_of(part(event, "kv"), prefix_size_);
      if (entry.revision <= after_) continue;
      changes.push_back({std::move(entry.key), std::move(entry.value), entry.revision});
      if (text(event, "type") == "DELETE") changes.back().value.reset();
    }
    return changes;
  }

  Gateway& gateway_;
  size_t prefix_size_;
  Revision after_;
  size_t member_ = gateway_.member();
  std::unique_ptr<HttpStream> stream_;
};

Etcd::Etcd(EtcdOptions options)
    : gateway_(std::make_unique<Gateway>(options)),
      prefix_(std::move(options.prefix)),
      batches_(std::make_unique<Batches>(*gateway_, prefix_)) {}
Etcd::~Etcd() = default;

void Etcd::use_endpoints(const std::vector<Address>& endpoints) { gateway_->use_endpoints(endpoints); }
uint64_t Etcd::term() const {
  return gateway_->term().is_null() ? 0 : number({{"term", gateway_->term()}}, "term");
}

Task<std::optional<KvEntry>> Etcd::get(std::string key) { return batches_->get(std::move(key)); }

size_t Etcd::next_page_keys(size_t keys, size_t bytes) {
  return std::clamp<size_t>(kPageBytes * keys / (bytes + 1), 1, std::min(kPageGrowth * keys, kMostPageKeys));
}

Task<KvListing> Etcd::list(std::string prefix) {
  KvListing listing;
  Json request{{"key", to_base64(prefix_ + prefix)}, {"range_end", to_base64(end_of(prefix_ + prefix))}};
  for (size_t limit = kFirstPageKeys;;) {
    request["limit"] = limit;
    Json page;
    try {
      page = co_await gateway_->read("kv/range", request);
    } catch (const Error& error) {
      // Large values may have followed small ones.
      if (error.code() != ErrorCode::kUnavailable || limit <= kFirstPageKeys) throw;
      limit = kFirstPageKeys;
      continue;
    }
    if (listing.revision == Revision{}) listing.revision = revision_of(page);
    const auto pairs = items(page, "kvs");
    size_t size = 0;
    for (const Json& pair : pairs)
      size += listing.entries.emplace_back(entry_of(pair, prefix_.size())).value.size();
    if (!flag(page, "more")) co_return listing;
    if (pairs.empty()) throw Error(ErrorCode::kUnavailable, "etcd sent an empty page of an unfinished list");
    request["key"] = to_base64(prefix_ + listing.entries.back().key + '\0');
    request["revision"] = listing.revision.value;
    limit = next_page_keys(pairs.size(), size);
  }
}

Task<std::optional<Revision>> Etcd::commit(KvTransaction transaction) {
  return batches_->commit(std::move(transaction));
}

std::unique_ptr<KvWatch> Etcd::watch(std::string prefix, Revision after) {
  return std::make_unique<Watch>(*gateway_, prefix_.size(), prefix_ + prefix, after);
}

std::string Etcd::cluster_id() const { return gateway_->cluster_id(); }

void Etcd::trust_only(std::string cluster_id) { gateway_->trust_only(std::move(cluster_id)); }

Task<std::vector<std::string>> Etcd::silent_members() {
  const std::vector<size_t> members = gateway_->members();
  std::set<Address> silent;
  co_await parallel_for(members.size(), members.size(), [&](size_t index) -> Task<> {
    try {
      co_await gateway_->check_member(members[index]);
    } catch (const Error&) {
      silent.insert(gateway_->endpoint(members[index]));
    }
  });
  co_return std::vector(silent.begin(), silent.end());
}

Task<bool> Etcd::reclaim_space() {
  auto alarms = items(
      co_await gateway_->maintain(gateway_->member(), "maintenance/alarm", {{"action", "GET"}}), "alarms");
  std::erase_if(alarms, [](const Json& alarm) { return text(alarm, "alarm") != "NOSPACE"; });
  if (alarms.empty()) co_return false;
  // A step fails if it was done before, or for a member that is down. If it mattered, the alarm comes back.
  const auto attempt = [this](size_t member, std::string path, Json request) -> Task<> {
    try {
      co_await gateway_->maintain(member, path, request);
    } catch (const Error& error) {
      spdlog::info("{}: {}", path, error.what());
    }
  };
  const Revision newest = revision_of(co_await gateway_->read("kv/range", {{"key", to_base64(prefix_)}}));
  co_await attempt(gateway_->member(), "kv/compaction", {{"revision", newest.value}, {"physical", true}});
  for (const size_t member : gateway_->members())
    co_await attempt(member, "maintenance/defragment", Json::object());
  for (Json& alarm : alarms) {
    alarm["action"] = "DEACTIVATE";
    co_await gateway_->maintain(gateway_->member(), "maintenance/alarm", alarm);
  }
  co_return true;
}

Task<std::vector<EtcdMember>> Etcd::members() {
  co_await gateway_->choose_member();
  co_return members_of(co_await gateway_->write("cluster/member/list", Json::object()));
}

Task<> Etcd::remove_member(uint64_t id) {
  co_await gateway_->write("cluster/member/remove", {{"ID", std::to_string(id)}});
}

Task<std::vector<EtcdMember>> Etcd::add_member(std::string peer_url) {
  co_return members_of(
      co_await gateway_->write("cluster/member/add", {{"peerURLs", Json::array({peer_url})}}));
}

}  // namespace varve
