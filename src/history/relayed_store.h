// The store, read through the cluster's nodes by someone who has no credentials for it.
#pragma once

#include "clients/s3/object_refused.h"
#include "history/reading_store.h"
#include "protocol/cluster_client.h"

namespace varve {

class RelayedStore : public ReadingStore {
 public:
  explicit RelayedStore(ClusterClient& cluster) : cluster_(cluster) {}

 private:
  // Longer than a node goes on retrying the store.
  static constexpr Duration kPatience = 90s;

  // Of a node's error only the code and the text arrive. A node that has just started cannot tell a wrong
  // bucket from one that is away, as a reader can that has had an answer.
  Task<std::optional<Bytes>> read(ReadObjectRequest request) override {
    try {
      std::optional<Bytes> content =
          co_await cluster_.call_any_able(std::move(request), kPatience, Lane::kBulk);
      has_answered_ = true;
      co_return content;
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kDamaged) throw ObjectRefused(error);
      if (error.code() != ErrorCode::kFailed || !has_answered_) throw;
      throw Error(ErrorCode::kUnavailable, "{}", error.what());
    }
  }

  ClusterClient& cluster_;
  bool has_answered_ = false;
};

}  // namespace varve
