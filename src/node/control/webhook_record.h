// The webhook as etcd keeps it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/util/time.h"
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

}  // namespace varve::control
