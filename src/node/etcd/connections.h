// Ends the connections of a running etcd, which has no way of its own to do so.
#pragma once

#include <sys/types.h>

namespace varve {

// The member calls it before it becomes etcd. Some kernels ask for that.
void let_children_close_connections();

// Ends all TCP connections of `member`, which is the caller's parent. Its ports stay open. Throws if the
// kernel refuses.
void close_connections(pid_t member);

}  // namespace varve
