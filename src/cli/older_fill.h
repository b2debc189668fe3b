// Takes over a `serve --fill` of release 0.3.0 or earlier. Its clients' writes are only on its targets.
#pragma once

#include "host/service/station.h"

namespace varve::cli {

// Gives each volume whose path is a target of the fill in `folder` its claim and its written ranges.
void take_over_older_fill(const std::filesystem::path& folder, service::StationOptions& settings);

}  // namespace varve::cli
