#include "node/admin/limited_calls.h"

#include "node/access/rights.h"
#include "node/admin/visibility.h"
#include "node/collect/burial.h"
#include "node/history/origins.h"
#include "node/hosts/bookmark_schedule.h"
#include "node/hosts/splitter_watch.h"
#include "node/log/each_log.h"
#include "protocol/bypass_messages.h"
#include "protocol/catalogue_messages.h"
#include "protocol/deleted_groups.h"
#include "protocol/digest_messages.h"
#include "protocol/health.h"
#include "protocol/history_messages.h"
#include "protocol/log_messages.h"
#include "protocol/new_vouches.h"
#include "protocol/noted_refusals.h"
#include "protocol/order_messages.h"
#include "protocol/origin_messages.h"
#include "protocol/report_messages.h"
#include "protocol/stray_messages.h"
#include "protocol/vouch_messages.h"

namespace varve {
namespace {

using enum Right;

// One of them is enough. A refusal names the first that the caller's role could have.
using AnyOf = std::vector<Right>;

// These come with a point to look up, or a change to wait for.
const AnyOf kAnyUse = {kRead, kClone, kBookmark};

// A group keeps its name, so what has been learnt stays true, also once the group is deleted.
class GroupNames {
 public:
  explicit GroupNames(Directory& directory) : directory_(directory) {}

  const std::string* find(GroupId id) {
    if (!names_.contains(id)) {
      for (const auto& [name, group] : directory_.groups().all()) names_.emplace(group.id, name);
    }
    const auto found = names_.find(id);
    return found == names_.end() ? nullptr : &found->second;
  }

 private:
  Directory& directory_;
  std::map<GroupId, std::string> names_;
};

// One caller, before one call.
class Caller {
 public:
  Caller(const Identity& who, GroupNames& names) : who_(who), names_(names) {}

  const Identity& who() const { return who_; }

  bool sees(GroupId id) const {
    const std::string* name = names_.find(id);
    return name != nullptr && has_right(who_, kSee, *name);
  }

  void needs(const AnyOf& rights, const std::string& group) const {
    if (std::ranges::any_of(rights, [&](Right right) { return has_right(who_, right, group); })) return;
    const Identity unlimited{who_.role};
    const auto fitting =
        std::ranges::find_if(rights, [&](Right right) { return has_right(unlimited, right); });
    require_right(who_, fitting == rights.end() ? rights.front() : *fitting, group);
  }

  // The refusal is the same for a group that it may not see, and for one that this node has yet to hear of.
  void needs(const AnyOf& rights, GroupId id) const {
    if (!sees(id)) throw Error(ErrorCode::kNotLeader, "this node has no such group for {}", who_.name);
    needs(rights, *names_.find(id));
  }

  void needs(const AnyOf& rights, const GroupInfo& group) const {
    needs(rights, group.name);
    if (const std::string* name = names_.find(group.id); name != nullptr && *name != group.name)
      throw Error(ErrorCode::kDenied, "that is not the id of the group {}", group.name);
  }

 private:
  const Identity& who_;
  GroupNames& names_;
};

class Table {
 public:
  Table(RpcServer& server, Directory& directory)
      : server_(server), names_(std::make_shared<GroupNames>(directory)) {}

  // `check` throws to refuse. It may also take from the request what the caller may not ask for.
  template <class Request>
  using Check = std::function<void(const Caller&, Request&)>;

  template <class Request>
  using Filter = std::function<void(const Caller&, typename Request::Reply&)>;

  template <class Request>
  void rule(Check<Request> check, Filter<Request> filter = {}) {
    const auto before = [check](const Caller& caller, Bytes& body) {
      auto request = decode<Request>(body);
      check(caller, request);
      body = encode(request);
    };
    const auto after = [filter](const Caller& caller, Chain& body) {
      if (!filter) return;
      typename Request::Reply reply;
      reply = decode<decltype(reply)>(flatten(body));
      filter(caller, reply);
      body = encode_chain(reply);
    };
    guard(Request::kMethod, before, after);
  }

