#include "node/admin/groups_file.h"

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "base/util/names.h"
#include "base/util/units.h"
#include "config/suggestion.h"
#include "config/toml_reader.h"
#include "node/admin/admin_service.h"
#include "stored/timeline/calendar.h"

namespace varve {
namespace {

// People put quotes around numbers, and leave them off a duration of 0.
std::string text_of(const toml::node& value) {
  if (const auto* text = value.as_string()) return boost::trim_copy(text->get());
  if (const auto* number = value.as_integer()) return std::to_string(number->get());
  if (const auto* flag = value.as_boolean()) return flag->get() ? "true" : "false";
  throw Error(ErrorCode::kUsage, "this needs text in quotes, a whole number, true or false");
}

std::vector<std::string> texts_of(const toml::node& value) {
  if (!value.is_array()) return {text_of(value)};
  std::vector<std::string> texts;
  for (const toml::node& item : *value.as_array()) texts.push_back(text_of(item));
  return texts;
}

bool is_second(const toml::node& value, std::string_view first, std::string_view second) {
  const std::string text = boost::to_lower_copy(text_of(value));
  if (text != first && text != second)
    throw Error(ErrorCode::kUsage, "{:?} is neither {} nor {}", text, first, second);
  return text == second;
}

uint32_t count_of(const toml::node& value) {
  const std::string text = text_of(value);
  uint32_t count = 0;
  const auto [end, failure] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (failure != std::errc() || end != text.data() + text.size())
    throw Error(ErrorCode::kUsage, "{:?} is not a count", text);
  return count;
}

void set(GroupPolicy& policy, const std::string& key, const toml::node& value) {
  if (key == "keep_all") {
    policy.keep_all = parse_duration(text_of(value));
  } else if (key == "keep") {
    policy.keep = parse_tiers(texts_of(value));
  } else if (key == "time_zone") {
    policy.time_zone = text_of(value);
  } else if (key == "on_overload") {
    policy.on_overload = is_second(value, "slow", "gap") ? OverloadPolicy::kGap : OverloadPolicy::kSlow;
  } else if (key == "max_stall") {
    policy.max_stall = parse_duration(text_of(value));
  } else if (key == "copies") {
    policy.copies = count_of(value);
  } else if (key == "bookmark_every") {
    policy.bookmark_every = parse_duration(text_of(value));
  } else if (key == "bookmark_freeze") {
    policy.bookmark_freezes = is_second(value, "false", "true");
  } else {
    std::vector<std::string> keys = {"name"};
    for (const auto& [known, ignored] : settings_of(policy)) keys.push_back(known);
    std::erase(keys, key);
    throw Error(ErrorCode::kUsage, "{:?} does not belong here{}", key, suggestion(key, keys));
  }
}

class GroupsReader : TomlReader {
 public:
  PoliciesByGroup load(std::string_view content, const std::string& file_name) {
    read(content, file_name, [this](const toml::table& top) { read_top(top); });
    return std::move(groups_);
  }

 private:
  void read_top(const toml::table& top) {
    allow_only(top, {"defaults", "group"});
    if (const toml::node* defaults = top.get("defaults")) {
      look_at(*defaults);
      if (!defaults->is_table()) throw Error(ErrorCode::kUsage, "begin the defaults with a line [defaults]");
      defaults_ = read_policy(*defaults->as_table(), false);
    }
    const toml::node* groups = top.get("group");
    if (groups == nullptr) return;
    look_at(*groups);
    if (!groups->is_array_of_tables())
      throw Error(ErrorCode::kUsage, "begin each group with the lines [[group]] and name = \"NAME\"");
    for (const toml::node& group : *groups->as_array()) read_group(*group.as_table());
  }

  void read_group(const toml::table& table) {
    const GroupPolicy policy = read_policy(table, true);
    look_at(table);
    const std::optional<std::string> name = text(table, "name");
    if (!name) throw Error(ErrorCode::kUsage, "this group needs a line name = \"NAME\"");
    check_name("group", *name);
    if (!groups_.emplace(*name, policy).second) throw Error(ErrorCode::kUsage, "{} is listed twice", *name);
  }

