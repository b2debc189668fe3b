#include "node/log/log_service.h"

#include <spdlog/spdlog.h>

#include "base/util/names.h"
#include "clients/etcd/patience.h"
#include "node/log/balancer.h"
#include "node/log/choose_nodes.h"
#include "node/log/each_log.h"
#include "node/log/frame_server.h"
#include "node/log/inherited_tail.h"
#include "node/log/leftovers.h"
#include "node/log/log_notes.h"
#include "node/log/noted_vouches.h"
#include "node/log/read_span.h"
#include "node/log/unshipped_gaps.h"
#include "protocol/deleted_groups.h"
#include "protocol/node_need.h"

namespace varve {
namespace {

constexpr Duration kTidyInterval = 5s;
constexpr Duration kEndLogTimeout = 2s;
constexpr Duration kStorePatience = 4s;
constexpr Duration kFailingStorePatience = 500ms;
constexpr size_t kTriesToCallOff = 3;  // Fewer may be rivals that are under way.
constexpr size_t kNodesToSuggest = 4;
constexpr size_t kScanStep = 8 * kMiB;
constexpr Duration kLongestScan = 100ms;
constexpr Duration kShippingYieldsFor = 5s;
constexpr Duration kTotalsLast = 250ms;

class RunningLogService : public LogService {
 public:
  explicit RunningLogService(const Parts& parts)
      : context_{parts.self,      parts.kv,
                 parts.directory, parts.journal,
                 parts.rpc,       RecentRecords(parts.record_memory),
                 parts.bucket,    {parts.disk, parts.boot}} {
    context_.clock.serve(parts.server);
    serve_peers(parts.server);
    serve_clients(parts.server);
    parts.server.handle_links(std::bind_front(&FrameServer::serve, &frames_));
    tasks_.spawn(repeat("freeing the journal", kTidyInterval, [this] { return tidy(); }));
    tasks_.spawn(keep_balanced(context_, supervisor_));
  }

  std::vector<std::shared_ptr<GroupLog>> all() const override {
    auto leaders = supervisor_.leaders();
    // Taking up a log's shipping asks more of etcd than opening its epoch did, and other logs' writes still
    // wait.
    if (supervisor_.is_recovering())
      std::erase_if(leaders, [](const auto& leader) { return leader->epoch_age() < kShippingYieldsFor; });
    return {leaders.begin(), leaders.end()};
  }

  std::shared_ptr<GroupLog> find(GroupId group) const override { return supervisor_.find(group).leader; }

  double journal_pressure() const override {
    double fullest = context_.copies.fullness();
    for (const auto& leader : supervisor_.leaders()) fullest = std::max(fullest, leader->pressure().fullness);
    return fullest;
  }

  Timestamp cluster_time() const override { return context_.clock.time(); }

  bool is_time_agreed() const override { return context_.clock.is_agreed(); }

  void watch_store(StoreAccess& store) override { context_.store = &store; }

  Task<> continue_group(GroupInfo group, GroupState shipped, uint32_t era, KvTransaction also) override {
    Placement placement{.attachments = shipped.attachments, .era = era};
    return place(std::move(group), std::move(shipped), std::move(placement), std::move(also));
  }

  Task<> adopt_group(GroupInfo group, GroupState shipped, uint32_t era, std::set<NodeName> holders,
                     KvTransaction also) override {
    const InheritedTail tail = co_await find_inherited_tail(context_, group.id, shipped, std::move(holders));
    Placement placement{.closed = tail.spans, .attachments = tail.end.attachments, .era = era};
    if (!tail.spans.empty()) placement.open.first = tail.end.position + 1;
    if (tail.spans.empty() && !shipped.volumes.empty()) shipped.lose_history(shipped.time);
    co_await place(std::move(group), std::move(shipped), std::move(placement), std::move(also));
  }

  Task<> place(GroupInfo group, GroupState shipped, Placement placement, KvTransaction also) {
    check_name("group", group.name);
    const std::vector<NodeName> copies = co_await choose_nodes(context_, {.count = group.policy.copies});
    if (copies.empty()) throw Error(ErrorCode::kUnavailable, "no node can take the group");
    placement.group = group.name;
    for (const NodeName& node : copies) placement.open.holders.push_back({node});
    const std::string key = group_key(group.name);
    also.expect.insert(also.expect.end(), {{key, {}}, {placement_key(group.id), {}}});
    also.changes.insert(also.changes.end(), {{key, encode(group)},
                                             {placement_key(group.id), encode(placement)},
                                             {released_key(group.id), encode(shipped)}});
    const auto created = co_await context_.kv.commit(std::move(also));
    if (!created && (co_await load<GroupInfo>(context_.kv, key)).value.id != group.id) {
      throw Error(ErrorCode::kExists, "there is already a group {}", group.name);
    }
    // The next group's placement should see this one, so wait a little for its first epoch.
    for (const Instant deadline = now() + 1s; now() < deadline; co_await sleep_for(2ms)) {
      const Placement* current = supervisor_.placement(group.id);
      if (current != nullptr && current->open.epoch != Epoch{}) break;
    }
  }