  // For requests with the field `group`.
  template <class... Requests>
  void in_group(const AnyOf& rights) {
    (rule<Requests>(
         [rights](const Caller& caller, Requests& request) { caller.needs(rights, request.group); }),
     ...);
  }

  // They name no group, and their replies tell of none.
  template <class... Requests>
  void open() {
    (server_.open_to_limited(Requests::kMethod), ...);
  }

  template <class... Requests>
  void filtered() {
    (rule<Requests>([](const Caller&, Requests&) {}, hide<Requests>), ...);
  }

  template <class... Requests>
  void for_each_log() {
    in_group<Requests...>({kSee});
    (rule<ForEachLog<Requests>>([](const Caller&, auto&) {},
                                [](const Caller& caller, auto& replies) {
                                  std::erase_if(replies,
                                                [&](const auto& each) { return !caller.sees(each.first); });
                                }),
     ...);
  }

  template <class Request>
  static void hide(const Caller& caller, typename Request::Reply& reply) {
    hide_from(caller.who(), reply);
  }

 private:
  // It does not wait before the handler, so calls keep their order.
  void guard(std::string_view method, std::function<void(const Caller&, Bytes&)> before,
             std::function<void(const Caller&, Chain&)> after) {
    server_.open_to_limited(method,
                            [names = names_, before, after](Identity who, Bytes body,
                                                            const RpcServer::Run& handler) -> Task<Chain> {
                              const Caller caller(who, *names);
                              before(caller, body);
                              Chain reply = co_await handler(who, std::move(body));
                              after(caller, reply);
                              co_return reply;
                            });
  }

