// Operators get the encryption key in order to restore, so that an object opens does not show who stored it.
// Each upload therefore carries a signature in its metadata, under a key that only the nodes and the recovery
// kit have. Only readers of the bucket's past ask for it. See docs/design/locks.md.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/util/time.h"

namespace varve {

constexpr const char* kSignatureHeader = "x-amz-meta-varve-signature";

using ObjectSigningKey = std::array<uint8_t, 32>;

struct SignedObject {
  Timestamp not_before;  // The last date that the store had told its writer. It is kept in whole seconds.
  std::string sha256;    // In hexadecimal.
};

// `name` is the object's key, without the cluster's prefix.
std::string sign_object(const ObjectSigningKey& key, std::string_view name, const SignedObject& object);

// Nothing unless sign_object() has made it, with this key and for this name.
std::optional<SignedObject> open_signature(const ObjectSigningKey& key, std::string_view name,
                                           std::string_view signature);

}  // namespace varve
