// --groups, for each command that issues a credential.
#pragma once

#include "cli/command.h"

namespace varve::cli {

// Null stands for all groups.
inline Json groups_or_null(const std::vector<std::string>& grants) {
  return grants.empty() ? Json() : Json(grants);
}

inline CLI::Option* add_groups_option(CLI::App& command, std::vector<std::string>& grants) {
  return command
      .add_option("--groups", grants,
                  "Limit it to the groups that match, such as 'dev-*'. PATTERN:RIGHT,RIGHT gives only those "
                  "rights there: see, read, clone, bookmark, rollback, manage, or for a host protect")
      ->type_name("PATTERN");
}

}  // namespace varve::cli
