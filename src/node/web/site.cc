#include "node/web/site.h"

#include "base/util/names.h"
#include "base/util/units.h"
#include "clients/net/role.h"
#include "node/access/token.h"
#include "node/admin/host_report.h"
#include "node/admin/report_json.h"
#include "node/admin/trend.h"
#include "node/web/console_files.h"
#include "node/web/metrics.h"

namespace varve {
namespace {

using nlohmann::json;
using UrlPath = std::vector<std::string>;

constexpr std::string_view kCookie = "__Host-varve=";
constexpr std::string_view kCookieRules = "; Path=/; Secure; HttpOnly; SameSite=Strict";

std::string token_of(const WebRequest& request) {
  constexpr std::string_view kBearer = "Bearer ";
  if (const std::string header = request.header("authorization"); header.starts_with(kBearer)) {
    return header.substr(kBearer.size());
  }
  const std::string cookies = request.header("cookie");
  const size_t start = cookies.find(kCookie);
  if (start == std::string::npos) return "";
  return cookies.substr(start + kCookie.size(), cookies.find(';', start) - start - kCookie.size());
}

void require_role(const Identity& who, Role least) {
  if (who.role > least) throw Error(ErrorCode::kDenied, "this needs the role {}", role_name(least));
}

unsigned status_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::kUsage:
      return 400;
    case ErrorCode::kDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kInGap:
      return 409;
    case ErrorCode::kNotRetained:
      return 410;
    case ErrorCode::kUnavailable:
      return 503;
    default:
      return 500;
  }
}

WebResponse refusal(const Error& error, unsigned status) {
  WebResponse response = json_response({{"error", error.what()}, {"exit_code", exit_code_of(error.code())}});
  response.status = status;
  if (status == 401) response.headers["www-authenticate"] = "Bearer";
  return response;
}

WebResponse with_cookie(WebResponse response, const std::string& value) {
  response.headers["set-cookie"] = fmt::format("{}{}{}", kCookie, value, kCookieRules);
  return response;
}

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

}  // namespace

Task<WebResponse> Site::answer(WebRequest request) {
  WebResponse response;
  try {
    response = co_await route(request);
  } catch (const Error& error) {
    response = refusal(error, status_of(error.code()));
  }
  response.headers.insert(
      {{"content-security-policy",
        "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
       {"x-content-type-options", "nosniff"},
       {"referrer-policy", "no-referrer"},
       {"cache-control", "no-store"}});
  co_return response;
}

Task<Identity> Site::authenticate(const WebRequest& request) {
  const std::string token = token_of(request);
  if (token.empty()) throw Error(ErrorCode::kDenied, "this needs a token: `varve token` makes one");
  co_return co_await cluster_.call_any(CheckTokenRequest{token_id(token)}, kWebPatience);
}

WebResponse Site::while_authorised(WebResponse download, const WebRequest& request) {
  static constexpr Duration kCheckEvery = 1s;
  static constexpr Duration kPatienceForNodes = 2min;
  if (!download.next_piece) return download;
  download.next_piece = [this, next = std::move(download.next_piece),
                         check = CheckTokenRequest{token_id(token_of(request))},
                         checked = now()]() mutable -> Task<Bytes> {
    if (now() - checked > kCheckEvery) {
      co_await cluster_.call_any(check, kPatienceForNodes);
      checked = now();
    }
    co_return co_await next();
  };
  return download;
}

Task<WebResponse> Site::route(const WebRequest& request) {
  const UrlPath& path = request.path;
  const bool is_session = path == UrlPath{"api", "v1", "session"};
  if (is_session && request.method == "DELETE")
    co_return with_cookie(json_response(json::object()), "; Max-Age=0");
  if (request.method != "GET" && request.method != "HEAD")
    co_return refusal({ErrorCode::kUsage, "only GET is served"}, 405);
  for (const ConsoleFile& file : kConsoleFiles) {
    if (path.size() > 1 || file.name != (path.empty() ? "index.html" : path[0])) continue;
    co_return WebResponse{.headers = {{"content-type", std::string(file.type)}},
                          .body = std::string(file.content)};
  }

  Identity who;
  try {
    who = co_await authenticate(request);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDenied) throw;
    co_return refusal(error, 401);
  }
  if (is_session)
    co_return with_cookie(json_response({{"name", who.name}, {"role", role_name(who.role)}}),
                          token_of(request));
  if (path == UrlPath{"metrics"}) co_return co_await metrics();
  if (path == UrlPath{"api", "v1", "status"}) {
    const ClusterReport report = co_await survey(
        cluster_, {.with_history = request.query.contains("history"), .patience = kWebPatience});
    co_return co_await large_json_response([&] { return describe(report); });
  }
  if (path == UrlPath{"api", "v1", "hosts"}) {
    const auto enrolled = co_await cluster_.call_any(ListHostsRequest{}, kWebPatience);
    const ClusterReport report = co_await survey(cluster_, {.patience = kWebPatience});
    co_return co_await large_json_response([&] { return describe_each(report_hosts(enrolled, report)); });
  }
  if (path == UrlPath{"api", "v1", "trend"}) {
    const auto points = co_await fetch_trend(cluster_);
    co_return co_await large_json_response([&] { return describe_each(points); });
  }
  if (path == UrlPath{"api", "v1", "audit"}) {
    require_role(who, Role::kAdmin);
    const auto entries = co_await cluster_.call_any(ReadAuditRequest{1000}, kWebPatience);
    co_return co_await large_json_response([&] { return describe_each(entries); });
  }
  if (path.size() >= 4 && UrlPath(path.begin(), path.begin() + 3) == UrlPath{"api", "v1", "groups"}) {
    co_return co_await about_group(request, who);
  }
  throw Error(ErrorCode::kNotFound, "there is no such page");
}

Task<WebResponse> Site::about_group(const WebRequest& request, const Identity& who) {
  const std::string& group = request.path[3];
  const UrlPath rest(request.path.begin() + 4, request.path.end());
  check_name("group", group);
  if (rest.empty()) {
    const ClusterReport report =
        co_await survey(cluster_, {.group = group, .with_history = true, .patience = kWebPatience});
    co_return json_response(describe(report.groups.at(0), report));
  }
  if (rest == UrlPath{"bookmarks"}) {
    co_return json_response(
        describe_each(co_await cluster_.call_leader(group, ListBookmarksRequest{}, kWebPatience)));
  }
  if (rest == UrlPath{"activity"}) co_return co_await history_.activity(group, request);
  if (rest == UrlPath{"point"}) co_return co_await history_.point(group, request);
  if (rest.size() == 2 && rest[0] == "images") {
    require_role(who, Role::kOperator);
    co_return while_authorised(co_await history_.image(group, rest[1], request, who), request);
  }
  throw Error(ErrorCode::kNotFound, "there is no such page");
}

Task<WebResponse> Site::metrics() {
  const ClusterReport report = co_await survey(cluster_, {.patience = kWebPatience});
  std::vector<Credential> credentials;
  if (report.etcd_answered) credentials = co_await cluster_.call_any(ListCredentialsRequest{}, kWebPatience);
  co_return WebResponse{
      .headers = {{"content-type", "text/plain; version=0.0.4"}},
      .body = co_await offload(Pool::kBlocking, [&] { return format_metrics(report, credentials); })};
}

}  // namespace varve
