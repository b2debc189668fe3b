#include "clients/etcd/etcd.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/runtime/scope.h"
#include "base/util/base64.h"
#include "base/util/error.h"
#include "clients/etcd/etcd_batches.h"
#include "clients/etcd/etcd_json.h"
#include "clients/etcd/etcd_watch.h"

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

std::vector<EtcdMember> members_of(const Json& reply) {
  std::vector<EtcdMember> members;
  for (const Json& member : items(reply, "members")) {
    members.push_back({number(member, "ID"), field_of(member, "peerURLs", std::vector<std::string>())});
  }
  return members;
}

}  // namespace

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
  Pages pages(prefix_ + prefix, std::bind_front(&Gateway::read, gateway_.get()));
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

Task<> Etcd::seal_old_values() {
  Pages pages(prefix_, std::bind_front(&Gateway::read, gateway_.get()));
  while (pages.has_more) {
    const Json::array_t pairs = co_await pages.next();
    co_await parallel_for(pairs.size(), kSealedAtOnce, [&](size_t index) -> Task<> {
      if (seal_of(pairs[index]) != SealState::kAbsent) co_return;
      const KvEntry old = entry_of(pairs[index], prefix_.size());
      if (old.value.empty() || !batches_->seals(old.key)) co_return;
      co_await commit({.expect = {{old.key, old.revision}}, .changes = {{old.key, old.value}}});
    });
  }
}

Task<bool> Etcd::has_forgotten(std::string key, Revision revision) {
  Json range{{"key", to_base64(prefix_ + key)}, {"keys_only", true}};
  const Json present = co_await gateway_->read(range);
  const Revision last = revision_of_key(present);
  if (last == revision) co_return false;
  if (revision_of(present) < revision || (last != Revision{} && last < revision)) co_return true;
  range["revision"] = revision.value;
  try {
    co_await with_timeout(kTimeForPage, "asking etcd",
                          gateway_->maintain(gateway_->member(), "kv/range", range));
  } catch (const Error& error) {
    if (std::string_view(error.what()).find("has been compacted") == std::string_view::npos) throw;
    co_return false;
  }
  co_return revision_of_key(co_await gateway_->read(range)) != revision;
}

Task<> Etcd::require_every_member() {
  const std::vector<size_t> members = gateway_->members();
  co_await parallel_for(members.size(), members.size(),
                        [&](size_t index) { return gateway_->probe_member(members[index]); });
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

void Etcd::use_certificate(std::string certificate, std::string key) {
  gateway_->http().use_certificate(std::move(certificate), std::move(key));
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
  const Revision newest = revision_of(co_await gateway_->read({{"key", to_base64(prefix_)}}));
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
