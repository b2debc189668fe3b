// A container's first process inherits every orphan, and the container ends with it.
#pragma once

namespace varve::cli {

// If this is one, it returns only in a child, which is to do the work. The first process passes signals on,
// reaps all that end, and exits as the child does. Call it before there are threads.
void leave_init_as_first_process();

}  // namespace varve::cli
