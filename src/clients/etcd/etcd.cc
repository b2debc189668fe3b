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
constexpr Duration kTimeForPage = 5s;
constexpr size_t kSealedAtOnce = 16;

// etcd leaves out the notice of progress that follows a change, so a sound watch has two or three silences in
// a row.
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
    for (int silences = 0;;) {
      if (const auto line = co_await stream_->read_line(kSilence)) {
        if (auto changes = changes_in(*line); !changes.empty()) co_return changes;
        silences = 0;
      } else if (++silences > kSilencesOfADeadWatch) {
        // That its member answers on other connections says nothing of this one.
        throw Error(ErrorCode::kUnavailable, "a watch has gone silent, though its member of etcd answers");
      }
      // A member that has lost its quorum goes on sending notices of progress.
      co_await gateway_.check_watched_member(member_);
    }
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

// The keys under a prefix, at one revision.
struct Etcd::Pages {
  using Read = std::function<Task<Json>(Json)>;

  Pages(const std::string& prefix, Read read_page)
      : request{{"key", to_base64(prefix)}, {"range_end", to_base64(end_of(prefix))}},
        read(std::move(read_page)) {}

  Task<Json::array_t> next() {
    Json page;
    while (page.is_null()) {
      request["limit"] = limit;
      if (revision != Revision{}) request["revision"] = revision.value;
      try {
        page = co_await read(request);
      } catch (const Error& error) {
        // Large values may have followed small ones.
        if (error.code() != ErrorCode::kUnavailable || limit <= kFirstPageKeys) throw;
        limit = kFirstPageKeys;
      }
    }
    if (revision == Revision{}) revision = revision_of(page);
    Json::array_t pairs = items(page, "kvs");
    has_more = flag(page, "more");
    if (!has_more) co_return pairs;
    if (pairs.empty()) throw Error(ErrorCode::kUnavailable, "etcd sent an empty page of an unfinished list");
    size_t size = 0;
    for (const Json& pair : pairs) size += text(pair, "value").size() / 4 * 3;
    request["key"] = to_base64(bytes(pairs.back(), "key") + '\0');
    limit = next_page_keys(pairs.size(), size);
    co_return pairs;
  }

  Json request;
  Read read;
  Revision revision;
  size_t limit = kFirstPageKeys;
  bool has_more = true;
};

Task<KvListing> Etcd::list(std::string prefix) {
  KvListing listing;
  Pages pages(prefix_ + prefix, std::bind_front(&Gateway::read, gateway_.get(), "kv/range"));
  while (pages.has_more) {
    for (const Json& pair : co_await pages.next()) listing.entries.push_back(entry_of(pair, prefix_.size()));
  }
  listing.revision = pages.revision;
  co_return listing;
}

Task<std::optional<uint64_t>> Etcd::digest(Address member, Revision revision) {
  Pages pages(prefix_, [this, index = gateway_->index_of(member)](Json request) {
    return with_timeout(kTimeForPage, "reading a member", gateway_->maintain(index, "kv/range", request));
  });
  pages.revision = revision;
  uint64_t sum = 0;
  while (pages.has_more) {
    for (const Json& pair : co_await pages.next()) {
      if (seal_of(pair) == SealState::kBroken) co_return std::nullopt;
      for (const char* field : {"key", "mod_revision", "value"})
        sum = checksum(as_view(text(pair, field)), sum);
    }
  }
  co_return sum;
}

void Etcd::seal_values_but(std::set<std::string> keys) { batches_->seal_values_but(std::move(keys)); }

// Damage can make a value seem to have no seal, and sealing it would spread that to the sound members.
Task<> Etcd::seal_old_values() {
  bool has_left_some = false;
  Pages pages(prefix_, std::bind_front(&Gateway::read, gateway_.get(), "kv/range"));
  while (pages.has_more) {
    const Json::array_t pairs = co_await pages.next();
    co_await parallel_for(pairs.size(), kSealedAtOnce, [&](size_t index) -> Task<> {
      if (seal_of(pairs[index]) != SealState::kAbsent) co_return;
      const KvEntry old = entry_of(pairs[index], prefix_.size());
      if (old.value.empty() || !batches_->seals(old.key)) co_return;
      const auto is_alike = [&](const Json& pair) { return pair == pairs[index]; };
      if ((co_await gateway_->poll(prefix_ + old.key, is_alike)).agreed == true) {
        co_await commit({.expect = {{old.key, old.revision}}, .changes = {{old.key, old.value}}});
      } else {
        has_left_some = true;
      }
    });
  }
  if (has_left_some) throw Error(ErrorCode::kUnavailable, "etcd's members did not agree on some values");
}

Task<Etcd::Standing> Etcd::ask_members(EtcdMark mark) {
  const auto has_it = [&](const Json& pair) {
    return bytes(pair, "key") == prefix_ + mark.key && number(pair, "mod_revision") >= mark.revision.value;
  };
  const Gateway::Votes votes = co_await gateway_->poll(prefix_ + mark.key, has_it);
  if (votes.agreed) co_return *votes.agreed ? Standing::kThere : Standing::kForgotten;
  if (votes.right > 0) co_return Standing::kDisputed;
  throw Error(ErrorCode::kUnavailable, "a member of etcd lacks a change, and no other has answered");
}

EtcdMark& Etcd::mark() { return batches_->mark(); }

Task<> Etcd::put_without_mark(std::string key) {
  co_await gateway_->write("kv/put", {{"key", to_base64(prefix_ + key)}});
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
