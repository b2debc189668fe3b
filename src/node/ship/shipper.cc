#include "node/ship/shipper.h"

#include "base/util/mistakes.h"
#include "node/log/each_log.h"
#include "node/ship/batcher.h"
#include "node/ship/bookmarks.h"

namespace varve {
namespace {

constexpr Duration kPollEvery = 200ms;
constexpr size_t kMaxForgottenAtOnce = 5000;
constexpr Duration kBookmarkShipsWithin = 2s;

// The volumes keep their sessions' beginnings, so their splitters are told of a loss and not of a successor.
// They lose their last writes, so that no primary is taken to equal the history that replaces the old.
Task<GroupState> forget_history(std::shared_ptr<GroupLog> log) {
  GroupState fresh;
  co_await log->amend([&](GroupState& state) {
    fresh = {.position = state.position,
             .time = state.time,
             .bytes = state.bytes,
             .last_news = state.last_news,
             .last_volume = state.last_volume,
             .attachments = state.attachments,
             .last_rollback = state.last_rollback};
    for (const auto& [id, volume] : state.volumes) {
      fresh.volumes[id] = {.name = volume.name,
                           .host = volume.host,
                           .size = volume.size,
                           .session_began = volume.session_began};
    }
    state = fresh;
    return true;
  });
  co_return fresh;
}

class NodeShipper : public Shipper, Sender {
 public:
  explicit NodeShipper(Parts parts)
      : parts_(std::move(parts)),
        tenancy_(parts_.kv, parts_.directory, parts_.bucket),
        condemned_(parts_.kv, [this](const ObjectSet& packs) { forget(packs); }),
        proof_(parts_.kv, parts_.bucket, tenancy_, condemned_, {parts_.self, parts_.directory, parts_.rpc}),
        ids_(parts_.kv, parts_.self, parts_.bucket.key, condemned_),
        uploader_(parts_.bucket, tenancy_, parts_.link.uplink(), ids_, parts_.options.upload_bytes,
                  [this](PackId) { wake_all(); }),
        reducer_(parts_.link.store(Purpose::kOptional), parts_.bucket.key, parts_.index,
                 {.next_pack = [this] { return uploader_.next_pack(); },
                  .is_condemned = [this](PackId pack) { return condemned_.objects().contains(pack); },
                  .cache_size = parts_.options.cache_size,
                  .cores = parts_.options.cores,
                  .effort = parts_.options.effort,
                  .disk_for_suspects = &parts_.disk,
                  .disk = &parts_.disk,
                  .disk_cache_size = parts_.options.disk_cache_size,
                  .peers = CachePeers{parts_.self, parts_.directory, parts_.rpc, parts_.server},
                  .uplink_is_full = [this] { return batcher_.fills_uplink(); },
                  .is_behind = [this] { return batcher_.is_behind(); },
                  .uplink_queue = [this] { return uploader_.uplink().busy_for(uploader_.under_way(0)); }}),
        bases_(make_base_watch()),
        spot_check_({parts_.link.store(Purpose::kOptional), parts_.bucket.key}, condemned_, reducer_),
        bookmarks_(parts_.kv, parts_.bucket),
        shared_{
            {parts_.kv, parts_.bucket, tenancy_, proof_, condemned_, parts_.logs, witness_,
             parts_.link.uplink()},
            parts_.directory,
            uploader_,
            reducer_,
            *bases_,
            spot_check_,
            {.span_segments = parts_.options.span_segments, .block_entries = parts_.options.block_entries},
            parts_.load_spoiled},
        batcher_(shared_, groups_, parts_.options) {
    parts_.link.set_sender(this);
    handle_shipping();
    handle_bookmarks();
    tasks_.spawn(repeat("following the logs", kPollEvery, [this] { return poll(); }));
    tasks_.spawn(repeat("reading the condemned list", 1s, [this] { return read_condemned(); }));
  }

  ~NodeShipper() override { parts_.link.set_sender(nullptr); }

