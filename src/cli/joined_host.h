// The host's side of protocol/invitation_messages.h.
#pragma once

#include "cli/invocation.h"
#include "config/invitation.h"

namespace varve::cli {

// From the text of an invitation, or from standard input if that is "-".
Invitation read_invitation(const std::string& argument);

// Uses the invitation up, and writes the host's config with a key that is made here. If the file exists, its
// other settings stay.
Task<> join_cluster(Invitation invitation, std::filesystem::path file);

// Gives the config a new key and certificate, if that is due. `cluster` connects as its holder. Returns
// whether it has.
Task<bool> renew_joined(ClusterClient& cluster, std::filesystem::path file, bool is_forced);

// For a splitter. It returns at once unless its host has joined by invitation.
Task<> keep_renewed(Invocation& invocation);

}  // namespace varve::cli
