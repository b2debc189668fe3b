// Groups and their policies as TOML: what `varve export` writes and `varve apply` reads.
#pragma once

#include <map>

#include "stored/format/group.h"

namespace varve {

using PoliciesByGroup = std::map<std::string, GroupPolicy>;

// Throws kUsage, with `file_name` and the line.
PoliciesByGroup parse_groups_file(std::string_view text, const std::string& file_name);

// It spells every setting out, so that its meaning rests on no default.
std::string format_groups_file(const PoliciesByGroup& groups);

// The file's settings for one policy, as names and TOML values, always in the same order.
std::vector<std::pair<std::string, std::string>> settings_of(const GroupPolicy& policy);

// Changes one of those, as a file with these values would. Only `keep` takes other than one. Throws kUsage.
void change_setting(GroupPolicy& policy, const std::string& name, const std::vector<std::string>& values);

// Each is EVERY:FOR, or the only one is "none". EVERY may be a unit of the calendar. Throws kUsage.
std::vector<RetentionTier> parse_tiers(const std::vector<std::string>& texts);
std::string format_tier(const RetentionTier& tier);

}  // namespace varve