  ShipCounters counters() const override {
    ShipCounters counters = shared_.counters;
    for (const auto& [id, group] : groups_) {
      counters.backlog_bytes += group->backlog_bytes();
      counters.drain_rate += group->drain_rate();
    }
    for (const std::string& trouble : {uploader_.trouble(), proof_.refusal(), tenancy_.refusal()}) {
      if (!trouble.empty()) counters.trouble = trouble;
    }
    counters.uplink_is_full = uploader_.is_full();
    counters.mistakes = mistakes_reported();
    return counters;
  }

 private:
  uint64_t backlog_bytes() const override { return counters().backlog_bytes; }
  bool waits_for_uplink() const override { return uploader_.is_full() && batcher_.is_behind(); }
  UplinkNeed uplink_need() const override { return batcher_.need(); }
  void on_grant() override { shared_.wake_batcher.notify(); }

  std::unique_ptr<BaseWatch> make_base_watch() {
    const bool is_strict = parts_.options.verifies_every_base;
    const Bucket bucket{parts_.link.store(is_strict ? Purpose::kRoutine : Purpose::kOptional),
                        parts_.bucket.key};
    return (is_strict ? watch_every_commit : watch_now_and_then)(bucket, condemned_, parts_.on_rotten_base);
  }

  std::shared_ptr<GroupShipper> shipper_of(const std::shared_ptr<GroupLog>& log) {
    auto& group = groups_[log->group().id];
    if (group && &group->log() != log.get()) std::exchange(group, nullptr)->stop();
    if (!group) group = std::make_shared<GroupShipper>(shared_, log);
    return group;
  }

  std::shared_ptr<GroupShipper> find(GroupId group) { return shipper_of(parts_.logs.find(group)); }

  Task<> poll() {
    witness_.observe(now(), parts_.logs.cluster_time());
    shared_.commit_period = batcher_.commit_period();
    for (const auto& log : parts_.logs.all()) shipper_of(log)->poll();
    std::erase_if(groups_, [](const auto& entry) {
      const bool is_over = entry.second->log().deposed();
      if (is_over) entry.second->stop();
      return is_over;
    });
    shared_.wake_batcher.notify();
    co_return;
  }

  Task<> read_condemned() {
    co_await condemned_.refresh();
    co_await ids_.stay_enrolled();
  }

  void wake_all() {
    for (const auto& [id, group] : groups_) group->wake();
    shared_.wake_batcher.notify();
  }

  // It saves a refused commit. After one, the packs at fault are forgotten in any case.
  void forget(const ObjectSet& packs) {
    if (packs.size() > kMaxForgottenAtOnce) return;
    for (const uint64_t writer : packs.writers()) {
      for (const PackId pack : packs.of_writer(writer)) reducer_.forget(pack);
    }
  }

  // The change is made, so a tick that fails only delays its way to the store.
  static Task<> publish_soon(GroupShipper& group) {
    try {
      co_await group.log().tick();
    } catch (const Error&) {
      co_return;
    }
    group.hurry(kBookmarkShipsWithin);
  }