  Task<> delete_group(GroupInfo group, std::map<std::string, std::string> hosts,
                      KvTransaction removal) override {
    const auto listed = co_await load<GroupInfo>(context_.kv, group_key(group.name));
    if (listed.value.id != group.id) throw Error(ErrorCode::kNotFound, "there is no group {}", group.name);
    const auto last = co_await load<Placement>(context_.kv, placement_key(group.id));
    co_await end_log(group, last.value.open);
    removal.expect.emplace_back(placement_key(group.id), last.revision);
    removal.expect.emplace_back(group_key(group.name), listed.revision);
    removal.changes.push_back({group_key(group.name)});
    removal.changes.push_back({released_key(group.id)});
    removal.changes.push_back({served_key(group.id)});
    removal.changes.push_back({shipped_key(group.id)});
    removal.changes.push_back({placement_key(group.id),
                               encode(Placement{.group = group.name, .deleted = true, .last_hosts = hosts})});
    if (!co_await context_.kv.commit(std::move(removal))) {
      throw Error(ErrorCode::kUnavailable, "{} changed while it was being deleted: try again", group.name);
    }
  }

 private:
  struct Totals {
    Instant good_until = Instant::min();
    uint32_t streams_held = 0;
    double write_rate = 0;
    double led_rate = 0;
  };

  // Holders that are cut from etcd would go on saving writes, which are dropped. One seal prevents that.
  Task<> end_log(GroupInfo group, LogSpan open) {
    const std::vector<NodeName> holders = open.nodes();
    size_t silent = 0;
    size_t removed = 0;
    co_await parallel_for(holders.size(), holders.size() + 1, [&](size_t index) -> Task<> {
      try {
        const EndLogRequest request{{group.id, open.epoch}};
        co_await context_.call(holders[index], request, kEndLogTimeout, Lane::kControl);
        co_return;
      } catch (const Error&) {
        ++silent;
      }
      if (co_await context_.was_removed(holders[index])) ++removed;
    });
    if (open.epoch == Epoch{} || silent < holders.size() || removed == holders.size()) co_return;
    throw Error(ErrorCode::kUnavailable,
                "{} is not deleted, since {} do not answer and may still save its writes: bring one back, or "
                "remove them with `varve node remove`",
                group.name, fmt::join(holders, " and "));
  }

  template <class... Request>
  void serve_copies(RpcServer& server) {
    (server.handle<Request>(
         {Role::kNode},
         [this](const Identity&, Request request) { return context_.copies.handle(std::move(request)); }),
     ...);
  }

  template <class Request, auto kHandler = &Supervisor::Led::roster>
  void serve_as_leader(RpcServer& server, Roles allowed) {
    server.handle<Request>(std::move(allowed),
                           [this](Identity caller, Request request) -> Task<typename Request::Reply> {
                             const auto handler = supervisor_.find(request.group).*kHandler;
                             co_return co_await handler->handle(std::move(caller), std::move(request));
                           });
  }

  void serve_peers(RpcServer& server) {
    serve_copies<IsOpenRequest, KeepRoomRequest, FetchRequest, StoreRequest, HoldsRequest, TrimRequest>(
        server);
    server.handle<ListStreamsRequest>(
        {Role::kNode}, [this](Identity, ListStreamsRequest request) -> Task<std::vector<HeldStream>> {
          co_return list_streams(context_.journal, request.group);
        });
    server.handle<OpenRequest>({Role::kNode},
                               [this](Identity caller, OpenRequest request) -> Task<OpenReply> {
                                 const StreamId stream = request.stream;
                                 context_.peers.note_alive(caller.name);
                                 const OpenReply reply = co_await context_.copies.handle(std::move(request));
                                 supervisor_.expect_epoch(stream);
                                 co_return reply;
                               });
    server.handle<TakeOverRequest>({Role::kNode}, [this](const Identity&, TakeOverRequest request) {
      return supervisor_.take_over(std::move(request));
    });
    server.handle<SealRequest>({Role::kNode}, [this](Identity, SealRequest request) -> Task<SealReply> {
      SealReply reply = co_await context_.copies.handle(std::move(request));
      // A machine that has just woken may have gone back, and the next leader must hear of that.
      if (!context_.clock.is_checked()) co_await context_.clock.ask_witnesses(Timestamp::max());
      reply.clock = context_.clock.word();
      co_return reply;
    });
    server.handle<HostVotesRequest>(
        {Role::kNode}, [this](Identity, HostVotesRequest request) -> Task<HostVotesRequest::Reply> {
          co_return context_.clock.host_votes(request.lead);
        });
    server.handle<HasRunSinceRequest>({Role::kNode}, [this](const Identity&, HasRunSinceRequest request) {
      return context_.clock.has_run_since(request.label);
    });
    server.handle<EchoRequest>(
        {Role::kNode}, [](Identity, EchoRequest request) -> Task<Bytes> { co_return request.content; });
    server.handle<EndLogRequest>({Role::kNode}, [this](const Identity&, EndLogRequest request) {
      return supervisor_.end_log(request);
    });
  }

