// A node's own copy of the revocations. When etcd is recovered the nodes keep their disks, so this holds
// whatever the store has lost or withholds.
#pragma once

#include "base/io/disk.h"
#include "node/access/revocation_archive.h"

namespace varve {

// Gives etcd what the disk has, and then follows `known` for ever. `authority` is the serial of the
// cluster's.
Task<> keep_revocations_on(Disk& disk, Kv& kv, Mirror<Credential>& known, std::string authority);

}  // namespace varve
