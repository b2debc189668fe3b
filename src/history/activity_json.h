#pragma once

#include <nlohmann/json.hpp>

#include "history/activity.h"

namespace varve {

// As `varve history --json` and the HTTP API give it.
nlohmann::json describe(const GroupActivity& activity);

}  // namespace varve
