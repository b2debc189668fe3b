#pragma once

#include <nlohmann/json.hpp>

#include "base/runtime/offload.h"
#include "node/web/https_server.h"

namespace varve {

// How long an HTTP request waits for the cluster.
constexpr Duration kWebPatience = 5s;

inline bool is_set(const WebRequest& request, const std::string& flag) {
  const std::string word = request.query.contains(flag) ? request.parameter(flag) : "false";
  if (word != "true" && word != "false")
    throw Error(ErrorCode::kUsage, "{} is true or false, not {:?}", flag, word);
  return word == "true";
}

inline WebResponse json_response(const nlohmann::json& body) {
  return {.headers = {{"content-type", "application/json"}},
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
}

// For a body that is too much work for the loop, which carries hosts' writes.
Task<WebResponse> large_json_response(auto make) {
  return offload(Pool::kBlocking, [make] { return json_response(make()); });
}

}  // namespace varve
