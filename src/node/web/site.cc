#include "node/web/site.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>

#include "base/util/names.h"
#include "config/suggestion.h"
#include "node/access/token.h"
#include "node/web/console_files.h"
#include "protocol/access_messages.h"

namespace varve {
namespace {

using nlohmann::json;
using Names = std::map<std::string, std::string>;

constexpr std::string_view kBearer = "Bearer ";
constexpr std::string_view kCookie = "__Host-varve=";

bool only_reads(const WebRequest& request) { return request.method == "GET" || request.method == "HEAD"; }

std::string token_of(const WebRequest& request) {
  if (const std::string header = request.header("authorization"); header.starts_with(kBearer)) {
    return header.substr(kBearer.size());
  }
  const std::string cookies = request.header("cookie");
  const size_t start = cookies.find(kCookie);
  if (start == std::string::npos) return "";
  return cookies.substr(start + kCookie.size(), cookies.find(';', start) - start - kCookie.size());
}

// A browser sends the console's cookie with requests that other pages make it send, even from another port of
// this machine. It also says where each came from, in headers that no page can set.
void require_own_origin(const WebRequest& request) {
  const bool has_only_cookie =
      !request.header("authorization").starts_with(kBearer) && !token_of(request).empty();
  bool is_own = !has_only_cookie;
  if (request.headers.contains("sec-fetch-site")) {
    is_own = request.header("sec-fetch-site") == "same-origin";
  } else if (request.headers.contains("origin")) {
    is_own = request.header("origin") == "https://" + request.header("host");
  }
  if (!is_own) {
    throw Error(ErrorCode::kDenied,
                "only the console's own pages may change something from a browser, or with its cookie");
  }
}

unsigned status_of(ErrorCode code, const WebRequest& request) {
  switch (code) {
    case ErrorCode::kUsage:
      return 400;
    case ErrorCode::kDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kInGap:
    case ErrorCode::kExists:
      return 409;
    case ErrorCode::kNotRetained:
      return 410;
    case ErrorCode::kUnavailable:
      return 503;
    case ErrorCode::kFailed:
    case ErrorCode::kFenced:
      return only_reads(request) ? 500 : 409;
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

std::optional<Names> match(std::string_view pattern, const std::vector<std::string>& path) {
  std::vector<std::string> parts;
  boost::split(parts, pattern.substr(1), [](char letter) { return letter == '/'; });
  if (parts.size() != path.size()) return std::nullopt;
  Names names;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (parts[i].starts_with('{')) {
      names[parts[i].substr(1, parts[i].size() - 2)] = path[i];
    } else if (parts[i] != path[i]) {
      return std::nullopt;
    }
  }
  return names;
}

// A misspelt `dry_run` or `pinned` must not pass in silence.
const ApiField& find_field(const std::vector<ApiField>& fields, const std::string& name,
                           std::string_view place) {
  std::vector<std::string> known;
  for (const ApiField& field : fields) {
    if (field.name == name) return field;
    known.emplace_back(field.name);
  }
  throw Error(ErrorCode::kUsage, "{:?} does not belong in the {}{}", name, place, suggestion(name, known));
}

bool has_type(const json& value, std::string_view type) {
  if (!type.ends_with("[]"))
    return std::isupper(type.front()) != 0 ? value.is_object() : value.type_name() == type;
  type.remove_suffix(2);
  return value.is_array() &&
         std::all_of(value.begin(), value.end(), [&](const json& item) { return has_type(item, type); });
}

json read_body(const ApiRoute& route, const std::string& text) {
  constexpr int kDeepest = 4;
  const auto limit_depth = [](int depth, json::parse_event_t, const json&) {
    if (depth > kDeepest) throw Error(ErrorCode::kUsage, "the body is nested too deeply");
    return true;
  };
  json body = text.empty() ? json::object() : json::parse(text, limit_depth, false);
  if (!body.is_object()) throw Error(ErrorCode::kUsage, "the body must be an object in JSON");
  for (const auto& [name, value] : body.items()) {
    const std::string_view type = find_field(route.body, name, "body").type;
    if (!has_type(value, type)) throw Error(ErrorCode::kUsage, "{} must be of the type {}", name, type);
  }
  for (const ApiField& field : route.body) {
    if (field.is_required && !body.contains(field.name))
      throw Error(ErrorCode::kUsage, "the body needs {:?}. {}", field.name, field.help);
  }
  return body;
}

}  // namespace

const std::vector<ApiRoute>& api_routes() {
  static const std::vector<ApiRoute> kRoutes = [] {
    std::vector<ApiRoute> all = reading_routes();
    std::ranges::move(acting_routes(), std::back_inserter(all));
    return all;
  }();
  return kRoutes;
}

std::string session_cookie(std::string_view value) {
  return fmt::format("{}{}; Path=/; Secure; HttpOnly; SameSite=Strict", kCookie, value);
}

Task<WebResponse> Site::answer(WebRequest request) {
  WebResponse response;
  try {
    response = co_await route(request);
  } catch (const Error& error) {
    response = refusal(error, status_of(error.code(), request));
  } catch (const std::exception& fault) {
    spdlog::error("an HTTP request failed unexpectedly: {}", fault.what());
    response = refusal({ErrorCode::kFailed, "the node failed to answer: {}", fault.what()}, 500);
  }
  response.headers.insert(
      {{"content-security-policy",
        "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
       {"x-content-type-options", "nosniff"},
       {"referrer-policy", "no-referrer"},
       {"cache-control", "no-store"}});
  co_return response;
}

Task<WebResponse> Site::route(const WebRequest& request) {
  if (request.is_too_large) co_return refusal({ErrorCode::kUsage, "the body is too large"}, 413);
  const std::string_view method = only_reads(request) ? "GET" : std::string_view(request.method);
  std::set<std::string_view> allowed;
  for (const ConsoleFile& file : kConsoleFiles) {
    if (request.path.size() > 1 || file.name != (request.path.empty() ? "index.html" : request.path[0]))
      continue;
    allowed.insert("GET");
    if (method != "GET") break;
    co_return WebResponse{.headers = {{"content-type", std::string(file.type)}},
                          .body = std::string(file.content)};
  }
  for (const ApiRoute& route : api_routes()) {
    const std::optional<Names> names = match(route.path, request.path);
    if (!names) continue;
    allowed.insert(route.method);
    if (route.method != method) continue;
    ApiCall call{.backend = backend_, .request = request, .token = token_of(request), .names = *names};
    co_return co_await serve(route, std::move(call));
  }
  if (allowed.empty()) throw Error(ErrorCode::kNotFound, "there is no such page");
  WebResponse response = refusal({ErrorCode::kUsage, "this takes only {}", fmt::join(allowed, " and ")}, 405);
  response.headers["allow"] = fmt::to_string(fmt::join(allowed, ", "));
  co_return response;
}

Task<WebResponse> Site::serve(const ApiRoute& route, ApiCall call) {
  const WebRequest& request = call.request;
  if (!only_reads(request)) require_own_origin(request);
  if (route.access != ApiAccess::kOpen) {
    try {
      if (call.token.empty()) throw Error(ErrorCode::kDenied, "this needs a token: `varve token` makes one");
      call.who = co_await backend_.cluster.call_any(CheckTokenRequest{token_id(call.token)}, kWebPatience);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDenied) throw;
      co_return refusal(error, 401);
    }
  }
  if (call.names.contains("group")) check_name("group", call.group());
  if (route.access == ApiAccess::kGroup) require_right(call.who, route.right, call.group());
  if (route.access == ApiAccess::kCluster) require_right(call.who, route.right);
  if (!only_reads(request)) {
    for (const auto& [name, value] : request.query) find_field(route.query, name, "query");
    call.body = read_body(route, request.body);
  }
  co_return co_await route.handle(call);
}

}  // namespace varve
