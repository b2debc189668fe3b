// Tells the cluster's webhook of each change in what needs attention: in order, and at least once.
//
// The first node by name that answers is the sender. It needs etcd only to hand its progress on, so an outage
// of etcd is told too.
#pragma once

#include <nlohmann/json.hpp>

#include "node/access/audit_log.h"
#include "node/control/webhook_messages.h"
#include "protocol/directory.h"

namespace varve::control {

class WebhookService {
 public:
  struct Parts {
    NodeName self;
    Kv& kv;
    Directory& directory;
    ClusterClient& cluster;
    AuditLog& audit;
  };

  WebhookService(Parts parts, RpcServer& server);

 private:
  Task<Done> set(Identity caller, SetWebhookRequest request);
  Task<WebhookNews> show();
  Task<Done> test();

  WebhookEvent make_event(std::string_view type, nlohmann::json body) const;
  Task<bool> is_first_alive();
  Task<> look();
  Task<> watch();
  Task<> send_oldest();
  Task<> catch_up(uint64_t of);
  Task<> save();

  Parts parts_;
  Mirror<Webhook> webhook_;
  WebhookProgress progress_;
  bool is_sender_ = false;
  uint64_t saved_ = 0;
  Duration back_off_{};
  Signal news_;
  Semaphore saving_{1};
  Scope tasks_;
};

}  // namespace varve::control
