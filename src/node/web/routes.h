// The routes of the HTTP API. Each is declared once: Site matches and checks a request by its declaration,
// and the OpenAPI description is made from the same.
#pragma once

#include "node/access/rights.h"
#include "node/control/delegates.h"
#include "node/web/history_api.h"

namespace varve {

struct ApiBackend {
  ClusterClient& cluster;  // With the node's rights.
  HistoryApi history;
  control::Delegates delegates{cluster};
};

struct ApiCall {
  ApiBackend& backend;
  const WebRequest& request;
  std::string token;
  Identity who;
  std::map<std::string, std::string> names;  // What stands in the path for {group} and the like.
  nlohmann::json body;                       // An object with only the route's fields, each of its type.

  const std::string& group() const { return names.at("group"); }
};

struct ApiField {
  std::string_view name;
  std::string_view
      type;  // As JSON Schema calls it, or the name of a schema in openapi.cc, which is an object.
  std::string_view help;
  bool is_required = false;
};

enum class ApiAccess : uint8_t {
  kOpen,     // Needs no token.
  kToken,    // Any good token. The handler shows or does only what its holder may.
  kGroup,    // The route's right, in the group that the path names.
  kCluster,  // The route's right, in all groups.
};

struct ApiRoute {
  std::string_view method;
  std::string_view path;
  std::string_view name;  // Programs that are made from the description call it by this.
  std::string_view summary;
  ApiAccess access = ApiAccess::kCluster;
  Right right = Right::kAdminister;
  std::vector<ApiField> query;  // A route that changes something refuses any other, here and in the body.
  std::vector<ApiField> body;
  bool takes_key = false;  // An Idempotency-Key.
  unsigned status = 200;
  std::string_view reply = "object";  // A type as in ApiField, or a media type.
  Task<WebResponse> (*handle)(ApiCall&) = nullptr;
};

std::vector<ApiRoute> reading_routes();
std::vector<ApiRoute> acting_routes();
const std::vector<ApiRoute>& api_routes();  // All of them.

nlohmann::json describe_api();

// The header that gives the console's browser this cookie.
std::string session_cookie(std::string_view value);

}  // namespace varve
