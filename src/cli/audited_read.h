// For a command whose words do not name the groups that it reads.
#pragma once

#include <fmt/ranges.h>

#include "cli/invocation.h"
#include "protocol/history_messages.h"

namespace varve::cli {

// Adds them to the audit log, as the request for the key has added the command. Call it before reading.
inline Task<> audit_groups_read(Invocation& invocation, std::vector<std::string> groups) {
  if (invocation.identity().is_limited()) co_return;  // Each group is audited as it is opened.
  const BucketKeyRequest request{fmt::format("{}: {}", invocation.options().summary, fmt::join(groups, " "))};
  co_await invocation.cluster().call_any(request, kPatience);
}

}  // namespace varve::cli
