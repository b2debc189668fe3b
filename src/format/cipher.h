// Encrypts and authenticates everything that goes to the store.
#pragma once

#include <array>
#include <string_view>

#include "base/bytes.h"

namespace varve {

using Key = std::array<uint8_t, 32>;

// A version byte, a nonce and a tag.
constexpr size_t kCipherOverhead = 1 + 12 + 16;

// HMAC-SHA-256 of `purpose` under `key`.
Key derive_key(const Key& key, std::string_view purpose);

// AES-256-GCM under a key derived from `place`, which names where the result is stored, so that bytes
// read from any other place fail to open. Any thread may call these.
Bytes encrypt(const Key& key, std::string_view place, ByteView plain);
Bytes encrypt(const Key& key, std::string_view place, const Chain& plain);

// Throws kDamaged.
Bytes decrypt(const Key& key, std::string_view place, ByteView encrypted);

}  // namespace varve
