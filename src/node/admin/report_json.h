// Reports as JSON, for --json and the HTTP API. Users depend on these names: add, never rename.
#pragma once

#include <nlohmann/json.hpp>

#include "node/admin/exposure.h"
#include "protocol/access_messages.h"

namespace varve {

nlohmann::json time_or_null(const std::optional<Timestamp>& time);

nlohmann::json describe_attention(const std::vector<Concern>& concerns);
nlohmann::json describe(const AuditEntry& entry);
nlohmann::json describe(const GroupPolicy& policy);
nlohmann::json describe(const Bookmark& bookmark);
nlohmann::json describe(const NodeReport& node);
nlohmann::json describe(const GroupReport& group, const ClusterReport& cluster);
nlohmann::json describe(const Exposure& exposure);
nlohmann::json describe(const ClusterReport& cluster);

// Host bytes for each byte of packs, since the nodes that answered were started.
std::optional<double> reduction_of(const ClusterReport& cluster);

std::string format_policy(const GroupPolicy& policy);
nlohmann::json describe_alert_pins(const GroupState& state, const std::string& volume);
nlohmann::json last_clean_or_null(const std::map<std::string, EncryptionAlert>& alerts,
                                  const std::string& volume);
std::string_view phase_name(VolumePhase phase);
std::string_view presence_name(const GroupReport& group, const VolumeState& volume);

}  // namespace varve
