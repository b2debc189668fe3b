// What `varve doctor` finds out about a recovery kit.
#pragma once

#include "cli/invocation.h"
#include "node/admin/doctor.h"

namespace varve::cli {

// Reads the bucket as a restore would after the site is lost: with what the file says, and nothing from the
// environment or the flags. Without a `kit`, it takes the one that lies beside the config, if there is one.
// That bucket must have what the `cluster` has shipped.
Task<> examine_kit(Invocation& invocation, Doctor& doctor, std::filesystem::path kit,
                   const std::optional<ClusterReport>& cluster);

}  // namespace varve::cli
