// The log's way to standard error. Whoever reads that may stall, and must not stop the thread that logs.
#pragma once

namespace varve::cli {

// From now on a line is written by a thread of its own. Its caller waits for that briefly, and not at all
// while earlier lines wait. Past a bound lines are dropped, and counted.
void start_logging();

// Waits for the lines that are left, for a second at most.
void finish_logging();

}  // namespace varve::cli
