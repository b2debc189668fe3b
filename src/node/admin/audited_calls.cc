#include "node/admin/audited_calls.h"

#include "base/util/units.h"
#include "clients/net/role.h"
#include "config/pki.h"
#include "node/admin/report_json.h"
#include "node/collect/messages.h"
#include "protocol/bypass_messages.h"
#include "protocol/digest_messages.h"
#include "protocol/history_messages.h"
#include "protocol/log_messages.h"
#include "protocol/order_messages.h"
#include "protocol/origin_messages.h"
#include "protocol/report_messages.h"
#include "protocol/stray_messages.h"

namespace varve {
namespace {

struct Deed {
  std::string action;  // Empty if this call is not worth recording.
  std::string detail;
};

template <class Request>
void record(RpcServer& server, AuditLog& audit,
            std::function<Deed(const Request&, const typename Request::Reply&)> describe) {
  server.after<Request>(
      [&audit, describe](Identity caller, Request request, typename Request::Reply reply) -> Task<> {
        const Deed deed = describe(request, reply);
        if (!deed.action.empty()) co_await audit.record(caller, deed.action, deed.detail);
      });
}

std::string name_of(Directory& directory, GroupId id) {
  for (const auto& [name, group] : directory.groups().all()) {
    if (group.id == id) return name;
  }
  return fmt::to_string(id.value);
}

// A host must not be able to push the other entries out, so it waits between two of its own.
void hear_of_bypasses(RpcServer& server, AuditLog& audit) {
  const auto next = std::make_shared<std::map<std::string, Instant>>();
  server.handle<AuditBypassRequest>(
      {Role::kHost}, [&audit, next](Identity host, AuditBypassRequest request) -> Task<Done> {
        Instant& allowed = next->try_emplace(host.name, now()).first->second;
        if (now() < allowed) throw Error(ErrorCode::kUnavailable, "that host has just reported a bypass");
        allowed = now() + 10s;
        const BypassAct& act = request.act;
        co_await audit.record(
            host, "bypass",
            fmt::format("by {} at {}: {}", act.user, format_time(act.at), fmt::join(act.groups, ", ")));
        co_return Done{};
      });
}

}  // namespace

void audit_calls(RpcServer& server, AuditLog& audit, Directory& directory) {
  hear_of_bypasses(server, audit);
  const auto group = [&directory](const auto& request) { return name_of(directory, request.group); };
  // Every command that reads history through the cluster begins with this call.
  record<BucketKeyRequest>(server, audit,
                           [](auto& request, auto&) { return Deed{"read-history", request.purpose}; });

  record<PinOriginRequest>(server, audit, [](auto& request, auto&) {
    return Deed{"read-history",
                fmt::format("protect {} from {}/{}@{}{}", request.user, request.group, request.volume,
                            request.point, request.accepts_unproven ? " --unproven" : "")};
  });
  record<FindPointRequest>(server, audit, [](auto& request, auto&) {
    if (!request.accepts_unproven) return Deed{};
    return Deed{"read-history", fmt::format("protect from {}@{} --unproven", request.group, request.point)};
  });
  record<CreateBookmarkRequest>(server, audit, [=](auto& request, auto& made) {
    if (!request.name.starts_with(bookmark_for_host(""))) return Deed{};
    return Deed{"grant-point",
                fmt::format("{}@{}, at {}", group(request), request.name, format_time(made.time))};
  });

  record<CreateGroupRequest>(server, audit, [](auto& request, auto&) {
    return Deed{"create-group", request.group.name + ": " + format_policy(request.group.policy)};
  });
  record<SetPolicyRequest>(server, audit, [](auto& request, auto&) {
    return Deed{"set-policy", fmt::format("{}: {} (was {})", request.seen.name, format_policy(request.policy),
                                          format_policy(request.seen.policy))};
  });
  record<DeleteGroupRequest>(server, audit,
                             [](auto& request, auto&) { return Deed{"delete-group", request.group.name}; });
  record<AdoptRequest>(server, audit, [](auto& request, auto& reply) {
    if (request.dry_run || !reply.report || reply.report->was_ours) return Deed{};
    const bool starts_over = reply.report->found == AdoptReport::Found::kEmpty;
    return Deed{starts_over ? "start-over" : "adopt-bucket",
                fmt::format("{} groups", reply.report->groups.size())};
  });
  record<MoveLogRequest>(server, audit, [=](auto& request, auto&) {
    return Deed{"move-group", fmt::format("{} to {}", group(request), fmt::join(request.copies, ", "))};
  });
  record<AcceptLossRequest>(server, audit, [=](auto& request, auto&) {
    return Deed{"accept-loss", fmt::format("{} from record {}", group(request), request.record)};
  });
  record<DropStraysRequest>(server, audit,
                            [=](auto& request, auto&) { return Deed{"drop-strays", group(request)}; });
  record<ReassignVolumeRequest>(server, audit, [=](auto& request, auto&) {
    const std::string volume = group(request) + "/" + request.volume;
    return request.host ? Deed{"move-volume", volume + " to " + *request.host}
                        : Deed{"retire-volume", volume};
  });
  record<BeginRollbackRequest>(server, audit, [=](auto& request, auto&) {
    return Deed{"begin-rollback",
                fmt::format("{} to {}", group(request), format_time(request.rollback.target_time))};
  });
  record<GiveUpRequest>(server, audit, [=](auto& request, auto&) {
    return Deed{"give-up-host", request.host + " in " + group(request)};
  });
  // At the first of its calls, since the job goes on if its command is interrupted.
  record<CollectRequest>(server, audit, [jobs = std::set<uint64_t>()](auto& request, auto&) mutable {
    const uint64_t lost = ObjectSet(request.accepted_losses).size();
    if (request.dry_run || lost == 0 || !jobs.insert(request.token).second) return Deed{};
    return Deed{"accept-lost-objects", format_count(lost, "object")};
  });
  record<DismissAlertRequest>(server, audit, [=](auto& request, auto&) {
    return Deed{"dismiss-alert", fmt::format("{}/{}, raised at {}", group(request), request.volume,
                                             format_time(request.raised))};
  });
  record<OrderRequest>(
      server, audit, [=, repairs = std::set<uint64_t>()](auto& request, auto& status) mutable {
        static const std::map<OrderKind, std::string> kActions = {{OrderKind::kRollBack, "rollback"},
                                                                  {OrderKind::kResize, "resize-volume"},
                                                                  {OrderKind::kRepair, "repair-volume"}};
        const auto action = kActions.find(request.order.kind);
        // It goes on if its command is interrupted. A rollback's beginning has its own call.
        if (request.order.kind == OrderKind::kRepair && !status.done &&
            repairs.insert(request.order.id).second)
          return Deed{"begin-repair", group(request) + "/" + request.volume};
        if (status.done) repairs.erase(request.order.id);
        if (action == kActions.end() || !status.done) return Deed{};
        return Deed{action->second, fmt::format("{}/{}{}", group(request), request.volume,
                                                status.error ? " failed: " + status.message : "")};
      });
  record<PinBookmarkRequest>(server, audit, [=](auto& request, auto&) {
    return Deed{request.pinned ? "pin-bookmark" : "unpin-bookmark", group(request) + "@" + request.name};
  });
  record<DeleteBookmarkRequest>(server, audit, [=](auto& request, auto&) {
    return Deed{"delete-bookmark", group(request) + "@" + request.name};
  });

  record<ChangeNodeRequest>(server, audit, [](auto& request, auto&) {
    if (request.change == NodeChange::kRemove) return Deed{"remove-node", request.node};
    return Deed{request.change == NodeChange::kDrain ? "drain-node" : "add-node", request.node};
  });
  record<RecordCertificateRequest>(server, audit, [](auto& request, auto&) {
    const CertificateFacts facts = inspect_certificate(request.certificate);
    return Deed{"issue-certificate",
                fmt::format("{} {} {}", facts.subject.role, facts.subject.name, facts.serial)};
  });
  record<RecordTokenRequest>(server, audit, [](auto&, auto& token) {
    return Deed{"issue-token", fmt::format("{} {} until {}", role_name(token.holder.role), token.id,
                                           format_time(token.expires))};
  });
  record<RevokeRequest>(server, audit,
                        [](auto& request, auto&) { return Deed{"revoke", request.holder_or_id}; });
}

}  // namespace varve
