// What a node serves over HTTPS: the console, the API of docs/api.md, and the metrics. It is an ordinary
// client of the cluster, so every node gives the same answers. All but the console's own files and the API's
// description need a token.
#pragma once

#include "node/web/routes.h"

namespace varve {

class Site {
 public:
  // `cluster` has a node's credentials.
  Site(ClusterClient& cluster, Bucket bucket) : backend_{cluster, {cluster, bucket}} {}

  Task<WebResponse> answer(WebRequest request);

 private:
  Task<WebResponse> route(const WebRequest& request);
  Task<WebResponse> serve(const ApiRoute& route, ApiCall call);

  ApiBackend backend_;
};

}  // namespace varve
