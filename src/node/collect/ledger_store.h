// The objects of the ledger. Each is written once, under a random name, by a collection that may not live to
// refer to it. Any may be lost: what it held is then worked out again.
#pragma once

#include "base/runtime/offload.h"
#include "base/util/codec.h"
#include "clients/etcd/kv.h"
#include "stored/catalogue/envelope.h"
#include "stored/format/bucket.h"

namespace varve {

constexpr std::string_view kLedgerPrefix = "ledger/";

// Says which ledger a collection began from, and sorts after the batch of every earlier one.
inline std::string ledger_batch(uint32_t era, Revision revision) {
  return fmt::format("{:04x}{:012x}", era, revision.value);
}

inline std::string new_ledger_key(std::string_view batch) {
  return fmt::format("{}{}-{:016x}", kLedgerPrefix, batch, runtime().random());
}

template <class T>
Task<> put_ledger_object(Bucket bucket, std::string key, const T& value) {
  Chain stored{co_await offload(Pool::kCompute, [&] { return wrap(bucket.key, key, encode(value)); })};
  co_await bucket.store.put(std::move(key), std::move(stored), Urgency::kMetadata);
}

// Nothing if it is missing or damaged.
template <class T>
Task<std::optional<T>> get_ledger_object(Bucket bucket, std::string key) {
  try {
    const std::optional<Bytes> stored = co_await bucket.store.get(key, Urgency::kMetadata);
    if (!stored) co_return std::nullopt;
    co_return co_await offload(Pool::kCompute, [&] { return decode<T>(unwrap(bucket.key, key, *stored)); });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  co_return std::nullopt;
}

}  // namespace varve
