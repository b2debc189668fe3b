// The processes that a hook has started, found through /proc. Calls block.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/io/held_process.h"
#include "base/runtime/environment.h"

namespace varve::service {

// Runs `words` as the leader of a new session, and as a subreaper, so that no orphan leaves its family. It
// has `input` to read or write as descriptor 0, and prints to our standard error.
pid_t start_family(std::vector<std::string> words, const Environment& environment, int input);

// This user's shells that lead a session, and have `word` among their arguments.
std::vector<HeldProcess> find_families(const std::string& word);

// Kills the leader's descendants, and the leader once none lives. Returns whether it has come to that: a
// process that waits inside the kernel ends only after its call has, and that call may still take effect.
//
// With `spares_other_sessions`, the processes that wait for those are spared too, and the leader is left to
// end with its command. So it lives for as long as a step under `su -c` does, but not as a daemon.
bool kill_family(const HeldProcess& leader, bool spares_other_sessions);

}  // namespace varve::service