  void handle_shipping() {
    RpcServer& server = parts_.server;
    handle_for_each_log<ShipStatusRequest>(server, parts_.logs, kViewersAndUp,
                                           [this](Identity, ShipStatusRequest request) -> Task<ShipStatus> {
                                             co_return co_await find(request.group)->status();
                                           });
    server.handle<ShipCountersRequest>(
        kViewersAndUp, [this](Identity, ShipCountersRequest) -> Task<ShipCounters> { co_return counters(); });
    server.handle<WaitShippedRequest>(
        kEveryone, [this](Identity, WaitShippedRequest request) -> Task<Timestamp> {
          const auto group = find(request.group);
          const Timestamp until =
              co_await group->wait_shipped(request.until, std::min<Duration>(request.patience, 24h));
          co_await tenancy_.confirm_now();
          co_return until;
        });
    server.handle<ThinRequest>({Role::kNode}, [this](Identity, ThinRequest request) -> Task<Thinned> {
      const auto group = find(request.group);
      try {
        co_await bookmarks_.drop_dead_holds(group->log().group());
        if (!request.dry_run) co_await bookmarks_.drop_spent_pins(group->log());
        Thinned thinned = co_await group->thin(request);
        if (!request.dry_run) co_await bookmarks_.drop_expired(group->log().group());
        if (!request.dry_run) co_await bookmarks_.expire_alerts(group->log());
        if (!request.dry_run) co_await bookmarks_.merge_gaps(group->log());
        co_return thinned;
      } catch (const Error& error) {
        if (error.code() == ErrorCode::kNotLeader) throw;
        co_return Thinned{.trouble = error.what()};
      }
    });
    server.handle<HasObjectRequest>({Role::kNode}, [this](Identity, HasObjectRequest request) -> Task<bool> {
      const bool has_it = co_await has_object(parts_.bucket, std::move(request.key));
      if (!has_it) proof_.doubt();
      co_return has_it;
    });
    server.handle<MendRequest>({Role::kNode}, [this](Identity, MendRequest request) -> Task<Mended> {
      co_return co_await find(request.group)->mend(std::move(request.unlinked));
    });
    server.handle<ForgetHistoryRequest>({Role::kNode}, [this](const Identity&, ForgetHistoryRequest request) {
      return forget_history(parts_.logs.find(request.group));
    });
    server.handle<OpenObjectsRequest>({Role::kNode},
                                      [this](Identity, OpenObjectsRequest) -> Task<OpenObjects> {
                                        OpenObjects open{.first = uploader_.first_open()};
                                        for (const auto& [id, group] : groups_)
                                          open.others.merge(group->open_objects());
                                        co_return open;
                                      });
  }

  void handle_bookmarks() {
    RpcServer& server = parts_.server;
    server.handle<CreateBookmarkRequest>(
        kOperatorsAndUp, [this](Identity, CreateBookmarkRequest request) -> Task<Bookmark> {
          const auto group = find(request.group);
          require_not_superseded((co_await load_owner(parts_.kv)).value);
          Bookmark bookmark = co_await bookmarks_.create(
              group->log(), request, [&] { return group->wait_until_name_is_free(request.name); });
          co_await publish_soon(*group);
          co_return bookmark;
        });
    server.handle<ListBookmarksRequest>(kViewersAndUp, [this](const Identity&, ListBookmarksRequest request) {
      return bookmarks_.list(request.group);
    });
    server.handle<PinBookmarkRequest>(
        kOperatorsAndUp, [this](Identity caller, PinBookmarkRequest request) -> Task<Bookmark> {
          if (!request.pinned && caller.role == Role::kOperator)
            throw Error(ErrorCode::kDenied,
                        "only an administrator may unpin a bookmark, as its point may then expire");
          const auto group = find(request.group);
          Bookmark bookmark = co_await bookmarks_.pin(group->log().group(), request);
          co_await publish_soon(*group);
          co_return bookmark;
        });
    server.handle<ConfirmBucketRequest>(kOperatorsAndUp,
                                        [this](Identity, ConfirmBucketRequest) -> Task<Done> {
                                          co_await tenancy_.refuse_if_superseded();
                                          co_return Done{};
                                        });
    server.handle<DeleteBookmarkRequest>({Role::kNode, Role::kAdmin},
                                         [this](Identity, DeleteBookmarkRequest request) -> Task<Done> {
                                           const auto group = find(request.group);
                                           co_await bookmarks_.remove(group->log().group(), request);
                                           co_await publish_soon(*group);
                                           co_return Done{};
                                         });
  }

  Parts parts_;
  ClockWitness witness_;
  Tenancy tenancy_;
  Condemned condemned_;
  BucketProof proof_;
  ObjectIds ids_;
  Uploader uploader_;
  Reducer reducer_;
  std::unique_ptr<BaseWatch> bases_;
  SpotCheck spot_check_;
  Bookmarks bookmarks_;
  GroupShipper::Shared shared_;
  GroupShippers groups_;
  Batcher batcher_;
  Scope tasks_;
};

}  // namespace

std::unique_ptr<Shipper> Shipper::start(Parts parts) {
  return std::make_unique<NodeShipper>(std::move(parts));
}

}  // namespace varve
