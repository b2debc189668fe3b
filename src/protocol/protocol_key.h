#pragma once

#include <string_view>

namespace varve {

// In etcd: the version of the protocol that the cluster's nodes speak.
constexpr std::string_view kProtocolKey = "protocol";

}  // namespace varve