  void serve_clients(RpcServer& server) {
    server.handle<HealthRequest>(kEveryone,
                                 [this](Identity caller, HealthRequest request) -> Task<NodeHealth> {
                                   if (caller.role != Role::kNode) co_return health();
                                   if (request.try_store && context_.store != nullptr)
                                     context_.store->keep_trying();
                                   if (request.try_disk) outlier_check_.keep_trying_disk();
                                   context_.echoes.hear(caller.name, request.life, request.steady_time);
                                   context_.peers.note_wait_of(caller.name, request.waited);
                                   co_return health();
                                 });
    server.handle<LocateRequest>(kEveryone, std::bind_front(&RunningLogService::locate, this));
    handle_for_each_log<LogStatusRequest>(server, *this, kViewersAndUp,
                                          std::bind_front(&RunningLogService::status, this));
    unshipped_gaps_.serve(server);
    serve_vouches(context_, server);
    server.handle<DeletedGroupsRequest>(
        kViewersAndUp, [this](Identity, DeletedGroupsRequest) -> Task<DeletedGroupsRequest::Reply> {
          co_return supervisor_.deleted_groups();
        });
    server.handle<NodeNeedRequest>({Role::kAdmin}, std::bind_front(&RunningLogService::need_of, this));
    server.handle<ReadLogRequest>(kOperatorsAndUp, std::bind_front(&RunningLogService::read, this));
    server.handle<DescribeVolumeRequest>(kEveryone, std::bind_front(&RunningLogService::describe, this));
    serve_as_leader<AttachRequest>(server, {Role::kHost});
    serve_as_leader<ReassignVolumeRequest>(server, {Role::kAdmin, Role::kNode});
    serve_as_leader<WasVolumeRetiredRequest>(server, {Role::kHost});
    server.handle<WasGroupDeletedRequest>({Role::kHost},
                                          std::bind_front(&RunningLogService::was_deleted, this));
    serve_as_leader<GiveUpRequest>(server, {Role::kAdmin});
    serve_as_leader<DismissAlertRequest>(server, {Role::kAdmin});
    serve_as_leader<BeginRollbackRequest, &Supervisor::Led::reports>(
        server, {Role::kAdmin, Role::kOperator, Role::kHost});
    serve_as_leader<DescribeRollbackRequest, &Supervisor::Led::reports>(server, {Role::kHost});
    serve_as_leader<RolledBackRequest, &Supervisor::Led::reports>(server, {Role::kHost});
    serve_as_leader<ReportComparedRequest, &Supervisor::Led::reports>(server, {Role::kHost});
    server.handle<AcceptLossRequest>({Role::kAdmin},
                                     [this](Identity, AcceptLossRequest request) -> Task<Done> {
                                       co_await abandon_unreadable(context_, request.group, request.record);
                                       co_return Done{};
                                     });
    server.handle<MoveLogRequest>({Role::kAdmin}, [this](Identity, MoveLogRequest request) -> Task<Done> {
      co_await supervisor_.move(supervisor_.find(request.group).leader, std::move(request.copies), true);
      co_return Done{};
    });
  }

  // It walks all groups, so it is done at most so often, however many ask.
  const Totals& totals() {
    if (now() < totals_.good_until) return totals_;
    std::set<GroupId> held = context_.copies.groups();
    for (const GroupId group : foreign_) held.erase(group);
    totals_ = {.good_until = now() + kTotalsLast,
               .streams_held = static_cast<uint32_t>(held.size()),
               .write_rate = context_.copies.write_rate()};
    for (const auto& leader : supervisor_.leaders()) totals_.led_rate += leader->write_rate();
    return totals_;
  }

