// Whether the store has an object.
#pragma once

#include "clients/s3/object_refused.h"
#include "clients/s3/object_store.h"

namespace varve {

enum class Lookup : uint8_t { kAbsent, kSent, kRefused };

// Asks for the object's last byte. Throws if the answer is not known yet.
inline Task<Lookup> look_for(ObjectStore& store, std::string key, Urgency urgency = Urgency::kMetadata) {
  try {
    const std::optional<Bytes> last = co_await store.get_tail(std::move(key), 1, urgency);
    co_return last ? Lookup::kSent : Lookup::kAbsent;
  } catch (const ObjectRefused&) {
    co_return Lookup::kRefused;
  }
}

}  // namespace varve
