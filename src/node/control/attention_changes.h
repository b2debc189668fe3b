// From one survey to the next: what a webhook is told.
#pragma once

#include <nlohmann/json.hpp>

#include "node/admin/report.h"

namespace varve::control {

// Brings `told`, which is as in WebhookProgress, up to date. If that changes it, returns the `changes`, the
// whole `attention`, and a `text` for people. Nothing counts as resolved because the survey could not see it.
std::optional<nlohmann::json> note_changes(std::map<std::string, std::string>& told,
                                           const ClusterReport& report);

}  // namespace varve::control
