#include "node/control/attention_changes.h"

#include "node/admin/report_json.h"

namespace varve::control {
namespace {

using nlohmann::json;
using Names = std::set<std::string>;

std::string text_of(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

// A group that no leader answers for shows none of its own symptoms, and without etcd many others are
// unknown.
bool sees_all_of(const json& entry, const ClusterReport& report) {
  const auto touched = entry.value("groups", Names());
  const auto is_unseen = [&](const GroupReport& group) {
    return !group.log && touched.contains(group.group.name);
  };
  return report.etcd_answered && report.unanswered.empty() && std::ranges::none_of(report.groups, is_unseen);
}

constexpr std::array kLists = {"subjects", "groups"};

void keep_names_of(const json& before, json& entry) {
  for (const char* list : kLists) {
    Names names = entry.value(list, Names());
    names.merge(before.value(list, Names()));
    entry[list] = names;
  }
}

}  // namespace

std::optional<json> note_changes(std::map<std::string, std::string>& told, const ClusterReport& report) {
  json changes = json::array();
  std::vector<std::string> lines;
  const auto add = [&](json entry, const std::string& change) {
    const std::string fact = entry.value("fact", "");
    lines.push_back(change == "resolved" ? "Resolved: " + fact : fact + " " + entry.value("remedy", ""));
    entry["change"] = change;
    changes.push_back(std::move(entry));
  };
  std::vector<std::string> causes;  // The gravest first.
  for (json entry : describe_attention(report.attention())) {
    const std::string& cause = causes.emplace_back(entry["cause"]);
    if (told.contains(cause)) {
      const json before = json::parse(told[cause]);
      if (!sees_all_of(before, report)) keep_names_of(before, entry);
      if (std::ranges::all_of(kLists, [&](const char* list) { return entry[list] == before[list]; }))
        continue;
    }
    add(entry, told.contains(cause) ? "changed" : "raised");
    told[cause] = text_of(entry);
  }
  for (const auto& [cause, text] : std::map(told)) {
    if (std::ranges::count(causes, cause) > 0) continue;
    if (const json before = json::parse(text); sees_all_of(before, report)) {
      add(before, "resolved");
      told.erase(cause);
    } else {
      causes.push_back(cause);
    }
  }
  if (changes.empty()) return std::nullopt;
  json attention = json::array();
  for (const std::string& cause : causes) attention.push_back(json::parse(told[cause]));
  return json{
      {"changes", changes}, {"attention", attention}, {"text", fmt::format("{}", fmt::join(lines, "\n"))}};
}

}  // namespace varve::control