  GroupPolicy read_policy(const toml::table& table, bool has_name) {
    GroupPolicy policy = defaults_;
    std::set<std::string> seen;
    for (const auto& [typed, value] : table) {
      // The command line's spelling works too.
      const std::string key = boost::replace_all_copy(std::string(typed.str()), "-", "_");
      if (has_name && key == "name") continue;
      look_at(value);
      if (!seen.insert(key).second) throw Error(ErrorCode::kUsage, "{} is set twice", key);
      set(policy, key, value);
      check_policy(policy);
    }
    return policy;
  }

  GroupPolicy defaults_;
  PoliciesByGroup groups_;
};

}  // namespace

PoliciesByGroup parse_groups_file(std::string_view text, const std::string& file_name) {
  return GroupsReader().load(text, file_name);
}

std::string format_groups_file(const PoliciesByGroup& groups) {
  std::string text = "# Varve's groups. `varve apply FILE` gives a cluster these.";
  for (const auto& [name, policy] : groups) {
    text += fmt::format("\n\n[[group]]\nname = \"{}\"", name);
    for (const auto& [key, value] : settings_of(policy)) text += fmt::format("\n{} = {}", key, value);
  }
  return text;
}

std::vector<std::pair<std::string, std::string>> settings_of(const GroupPolicy& policy) {
  const auto quoted = [](Duration duration) { return fmt::format("\"{}\"", format_duration(duration)); };
  std::vector<std::string> tiers;
  for (const RetentionTier& tier : policy.keep) tiers.push_back(fmt::format("\"{}\"", format_tier(tier)));
  return {{"keep_all", quoted(policy.keep_all)},
          {"keep", fmt::format("[{}]", fmt::join(tiers, ", "))},
          {"time_zone", fmt::format("\"{}\"", policy.time_zone)},
          {"on_overload", policy.on_overload == OverloadPolicy::kGap ? "\"gap\"" : "\"slow\""},
          {"max_stall", quoted(policy.max_stall)},
          {"copies", fmt::to_string(policy.copies)},
          {"bookmark_every", quoted(policy.bookmark_every)},
          {"bookmark_freeze", fmt::to_string(policy.bookmark_freezes)}};
}

void change_setting(GroupPolicy& policy, const std::string& name, const std::vector<std::string>& values) {
  toml::array list;
  for (const std::string& value : values) list.push_back(value);
  set(policy, name, values.size() == 1 ? list[0] : list);
}

std::vector<RetentionTier> parse_tiers(const std::vector<std::string>& texts) {
  std::vector<RetentionTier> tiers;
  if (texts == std::vector<std::string>{"none"}) return tiers;
  for (const std::string& text : texts) {
    const size_t colon = text.find(':');
    if (colon == std::string::npos) {
      throw Error(ErrorCode::kUsage,
                  "--keep takes EVERY:FOR, such as 1h:30d or month:7y, or else none alone; not {:?}", text);
    }
    const std::string every = boost::to_lower_copy(boost::trim_copy(text.substr(0, colon)));
    const Duration span = parse_duration(text.substr(colon + 1));
    if (const auto* const unit = std::ranges::find(kCalendarUnits, every, &CalendarUnit::name);
        unit != kCalendarUnits.end()) {
      tiers.push_back({unit->every, span, true});
    } else if (every.find_first_of("0123456789") == std::string::npos) {
      throw Error(ErrorCode::kUsage, "{:?} is not day, week, month, year, or a duration such as 1h", every);
    } else {
      tiers.push_back({parse_duration(text.substr(0, colon)), span});
    }
  }
  return tiers;
}

std::string format_tier(const RetentionTier& tier) {
  return fmt::format("{}:{}",
                     tier.by_calendar ? std::string(calendar_unit_of(tier)) : format_duration(tier.every),
                     format_duration(tier.span));
}

}  // namespace varve
