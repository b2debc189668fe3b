// Roles as certificates and people spell them.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "clients/net/network.h"

namespace varve {

constexpr std::array<std::string_view, 6> kRoleNames = {"node",   "admin", "operator",
                                                        "viewer", "host",  "invited"};

inline std::string_view role_name(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

inline std::optional<Role> parse_role(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(found - kRoleNames.begin());
}

}  // namespace varve
