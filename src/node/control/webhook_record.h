// The webhook as etcd keeps it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/util/time.h"
#include "clients/etcd/table.h"
#include "stored/format/cipher.h"

namespace varve::control {

struct Webhook {
  std::string url;
  Key secret{};
  std::string authority;  // PEM. If empty, the system's.
};

struct WebhookEvent {
  std::string id;
  Timestamp time;
  std::string body;
};

// What its sender has done, so that another node can go on from there.
struct WebhookProgress {
  uint64_t of = 0;                          // A checksum of the Webhook. Another one begins anew.
  uint64_t saves = 0;                       // Of two, the one with more is taken for the newer.
  std::map<std::string, std::string> told;  // By cause: its entry of `attention`, in JSON.
  std::vector<WebhookEvent> waiting;        // Oldest first.
  uint64_t dropped = 0;
  std::optional<Timestamp> delivered;
  std::string trouble;  // Of the last try, if that failed.
};

constexpr std::string_view kWebhookKey = "webhook/target";
constexpr std::string_view kProgressKey = "webhook/progress";

inline uint64_t sum_of(const Webhook& webhook) { return checksum(encode(webhook)); }

// Of that webhook, which has none yet if the stored one is another's.
inline Task<WebhookProgress> load_progress(Kv& kv, Webhook webhook) {
  WebhookProgress progress = (co_await load<WebhookProgress>(kv, std::string(kProgressKey))).value;
  co_return progress.of == sum_of(webhook) ? std::move(progress) : WebhookProgress{};
}

// The time of the oldest waiting event, if the last try failed.
inline Task<std::optional<Timestamp>> load_webhook_failure(Kv& kv) {
  const auto webhook = co_await load<Webhook>(kv, std::string(kWebhookKey));
  if (!webhook.exists()) co_return std::nullopt;
  const WebhookProgress progress = co_await load_progress(kv, webhook.value);
  if (progress.trouble.empty() || progress.waiting.empty()) co_return std::nullopt;
  co_return progress.waiting.front().time;
}

}  // namespace varve::control
