#include "collect/collection.h"

#include "base/offload.h"
#include "base/units.h"
#include "collect/damage.h"
#include "collect/hold.h"
#include "collect/hollow.h"
#include "collect/hollower.h"
#include "collect/mark.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 8;
constexpr Duration kThinPatience = 2min;
constexpr Duration kLeaderPatience = 5s;
constexpr uint64_t kMaxOpenedBytes = 32 * kGiB;

// Marking reads only part of a timeline. One mark in this many reads all of it, to find damage.
constexpr uint64_t kMarksForOneScrub = 24;

// Packs that are condemned but still stored, and that the listing does not show yet.
constexpr std::string_view kUnlistedKey = "collection/unlisted";
constexpr size_t kMaxUnlisted = 2000;

constexpr size_t kMaxLosses = 1000;

}  // namespace

Collection::Collection(const Collector::Parts& parts, ClusterClient& cluster, Settings settings,
                       std::string& doing)
    : parts_(parts),
      cluster_(cluster),
      settings_(settings),
      doing_(doing),
      condemned_(parts.kv),
      frames_(parts.bucket, parts.options.read_memory, Urgency::kData),
      needed_(parts.options.mark_memory, seed_) {}

Task<CollectReport> Collection::run() {
  Kv& kv = parts_.kv;
  doing_ = "applying retention";
  const uint32_t era = co_await confirm_ownership(kv, parts_.bucket);
  report_.deleted_groups = co_await bury_deleted_groups(kv, parts_.bucket, era, settings_.dry_run);
  const std::map<GroupId, Timeline> thinned = co_await thin();

  doing_ = "marking";
  co_await ask_open_objects();
  co_await condemned_.refresh();
  const ObjectSet condemned_before = condemned_.objects();
  Roots roots = co_await load_roots(kv);
  report_.pins = roots.pinned.size();
  if (settings_.dry_run) {
    for (Catalogue& catalogue : roots.catalogues) {
      if (thinned.contains(catalogue.group.id)) catalogue.timeline = thinned.at(catalogue.group.id);
      if (std::ranges::count(report_.deleted_groups, catalogue.group.name) > 0) catalogue.timeline = {};
    }
  }
  co_await mark(roots);

  doing_ = "looking for garbage";
  Stocktake stock(parts_.bucket);
  co_await stock.list(needed_);
  co_await ask_open_objects();  // A node may have started since.
  const ObjectSet held = co_await hold(stock);
  const uint64_t lost = lost_.size();
  ObjectSet doomed = stock.unneeded(needed_, open_);
  doomed -= held;
  Hollower hollower(parts_, live_nodes_, settings_.saved_up, report_);
  if (settings_.looks_inside_packs) co_await hollower.choose(frames_, needed_, open_, held);
  ObjectSet swept_before = condemned_before;
  for (const PackId pack : (co_await load<std::vector<PackId>>(kv, std::string(kUnlistedKey))).value)
    swept_before.remove(pack);
  std::vector<StoredObject> garbage = co_await stock.find(doomed, swept_before);

  if (!settings_.dry_run) {
    doing_ = "condemning";
    ObjectSet condemning = doomed;
    condemning += hollower.chosen();
    co_await condemned_.add(std::move(condemning));
    if (!garbage.empty() || !stock.superseded_versions().empty() || hollower.chosen().size() > 0) {
      // From here on no commit can begin to need any of those. Some may have begun since the first mark.
      roots = co_await load_roots(kv);
      co_await mark(roots);
      if (lost_.size() > lost)
        throw Error(ErrorCode::kDamaged, "nothing was collected, as an object was lost meanwhile: try again");
      std::erase_if(garbage, [&](const StoredObject& object) { return needed_.contains(object.id); });
      co_await hollower.prepare(doomed);
      co_await secure_roots(kv, parts_.bucket, roots);
      doing_ = "sweeping";
      std::vector<std::string> keys = stock.superseded_versions();
      std::vector<std::string> notes;
      for (const StoredObject& object : garbage) {
        keys.push_back(object.key());
        if (object.is_pack && condemned_before.contains(object.id))
          notes.push_back(hollow_note_key(object.id));
      }
      keys.insert(keys.end(), notes.begin(), notes.end());
      if (!keys.empty()) co_await parts_.bucket.store.remove(std::move(keys));
      doing_ = "hollowing half-dead packs";
      co_await hollower.hollow(needed_);
    } else {
      co_await secure_roots(kv, parts_.bucket, roots);  // It mends what the store has lost of them.
    }
    co_await note_unlisted(stock);
    co_await prune_catalogues(kv, parts_.bucket, roots);
    for (const auto& [pack, damage] : co_await load_damage(kv)) {
      if (!needed_.contains(pack)) co_await clear_damage(kv, pack);
    }
  } else {
    hollower.report_estimates();
  }
  report_.stored_bytes = stock.stored_bytes();
  report_.live_objects = needed_.packs().size() + needed_.objects().size();
  report_.deleted_objects = garbage.size();
  for (const StoredObject& object : garbage) report_.deleted_bytes += object.size;
  co_return report_;
}

