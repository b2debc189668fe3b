// A journal with records of a higher epoch than the open one shows that etcd has gone back. But a log that a
// release up to 0.2.0 adopted counts its epochs from 1 again, so such a stream may be from before the
// adoption.
//
// A successor comes after all that etcd knows of the log: in position, in time, in its state and on the disk.
// A stream without hashes is taken for one unless it can be seen not to.
#pragma once

#include "node/log/peer_messages.h"

namespace varve {

// For SealReply::later_until.
Task<Timestamp> successors_until(Journal& journal, SealRequest log);

}  // namespace varve
