// The version of the protocol. A program speaks only its own, but can ask a node of any release for its.
#pragma once

#include "clients/net/network.h"

namespace varve {

// A release that changes any message, or any stored layout that nodes share, has a new one.
constexpr uint8_t kProtocolVersion = 6;

// Nothing if no node answers there within `patience`.
Task<std::optional<uint8_t>> ask_protocol(Network& network, Address node, Duration patience);

}  // namespace varve