  NodeHealth health() {
    const Totals& total = totals();
    return {.name = context_.self,
            .wall_time = runtime().wall_time(),
            .clock_error = context_.clock.own_error(),
            .journal_used = context_.journal.used(),
            .journal_capacity = context_.journal.capacity(),
            .disk_failed = context_.journal.failed(),
            .groups_led = static_cast<uint32_t>(supervisor_.groups_led()),
            .streams_held = total.streams_held,
            .write_rate = total.write_rate,
            .disk_slow = context_.copies.disk_slow() || outlier_check_.has_stalling_disk(),
            .life = context_.copies.life(),
            .groups_followed = static_cast<uint32_t>(supervisor_.groups_followed()),
            .led_rate = total.led_rate,
            .group_limit = context_.copies.pressure().group_limit,
            .loses_packets = context_.peers.self_loses_packets(),
            .journal_laps = context_.copies.laps(),
            .disk_full = context_.journal.lacks_disk_space(),
            .etcd = context_.etcd_contact(),
            .store = context_.store_contact(),
            .last_release_age = context_.copies.last_release_age(),
            .steady_time = context_.echoes.date_message(),
            .delays = outlier_check_.delays(),
            .slow_part = outlier_check_.slow_part()};
  }

  Task<Location> locate(Identity caller, LocateRequest request) {
    const GroupInfo* known = context_.directory.groups().find(request.group);
    Location location{.group =
                          known != nullptr ? *known : co_await context_.directory.find_group(request.group)};
    const GroupId id = location.group.id;
    const Placement* placement = supervisor_.placement(id);
    const std::shared_ptr<Leader> leader = supervisor_.led(id).leader;
    if (leader && (placement == nullptr || placement->open.epoch <= leader->placement().open.epoch)) {
      placement = &leader->placement();
      location.leads = true;
    }
    for (const NodeName& node : context_.directory.sample(kNodesToSuggest)) {
      location.nodes.push_back(context_.directory.address_of(node));
    }
    if (placement == nullptr || placement->deleted) co_return location;
    location.epoch = placement->open.epoch;
    for (const Holder& holder : placement->open.holders) {
      const NodeInfo* node = context_.directory.nodes().find(holder.node);
      if (node != nullptr) location.copies.push_back(node->address);
      if (node != nullptr && holder.node == placement->leader()) location.leader = node->address;
    }
    if (caller.role == Role::kHost && !location.leads) {
      for (const Testimony& testimony : request.testimony) supervisor_.hear(id, caller.name, testimony);
      if (!location.leader.empty() && request.unreachable == location.leader)
        supervisor_.take_over_for(id, caller.name);
    }
    co_return location;
  }

  // A splitter asks this before it attaches, and again to see whether the last one still writes.
  Task<VolumeView> describe(Identity caller, DescribeVolumeRequest request) {
    const Supervisor::Led led = supervisor_.find(request.group);
    if (caller.role == Role::kHost) led.admission->drop_waiting(caller.name, request.volume);
    co_return co_await led.roster->handle(std::move(caller), std::move(request));
  }

  Task<bool> was_deleted(Identity caller, WasGroupDeletedRequest request) {
    const Placement placement = (co_await load<Placement>(context_.kv, placement_key(request.group))).value;
    const auto last = placement.last_hosts.find(request.volume);
    if (placement.deleted && last != placement.last_hosts.end() && last->second != caller.name) {
      throw Error(ErrorCode::kUsage, "its group was deleted after the volume had been moved to {}",
                  last->second);
    }
    co_return placement.deleted;
  }

  Task<NodeNeed> need_of(Identity /*caller*/, NodeNeedRequest request) {
    const KvListing listing = co_await context_.kv.list(std::string(kPlacementPrefix));
    std::map<GroupId, Position> held_through;
    for (const KvEntry& entry : listing.entries) {
      const auto placement = decode<Placement>(entry.value);
      if (placement.deleted) continue;
      if (placement.open.is_held_by(request.node)) co_return NodeNeed::kOpenEpoch;
      for (const LogSpan& span : placement.closed) {
        if (span.is_held_by(request.node))
          held_through[id_from(entry.key.substr(kPlacementPrefix.size()))] = span.last;
      }
    }
    for (const auto& [group, last] : held_through) {
      if ((co_await load<GroupState>(context_.kv, released_key(group))).value.position < last)
        co_return NodeNeed::kUnshippedRecords;
    }
    co_return NodeNeed::kNothing;
  }

