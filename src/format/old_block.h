// A trial: a write carries its difference from what the primary held. TRY_OLD_BLOCKS turns it on.
#pragma once

#include <cstdlib>

#include "format/lz4_record.h"

namespace varve {

inline const bool kUsesOldBlocks = std::getenv("TRY_OLD_BLOCKS") != nullptr;

inline Bytes exclusive_or(ByteView first, ByteView second) {
  Buffer out(first.size());
  std::transform(first.begin(), first.end(), second.begin(), out.data(), std::bit_xor<uint8_t>());
  return out.share();
}

// Nothing if the two are not alike.
inline Bytes describe_old(ByteView content, ByteView old) {
  if (old.size() != content.size() || is_all_zero(old)) return {};
  Record difference = make_write(0, exclusive_or(content, old));
  compress_payload(difference);
  return difference.payload.size() < content.size() / 2 ? encode(difference) : Bytes();
}

inline Bytes recover_old(ByteView content, const Bytes& described) {
  auto difference = decode<Record>(described);
  return expand_payload(difference) ? exclusive_or(content, difference.payload) : Bytes();
}

}  // namespace varve
