// For the commands that take --or-earlier.
#pragma once

#include "cli/reading.h"
#include "history/earlier_point.h"

namespace varve::cli {

// Call it after add_unproven_option(). The option is off, since an earlier point lacks writes that were asked
// for. Use it when some exact state is needed at once. The gain is no figure: see
// journal/exact-or-refused.md.
void add_or_earlier_option(CLI::App& command, bool& or_earlier);

// How a moment came to be opened.
struct Opened {
  Point asked;
  std::optional<EarlierPoint> earlier;

  Caveats caveats(const Moment& moment) const {
    return caveats_of(moment.source(), asked, moment.mark().time, earlier);
  }
};

// As with_moment(). With `or_earlier`, a refused point gives way to the last exact one before it.
Task<> with_moment_or_earlier(Invocation& invocation, const ReadingOptions& options,
                              std::string group_at_point, bool or_earlier,
                              std::function<Task<>(Moment&, const Opened&)> use);

// Adds `position`, `unproven`, `earlier` and `warnings` to the result of such a command.
Json with_caveats(Json result, const Moment& moment, const Opened& opened);

}  // namespace varve::cli