  Task<LogStatus> status(Identity /*caller*/, LogStatusRequest request) {
    const Supervisor::Led led = supervisor_.find(request.group);
    if (request.to_read) co_await led.leader->look_for_standstill();
    if (!request.quick) co_await led.leader->tick();
    if (request.confirmed) co_await led.leader->confirm_leading();
    const bool has_store = request.to_read && co_await try_store(led.leader->compare_with_store());
    LogStatus status = led.leader->status();
    status.unjudged_after = context_.clock.unjudged_after(status.state);
    if (request.only)
      std::erase_if(status.state.volumes, [&](const auto& one) { return one.first != *request.only; });
    if (request.to_read) status.is_noted = co_await try_to_note(*led.leader, status.state.time);
    if (has_store && !status.is_noted) co_await try_store(led.leader->note_in_store());
    co_return status;
  }

  // Without the store a sound moment looks like any other, so it is given.
  Task<bool> try_store(Task<> step) const {
    try {
      const bool is_failing = context_.store_contact() == Contact::kFails;
      co_await with_timeout(is_failing ? kFailingStorePatience : kStorePatience, "asking the store",
                            std::move(step));
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kNotLeader) throw;
      spdlog::debug("{}", error.what());
      co_return false;
    }
    co_return true;
  }

  Task<bool> try_to_note(Leader& leader, Timestamp time) const {
    try {
      co_await with_timeout(patience_with_etcd(context_.directory.nodes()), "asking etcd",
                            leader.note_in_etcd(time));
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable) throw;
      co_return false;
    }
    co_return true;
  }

  Task<std::vector<Record>> read(Identity /*caller*/, ReadLogRequest request) const {
    const auto log = find(request.group);
    if (!request.without_writes) co_return co_await log->read(request.from, request.max_bytes);
    std::vector<Record> records;
    size_t bytes = 0;
    for (const Instant deadline = now() + kLongestScan; bytes < std::min(request.max_bytes, kMaxWriteSize);) {
      std::vector<Record> more = co_await log->read(request.from, kScanStep);
      for (Record& record : more) {
        // A slice would keep the whole of what was read in memory.
        record.payload = record.kind == RecordKind::kWrite ? Bytes() : Bytes::copy_of(record.payload);
        bytes += record.footprint();
        request.from = record.position + 1;
        records.push_back(std::move(record));
      }
      if (more.empty() || now() > deadline) break;
    }
    co_return records;
  }

  // Catches what a leader's trim did not reach, and what abandoned epochs left.
  Task<> tidy() {
    const std::vector<GroupId> groups = context_.copies.untidy_groups([&](StreamId stream) {
      const Placement* placement = supervisor_.placement(stream.group);
      return placement != nullptr && !placement->deleted && placement->open.epoch == stream.epoch;
    });
    co_await parallel_for(groups.size(), 4, [&](size_t index) -> Task<> {
      const GroupId group = groups[index];
      const GroupState released = (co_await load<GroupState>(context_.kv, released_key(group))).value;
      const auto placement = co_await load<Placement>(context_.kv, placement_key(group));
      if (!placement.exists()) co_return co_await note_if_foreign(group);
      for (const StreamId stream :
           context_.copies.tidy(group, placement.value, released.position, context_.self))
        leftovers_.sweep(stream, placement.value, released);
      co_await drop_failed_tries(group, placement);
    });
  }

  // No command can read a log that an adoption has left behind, so it does not keep the node from being
  // drained. It may be another bucket's, so its records stay.
  Task<> note_if_foreign(GroupId group) {
    if (co_await context_.kv.get(kLogsAdoptedKey) && !co_await context_.kv.get(placement_key(group)))
      foreign_.insert(group);
  }

  // Each try at an epoch leaves a snapshot, and its swap may be on its way. So they are called off in etcd
  // first.
  Task<> drop_failed_tries(GroupId group, Versioned<Placement> placement) {
    const std::set<StreamId> tries = context_.copies.tries_after({group, last_epoch(placement.value)});
    if (tries.size() < kTriesToCallOff) co_return;
    ++placement.value.tries_called_off;
    if (co_await replace(context_.kv, placement_key(group), placement.revision, placement.value))
      context_.copies.drop(tries);
  }

  Totals totals_;
  std::set<GroupId> foreign_;
  LogContext context_;
  OutlierCheck outlier_check_{context_, [this] { return health().load(); }};
  Supervisor supervisor_{context_, outlier_check_};
  FrameServer frames_{context_.copies, supervisor_};
  LogNotes notes_{context_, supervisor_};
  UnshippedGaps unshipped_gaps_{context_, supervisor_};
  Leftovers leftovers_{context_};
  Scope tasks_;
};

}  // namespace

std::unique_ptr<LogService> LogService::start(Parts parts) {
  return std::make_unique<RunningLogService>(parts);
}

}  // namespace varve