  RpcServer& server_;
  std::shared_ptr<GroupNames> names_;
};

AnyOf rights_for(OrderKind kind) {
  switch (kind) {
    case OrderKind::kReport:
      return {kSee};
    case OrderKind::kSettle:
      return {kRead, kClone, kBookmark, kProtect};
    case OrderKind::kVerify:
      return {kRead, kProtect};
    case OrderKind::kFreeze:
    case OrderKind::kThaw:
      return {kBookmark};
    case OrderKind::kRepair:
    case OrderKind::kRecopy:
    case OrderKind::kReserve:
    case OrderKind::kRelease:
    case OrderKind::kRollBack:
      return {kRollBack, kProtect};
    case OrderKind::kResize:
    case OrderKind::kVouch:
      break;
  }
  return {kManage};
}

Right right_to_name(const std::string& bookmark) {
  return bookmark.starts_with(bookmark_for_host("")) ? kClone : kBookmark;
}

void add_status(Table& table) {
  table.open<HealthRequest, SilentEtcdMembersRequest>();
  table.in_group<LocateRequest, StoredHistoryRequest, ListBookmarksRequest, DescribeVolumeRequest,
                 WaitShippedRequest, NewRefusalsRequest, NewVouchesRequest, JudgeFillsRequest>({kSee});
  table.for_each_log<LogStatusRequest, ShipStatusRequest, SplitterNewsRequest, ScheduleNewsRequest>();
  table.filtered<FirstSeenRequest, DrillsRequest, CollectorStatusRequest, ShipCountersRequest,
                 StoreNewsRequest, PeriodProtectionRequest, DescribeUpgradeRequest, DeletedGroupsRequest,
                 ListHostsRequest, ListCredentialsRequest>();
  table.rule<InventoryRequest>(
      [](const Caller& caller, InventoryRequest& request) {
        if (!request.group.empty()) caller.needs({kSee}, request.group);
      },
      Table::hide<InventoryRequest>);
}

// The key and the bucket's objects are not among these: see node/history/limited_history.h.
void add_reading(Table& table) {
  table.open<RenewPinRequest, ReleasePinRequest>();  // Only its reader knows a pin's id.
  table.in_group<ListStraysRequest, RecordDrillRequest>({kRead});
  table.in_group<ReadVolumeRequest>({kRead, kProtect});
  table.rule<CatalogueRequest>([](const Caller& caller, CatalogueRequest& request) {
    caller.needs(request.pin == PinId{} ? AnyOf{kSee} : kAnyUse, request.group);
  });
  table.rule<ReadLogRequest>([](const Caller& caller, ReadLogRequest& request) {
    caller.needs(request.without_writes ? kAnyUse : AnyOf{kRead}, request.group);
  });
  table.rule<CheckRequest>(
      [](const Caller& caller, CheckRequest& request) {
        caller.needs({kRead}, request.group);
        request.suspects.clear();
      },
      Table::hide<CheckRequest>);
}

void add_changes(Table& table) {
  table.open<ConfirmBucketRequest, RecordTokenRequest>();
  table.in_group<BeginRollbackRequest>({kRollBack, kProtect});
  table.in_group<CreateGroupRequest, DeleteGroupRequest, BuryGroupRequest, ReassignVolumeRequest,
                 GiveUpRequest, DismissAlertRequest, AcceptLossRequest, DeleteBookmarkRequest,
                 DropStraysRequest>({kManage});
  table.rule<SetPolicyRequest>(
      [](const Caller& caller, SetPolicyRequest& request) { caller.needs({kManage}, request.seen); });
  table.rule<OrderRequest>([](const Caller& caller, OrderRequest& request) {
    caller.needs(rights_for(request.order.kind), request.group);
  });
  table.rule<CreateBookmarkRequest>([](const Caller& caller, CreateBookmarkRequest& request) {
    caller.needs({request.scheduled ? kBookmark : right_to_name(request.name)}, request.group);
  });
  table.rule<PinBookmarkRequest>([](const Caller& caller, PinBookmarkRequest& request) {
    caller.needs({request.pinned ? right_to_name(request.name) : kManage}, request.group);
  });
  table.rule<TakeWarrantRequest>([](const Caller& caller, TakeWarrantRequest& request) {
    caller.needs(is_open_to_operators(request.subject) ? kAnyUse : AnyOf{kManage},
                 request.subject.substr(0, request.subject.find('@')));
  });
}

void add_hosts(Table& table) {
  table.open<AuditBypassRequest, StandByRequest, WasGroupDeletedRequest>();
  table.in_group<AttachRequest, WasVolumeRetiredRequest, DescribeRollbackRequest, RolledBackRequest,
                 ReportComparedRequest, NoteVouchRequest, PollOrdersRequest, FindPointRequest,
                 AwaitCommitRequest, ListChangesRequest>({kProtect});
  // A failure that it announces would count against the group.
  table.rule<AnnounceHostRequest>([](const Caller& caller, AnnounceHostRequest& request) {
    std::erase_if(request.announcement.volumes, [&](const auto& entry) {
      return !has_right(caller.who(), kProtect, entry.first.substr(0, entry.first.find('/')));
    });
  });
  table.rule<PinOriginRequest>([](const Caller& caller, PinOriginRequest& request) {
    caller.needs({request.point == bookmark_for_host(caller.who().name) ? kClone : kProtect}, request.group);
    caller.needs({kProtect}, request.user.substr(0, request.user.find('/')));
  });
  // The handlers of these check that the point was given to the caller.
  table.rule<ReadOriginRequest>([](const Caller& caller, ReadOriginRequest& request) {
    caller.needs({kClone, kProtect}, request.origin.group);
  });
  table.rule<UnpinOriginRequest>([](const Caller& caller, UnpinOriginRequest& request) {
    caller.needs({kClone, kProtect}, request.origin.group);
  });
  table.open<KeepPassRequest>();  // Only its caller knows a pass's id.
  table.rule<DigestVolumeRequest>([](const Caller& caller, DigestVolumeRequest& request) {
    caller.needs(request.origin ? AnyOf{kClone, kProtect} : AnyOf{kProtect}, request.group);
  });
}

}  // namespace

void admit_limited_callers(RpcServer& server, Directory& directory) {
  Table table(server, directory);
  add_status(table);
  add_reading(table);
  add_changes(table);
  add_hosts(table);
}

}  // namespace varve
