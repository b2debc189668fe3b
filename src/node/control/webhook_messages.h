// For administrators. Any node answers these.
#pragma once

#include "node/control/webhook_record.h"
#include "protocol/warrant.h"

namespace varve::control {

constexpr std::string_view kWebhookSubject = "/webhook";  // Of its warrant.

struct SetWebhookRequest {
  static constexpr std::string_view kMethod = "control.set_webhook";
  using Reply = Done;
  std::optional<Webhook> webhook;  // None to remove it.
  Warrant warrant;
};

// The secret is never given out again.
struct WebhookNews {
  std::string url;  // Empty if there is none.
  uint64_t waiting = 0;
  uint64_t dropped = 0;
  std::optional<Timestamp> delivered;
  std::string trouble;
};

struct ShowWebhookRequest {
  static constexpr std::string_view kMethod = "control.show_webhook";
  using Reply = WebhookNews;
};

// Sends one event of the type `test`, once. Throws kFailed unless it is accepted.
struct TestWebhookRequest {
  static constexpr std::string_view kMethod = "control.test_webhook";
  using Reply = Done;
};

}  // namespace varve::control
