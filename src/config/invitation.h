// An invitation, as the one word that is handed to a host. It is a secret until it is used.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "clients/net/address.h"

namespace varve {

constexpr size_t kMostNodesInInvitation = 16;

struct Invitation {
  std::string host;
  std::vector<Address> nodes;
  std::string authority_key;  // Public, in PEM. The host believes only nodes that this has signed for.
  std::array<uint8_t, 32> secret{};
  bool operator==(const Invitation&) const = default;
};

std::string format_invitation(const Invitation& invitation);

// Throws kUsage, and never quotes the text.
Invitation parse_invitation(std::string_view text);

// What the cluster lists it under. The secret itself never leaves the host.
std::string invitation_id(const Invitation& invitation);

}  // namespace varve