Task<ObjectSet> Collection::hold(const Stocktake& stock) {
  ObjectSet drawn = stock.listed();
  drawn += needed_.packs();
  drawn += needed_.objects();
  for (const OpenObjects& node : open_) drawn.add_before(node.first);
  Held held = co_await renew_hold(parts_.kv, lost_, std::move(drawn), settings_.dry_run);
  if (held.left > 0s) {
    report_.problems.push_back(fmt::format(
        "all that is older than {} is kept until that is put back or no point needs it, for {} at most",
        format_count(lost_.size(), "lost object"), format_rough_duration(held.left)));
  }
  co_return std::move(held.objects);
}

ObjectSet Collection::needed_packs() const {
  ObjectSet packs = needed_.packs();
  packs -= unreadable_;
  return packs;
}

Task<> Collection::note_unlisted(const Stocktake& stock) {
  ObjectSet packs = needed_packs();
  packs -= stock.listed();
  std::vector<PackId> unlisted;
  for (const uint64_t writer : packs.writers()) {
    for (const PackId pack : packs.of_writer(writer)) {
      if (condemned_.objects().contains(pack) && unlisted.size() < kMaxUnlisted) unlisted.push_back(pack);
    }
  }
  co_await parts_.kv.commit({.changes = {{std::string(kUnlistedKey), encode(unlisted)}}});
}

Task<> Collection::ask_open_objects() {
  std::vector<Address> nodes;
  for (const auto& [name, node] : parts_.directory.nodes().all()) nodes.push_back(node.address);
  live_nodes_.clear();
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    try {
      OpenObjects open = co_await parts_.rpc.call(nodes[index], OpenObjectsRequest{}, 2s);
      open_.push_back(std::move(open));
      live_nodes_.push_back(nodes[index]);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): what it has open counts as orphans, safely.
    }
  });
}

// A group that cannot be thinned now only keeps more than it must.
Task<std::map<GroupId, Timeline>> Collection::thin() {
  const auto groups = co_await load_all<GroupInfo>(parts_.kv, group_key(""));
  std::map<GroupId, Timeline> thinned;
  co_await parallel_for(groups.size(), 4 * kGroupsAtOnce, [&](size_t index) -> Task<> {
    const GroupInfo& group = groups[index];
    try {
      co_await cluster_.locate(group.name, kLeaderPatience);
      const auto reply =
          co_await cluster_.call_leader(group.name, ThinRequest{.dry_run = settings_.dry_run}, kThinPatience);
      if (reply.timeline) thinned[group.id] = *reply.timeline;
      if (!reply.trouble.empty()) throw Error(ErrorCode::kFailed, "{}", reply.trouble);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kNotFound)
        report_.problems.push_back(
            fmt::format("retention was not applied to {}: {}", group.name, error.what()));
    }
  });
  co_return thinned;
}

template <class Request>
Task<Marked> Collection::ask_node(size_t turn, Request request, std::function<Task<Marked>(Request)> here) {
  if (!live_nodes_.empty()) {
    const Address node = live_nodes_[turn % live_nodes_.size()];
    const auto watch = [&]() -> Task<Marked> {
      co_await cluster_.watch_alive(node);
      co_return Marked{};
    };
    try {
      co_return co_await race(parts_.rpc.call(node, request, 24h, Lane::kBulk), watch());
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable) throw;
    }
  }
  co_return co_await here(std::move(request));
}

