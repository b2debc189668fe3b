#include "node/admin/attention.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/util/units.h"

namespace varve {
namespace {

constexpr size_t kMostNamed = 3;

// "a", "a and b", "a, b, c and 7 more".
std::string name_some(const std::set<std::string>& names) {
  std::vector<std::string> shown(names.begin(), std::next(names.begin(), std::min(names.size(), kMostNamed)));
  if (names.size() > kMostNamed) shown.push_back(fmt::format("{} more", names.size() - kMostNamed));
  if (shown.size() < 2) return shown.empty() ? "" : shown.front();
  return fmt::format("{} and {}", fmt::join(shown.begin(), shown.end() - 1, ", "), shown.back());
}

}  // namespace

std::string format_filling(Duration left) {
  return left > 0s ? "journals slow hosts in " + format_rough_duration(left)
                   : "journals are full enough to slow hosts";
}

std::string Concern::fact() const {
  return fmt::format(fmt::runtime(text().fact), name_some(subjects)) + ".";
}

std::string Concern::circumstances(Timestamp time) const {
  constexpr size_t kToTheSecond = std::string_view("2027-01-05T09:12:40").size();
  const Timestamp began = since.value_or(time);
  const auto age = std::chrono::floor<std::chrono::seconds>(time - began);
  std::string line = fmt::format("Since {}Z ({})", format_time(began).substr(0, kToTheSecond),
                                 age > 0s ? format_rough_duration(age) + " ago" : "just seen");
  if (!groups.empty() && groups != subjects) line += "; touches " + name_some(groups);
  if (deadline) line += "; " + format_filling(*deadline - time);
  return line + ".";
}

void Attention::add(const Symptom& symptom, const std::string& group) {
  const auto [entry, is_new] = concerns_.try_emplace(symptom.cause, Concern{.cause = symptom.cause});
  Concern& concern = entry->second;
  if (!symptom.subject.empty()) concern.subjects.insert(symptom.subject);
  if (!group.empty()) concern.groups.insert(group);
  const bool is_oldest =
      is_new || symptom.since.value_or(Timestamp::max()) < concern.since.value_or(Timestamp::max());
  if (is_oldest) concern.since = symptom.since;
  if (symptom.cause == Cause::kEncryption && concern.groups.size() > 1) {
    concern.detail = "Each group has its own last clean moment: see `varve group show`";
  } else if (is_oldest) {
    concern.detail = symptom.detail;
  }
  if (symptom.deadline)
    concern.deadline = std::min(*symptom.deadline, concern.deadline.value_or(Timestamp::max()));
}

std::vector<Concern> Attention::concerns() const {
  std::vector<Concern> all;
  for (const auto& [cause, concern] : concerns_) all.push_back(concern);
  return all;
}

}  // namespace varve
