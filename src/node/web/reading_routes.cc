#include "base/util/units.h"
#include "clients/net/role.h"
#include "node/access/token.h"
#include "node/admin/host_report.h"
#include "node/admin/report_json.h"
#include "node/admin/trend.h"
#include "node/admin/visibility.h"
#include "node/web/metrics.h"
#include "node/web/routes.h"

namespace varve {
namespace {

using nlohmann::json;

json describe(const TrendPoint& point) {
  return {{"time", format_time(point.time)},
          {"lag_seconds", point.lag ? json(to_seconds(*point.lag)) : json()},
          {"backlog_bytes", point.lag ? json(point.backlog_bytes) : json()},
          {"write_rate", point.write_rate},
          {"reduction", point.reduction ? json(*point.reduction) : json()}};
}

json describe_each(const auto& items) {
  json list = json::array();
  for (const auto& item : items) list.push_back(describe(item));
  return list;
}

Task<ClusterReport> survey_for(ApiCall& call, SurveyOptions options = {}) {
  options.patience = kWebPatience;
  options.who = call.who;
  return survey(call.backend.cluster, options);
}

Task<WebResponse> get_description(ApiCall& /*call*/) {
  static const WebResponse kDescription = json_response(describe_api());
  co_return kDescription;
}

Task<WebResponse> get_session(ApiCall& call) {
  WebResponse response = json_response({{"name", call.who.name}, {"role", role_name(call.who.role)}});
  response.headers["set-cookie"] = session_cookie(call.token);
  co_return response;
}

Task<WebResponse> end_session(ApiCall& /*call*/) {
  WebResponse response = json_response(json::object());
  response.headers["set-cookie"] = session_cookie("; Max-Age=0");
  co_return response;
}

Task<WebResponse> get_metrics(ApiCall& call) {
  const ClusterReport report = co_await survey_for(call);
  std::vector<Credential> credentials;
  if (report.etcd_answered && !call.who.is_limited())
    credentials = co_await call.backend.cluster.call_any(ListCredentialsRequest{}, kWebPatience);
  co_return WebResponse{
      .headers = {{"content-type", "text/plain; version=0.0.4"}},
      .body = co_await offload(Pool::kBlocking, [&] { return format_metrics(report, credentials); })};
}

Task<WebResponse> get_status(ApiCall& call) {
  const ClusterReport report =
      co_await survey_for(call, {.with_history = call.request.query.contains("history")});
  co_return co_await large_json_response([&] { return describe(report); });
}

Task<WebResponse> list_groups(ApiCall& call) {
  const ClusterReport report =
      co_await survey_for(call, {.with_history = call.request.query.contains("history")});
  co_return co_await large_json_response([&] { return json(describe(report)["groups"]); });
}

Task<WebResponse> list_hosts(ApiCall& call) {
  auto enrolled = co_await call.backend.cluster.call_any(ListHostsRequest{}, kWebPatience);
  hide_from(call.who, enrolled);
  const ClusterReport report = co_await survey_for(call);
  co_return co_await large_json_response([&] { return describe_each(report_hosts(enrolled, report)); });
}

Task<WebResponse> get_trend(ApiCall& call) {
  const auto points = co_await fetch_trend(call.backend.cluster);
  co_return co_await large_json_response([&] { return describe_each(points); });
}

Task<WebResponse> get_audit(ApiCall& call) {
  const auto entries = co_await call.backend.cluster.call_any(ReadAuditRequest{1000}, kWebPatience);
  co_return co_await large_json_response([&] { return describe_each(entries); });
}

Task<WebResponse> get_group(ApiCall& call) {
  const ClusterReport report = co_await survey_for(call, {.group = call.group(), .with_history = true});
  co_return json_response(describe(report.groups.at(0), report));
}

Task<WebResponse> list_bookmarks(ApiCall& call) {
  co_return json_response(describe_each(
      co_await call.backend.cluster.call_leader(call.group(), ListBookmarksRequest{}, kWebPatience)));
}

Task<WebResponse> get_activity(ApiCall& call) {
  return call.backend.history.activity(call.group(), call.request);
}
Task<WebResponse> get_point(ApiCall& call) { return call.backend.history.point(call.group(), call.request); }

WebResponse while_authorised(WebResponse download, const ApiCall& call) {
  static constexpr Duration kCheckEvery = 1s;
  static constexpr Duration kPatienceForNodes = 2min;
  if (!download.next_piece) return download;
  download.next_piece = [&cluster = call.backend.cluster, next = std::move(download.next_piece),
                         check = CheckTokenRequest{token_id(call.token)},
                         checked = now()]() mutable -> Task<Bytes> {
    if (now() - checked > kCheckEvery) {
      co_await cluster.call_any(check, kPatienceForNodes);
      checked = now();
    }
    co_return co_await next();
  };
  return download;
}

Task<WebResponse> get_image(ApiCall& call) {
  co_return while_authorised(
      co_await call.backend.history.image(call.group(), call.names.at("volume"), call.request, call.who),
      call);
}

}  // namespace

std::vector<ApiRoute> reading_routes() {
  using enum ApiAccess;
  const std::vector<ApiField> history = {
      {"history", "string", "If present, each group's `restorable` is filled in"}};
  const std::vector<ApiField> point = {
      {"at", "string", "The point: latest, a bookmark, a time, position:N, or a while ago such as -15m",
       true},
      {"zone", "string", "For a time without one, such as Europe/Berlin"},
      {"unproven", "boolean", "Take a moment that is not shown to be exact"},
      {"or_earlier", "boolean", "If the point is refused, take the last exact one before it"}};
  return {
      {.method = "GET",
       .path = "/api/v1/openapi.json",
       .name = "getDescription",
       .summary = "This description",
       .access = kOpen,
       .handle = get_description},
      {.method = "GET",
       .path = "/api/v1/session",
       .name = "getSession",
       .summary = "The token's name and role. It also sets the console's cookie",
       .access = kToken,
       .handle = get_session},
      {.method = "DELETE",
       .path = "/api/v1/session",
       .name = "endSession",
       .summary = "Clear the console's cookie",
       .access = kOpen,
       .handle = end_session},
      {.method = "GET",
       .path = "/metrics",
       .name = "getMetrics",
       .summary = "The metrics, for Prometheus",
       .access = kToken,
       .right = Right::kSee,
       .reply = "text/plain",
       .handle = get_metrics},
      {.method = "GET",
       .path = "/api/v1/status",
       .name = "getStatus",
       .summary = "As `varve status --json`",
       .access = kToken,
       .right = Right::kSee,
       .query = history,
       .handle = get_status},
      {.method = "GET",
       .path = "/api/v1/hosts",
       .name = "listHosts",
       .summary = "As `varve host list --json`",
       .access = kToken,
       .right = Right::kSee,
       .reply = "object[]",
       .handle = list_hosts},
      {.method = "GET",
       .path = "/api/v1/trend",
       .name = "getTrend",
       .summary = "The last day's lag, backlog, rate of writes and reduction",
       .access = kToken,
       .right = Right::kSee,
       .reply = "object[]",
       .handle = get_trend},
      {.method = "GET",
       .path = "/api/v1/audit",
       .name = "getAudit",
       .summary = "The newest 1,000 entries of the audit log",
       .access = kCluster,
       .right = Right::kAdminister,
       .reply = "object[]",
       .handle = get_audit},
      {.method = "GET",
       .path = "/api/v1/groups",
       .name = "listGroups",
       .summary = "As `varve group list --json`",
       .access = kToken,
       .right = Right::kSee,
       .query = history,
       .reply = "Group[]",
       .handle = list_groups},
      {.method = "GET",
       .path = "/api/v1/groups/{group}",
       .name = "getGroup",
       .summary = "As `varve group show --json`",
       .access = kGroup,
       .right = Right::kSee,
       .reply = "Group",
       .handle = get_group},
      {.method = "GET",
       .path = "/api/v1/groups/{group}/bookmarks",
       .name = "listBookmarks",
       .summary = "The group's bookmarks",
       .access = kGroup,
       .right = Right::kSee,
       .reply = "Bookmark[]",
       .handle = list_bookmarks},
      {.method = "GET",
       .path = "/api/v1/groups/{group}/activity",
       .name = "getActivity",
       .summary = "As `varve history --json`",
       .access = kGroup,
       .right = Right::kSee,
       .query = {{"since", "string", "A time"}, {"step", "string", "A duration, such as 1m"}},
       .handle = get_activity},
      {.method = "GET",
       .path = "/api/v1/groups/{group}/point",
       .name = "getPoint",
       .summary = "A point's exact time and its volumes, or why it cannot be restored",
       .access = kGroup,
       .right = Right::kSee,
       .query = point,
       .handle = get_point},
      {.method = "GET",
       .path = "/api/v1/groups/{group}/images/{volume}",
       .name = "getImage",
       .summary = "A volume's bytes at a point. It takes a Range",
       .access = kGroup,
       .right = Right::kRead,
       .query = point,
       .reply = "application/octet-stream",
       .handle = get_image},
  };
}

}  // namespace varve
