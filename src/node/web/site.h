// What a node serves over HTTPS: the console, the API of docs/api.md, and the metrics. It is an ordinary
// client of the cluster, so every node gives the same answers. All but the console's own files need a token,
// and no request changes the cluster.
#pragma once

#include "node/web/history_api.h"

namespace varve {

class Site {
 public:
  // `cluster` has a node's credentials.
  Site(ClusterClient& cluster, Bucket bucket) : cluster_(cluster), history_(cluster, bucket) {}

  Task<WebResponse> answer(WebRequest request);

 private:
  Task<WebResponse> route(const WebRequest& request);
  Task<Identity> authenticate(const WebRequest& request);
  WebResponse while_authorised(WebResponse download, const WebRequest& request);
  Task<WebResponse> about_group(const WebRequest& request, const Identity& who);
  Task<WebResponse> metrics();

  ClusterClient& cluster_;
  HistoryApi history_;
};

}  // namespace varve
