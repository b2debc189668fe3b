// The etcd program of one member: its command line, and a trial of it on the member's disk.
#pragma once

#include "base/runtime/environment.h"
#include "base/runtime/task.h"
#include "config/config.h"

namespace varve {

using CommandLine = std::vector<std::string>;

// etcd takes settings and a proxy from its environment, so it gets almost none of ours.
Environment etcd_environment();

// etcd reads that file for each handshake, so a running member takes up a renewed certificate.
void write_member_certificate(const EtcdConfig& config);

// All but the name, the addresses for clients, and how to join. Writes the files that it names. Throws if the
// installed etcd does not take these flags.
Task<CommandLine> prepare_etcd_program(const EtcdConfig& config);

// Runs etcd until it has caught up, out of the clients' reach, and stops it. Returns false if it ends by
// itself: it does so on a damaged disk, and on one that lacks what the leader knows that it had.
Task<bool> try_etcd(CommandLine command, std::filesystem::path log);

}  // namespace varve
