// The store keeps refusing this object, though it sends others: it has found the object rotten, or has
// archived it. That is damage to every reader. But the object may be sound and come back, so it is never
// taken for absent, and nothing deletes it on the strength of this.
#pragma once

#include "base/util/error.h"

namespace varve {

// Of an error only the code and the text survive a remote call, or a caller that adds its own words.
constexpr std::string_view kRefusalWords = "the store refuses that object for now";

constexpr std::string_view kBusyWords = "it asks to be tried again later";

// Whether the error comes of an ObjectRefused, in this process or another.
inline bool is_refusal(const Error& error) {
  return error.code() == ErrorCode::kDamaged &&
         std::string_view(error.what()).find(kRefusalWords) != std::string_view::npos;
}

// Whether the store gives as its reason that it is busy. No store is known to say that of a rotten object, so
// a reader waits as in an outage. A node does not, since it can store or rebuild what it cannot read.
inline bool is_busy_refusal(const Error& error) {
  return is_refusal(error) && std::string_view(error.what()).find(kBusyWords) != std::string_view::npos;
}

class ObjectRefused : public Error {
 public:
  explicit ObjectRefused(const Error& cause)
      : Error(is_refusal(cause) ? cause : Error(ErrorCode::kDamaged, "{}: {}", kRefusalWords, cause.what())) {
  }
};

}  // namespace varve
