// How `varve bypass` reaches the splitter that runs on a state directory, even while that is starting.
#pragma once

#include <filesystem>

#include "host/splitter/bypass.h"

namespace varve::service {

struct Station;

// Runs until it is cancelled, which must be before the station's volumes go.
Task<> answer_bypasses(Station& station);

// Each throws kNotFound if no splitter runs there, and kDenied for another user's.
void require_splitter(const std::filesystem::path& state);
Task<splitter::BypassOutcomes> order_bypass(std::filesystem::path state, std::string user);

}  // namespace varve::service