Task<> Collection::mark(const Roots& roots) {
  std::vector<std::pair<std::string, MarkRequest>> requests;
  const auto want = [&](const GroupInfo& group, const Timeline& timeline, Position after) {
    const bool is_new = marked_.emplace(encode(timeline).text()).second;
    const bool reads_all = after == Position{} && runtime().random() % kMarksForOneScrub == 0;
    if (is_new) requests.emplace_back(group.name, MarkRequest{timeline, after, seed_, reads_all});
  };
  // Each commit since the last mark was derived from the catalogue that it saw. A pin may be older.
  for (const Catalogue& catalogue : roots.catalogues) {
    want(catalogue.group, catalogue.timeline,
         std::exchange(marked_until_[catalogue.group.id], catalogue.timeline.end.position));
  }
  for (const auto& [group, timeline] : roots.pinned) want(group, timeline, {});

  const auto damaged = co_await load_damage(parts_.kv);
  std::map<PackId, Damage> lost;
  Marks named = needed_.fresh();
  Semaphore adding{1};
  const size_t most = std::max(kGroupsAtOnce, live_nodes_.size()) * kCostOfLongMark;
  Semaphore room{most};
  co_await parallel_for(requests.size(), most, [&](size_t index) -> Task<> {
    const auto turn = co_await room.acquire(cost_of_marking(requests[index].second.timeline));
    Marked marked;
    try {
      marked = co_await ask_node<MarkRequest>(index, requests[index].second,
                                              std::bind_front(answer_mark, parts_.bucket));
      for (const auto& [object, what] : marked.lost) lost.emplace(object, Damage{timeline_key(object), what});
    } catch (const Error& error) {
      throw Error(error.code(), "nothing was collected, as the history of {} cannot be read: {}",
                  requests[index].first, error.what());
    }
    const auto alone = co_await adding.acquire();
    co_await offload(Pool::kCompute, [&] { named.add(marked.marks); });
  });

  // A lost pack should hold other packs only while some needed byte really copies from it.
  const auto wants_exact = [&](PackId base) -> Task<bool> {
    if (damaged.contains(base)) co_return true;
    co_return co_await is_sparse(base, named);
  };
  const auto ask = [&](TraceRequest request, size_t helper) {
    return ask_node<TraceRequest>(helper, std::move(request),
                                  std::bind_front(answer_trace, parts_.bucket, parts_.options.read_memory));
  };
  const TraceOptions options{wants_exact, settings_.looks_inside_packs ? kMaxOpenedBytes : 0, ask,
                             std::max<size_t>(live_nodes_.size(), 1), parts_.options.packs_in_share};
  const Trace trace = co_await trace_bases(parts_.bucket, frames_,
                                           co_await offload(Pool::kCompute, [&] { return named; }), options);
  lost.merge(co_await find_lost_packs(trace, named, damaged));
  co_await accept_losses(std::move(lost), damaged);
  report_.downloaded_bytes += trace.opened_bytes;
  co_await offload(Pool::kCompute, [&] { needed_.add(trace.needed); });
}

Task<bool> Collection::is_sparse(PackId pack, const Marks& named) {
  if (named.cells(pack) == nullptr) co_return false;
  try {
    const auto tail = co_await frames_.tail(pack);
    co_return Hollower::is_sparse(named, pack, tail->directory);
  } catch (const PackError&) {
    co_return false;
  }
}

// The bases of a pack whose directory cannot be read are unknown. That is fine for one that an earlier
// collection deleted.
Task<std::map<PackId, Damage>> Collection::find_lost_packs(const Trace& trace, const Marks& named,
                                                           const std::map<PackId, Damage>& known) {
  std::map<PackId, Damage> lost;
  if (trace.unreadable.empty()) co_return lost;
  co_await condemned_.refresh();
  ObjectSet unreadable;
  for (const auto& [pack, why] : trace.unreadable) unreadable.add(pack);
  unreadable -= unreadable_;
  co_await for_each_object(unreadable, 64, [&](PackId pack) -> Task<> {
    if (pack == kLostPack) co_return;
    const bool may_be_swept =
        condemned_.objects().contains(pack) && !named.packs().contains(pack) && !known.contains(pack);
    if (may_be_swept && co_await is_pack_absent(parts_.bucket, pack)) co_return;
    try {
      co_await fetch_tail(parts_.bucket, pack, Urgency::kBackground);
    } catch (const PackError& error) {
      lost.emplace(pack, Damage{pack_key(pack), error.what()});
      co_return;
    }
    throw Error(ErrorCode::kUnavailable, "nothing was collected, as {} came and went: try again",
                pack_key(pack));
  });
  unreadable_ += unreadable;
  co_return lost;
}

// A new loss may be a passing fault, so it is recorded and ends this collection. One that was known calls for
// a hold. After a disaster there are too many to record, and nothing is collected.
Task<> Collection::accept_losses(std::map<PackId, Damage> lost, const std::map<PackId, Damage>& known) {
  std::string news;
  size_t recorded = known.size();
  for (const auto& [object, damage] : lost) {
    lost_.add(object);
    if (known.contains(object)) continue;
    news = damage.what;
    if (!settings_.dry_run && ++recorded <= kMaxLosses) co_await save_damage(parts_.kv, object, damage, {});
  }
  if (!news.empty()) throw Error(ErrorCode::kDamaged, "nothing was collected: {}; run `varve check`", news);
}

}  // namespace varve
