// `varve restore` for several groups, and what it shares with that of one.
#pragma once

#include "cli/reading.h"

namespace varve::cli {

struct GroupChoice {
  std::vector<std::string> named;  // GROUP or GROUP@POINT, the most urgent first.
  std::string point;               // For those that name none.
  bool all = false;                // Every other group follows them.
  bool or_earlier = false;

  bool is_several() const { return named.size() != 1 || !point.empty() || all; }
};

Task<> restore_groups(Invocation& invocation, const GroupChoice& choice, std::string folder,
                      const ReadingOptions& reading);

Json describe_images(const Shapes& volumes, const VolumePaths& paths);

// What follows a restored moment's time in the text.
const char* mark_of(bool is_unproven, bool has_warning);

}  // namespace varve::cli
