// The bookmark that pins a fill's moment.
#pragma once

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/util/ids.h"
#include "clients/net/rpc.h"

namespace varve {

// Anyone may list the bookmark, and its token. Neither gives the fill's `secret` away.
inline uint64_t fill_token(uint64_t secret) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> bytes{};
  boost::endian::store_little_u64(bytes.data(), secret);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(bytes.data(), sizeof secret, digest.data());
  return boost::endian::load_little_u64(digest.data()) | 1;
}

inline std::string fill_bookmark(uint64_t secret) { return fmt::format("fill-{:016x}", fill_token(secret)); }

// Unpins and deletes it, which an operator may do to no other bookmark. Throws kNotFound.
struct EndFillRequest {
  static constexpr std::string_view kMethod = "ship.end_fill";
  using Reply = Done;
  GroupId group;
  uint64_t secret = 0;
};

}  // namespace varve
