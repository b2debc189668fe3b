// A checksum on each value, since etcd keeps none in its database. It covers the key too, with its prefix.
#pragma once

#include "base/util/bytes.h"

namespace varve {

enum class SealState : uint8_t { kAbsent, kSound, kBroken };

std::string seal_value(std::string_view key, std::string_view value);

SealState check_seal(std::string_view key, std::string_view stored);

// A value without a seal is returned as it is. Throws kUnavailable if it is broken: other members have it
// too.
Bytes unseal_value(std::string_view key, Bytes stored);

}  // namespace varve
