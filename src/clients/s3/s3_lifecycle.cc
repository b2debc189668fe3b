// Which of a bucket's lifecycle rules would take history away. They come in Amazon's form, or in Google's,
// where each has an Action and a Condition, and neither a name nor a status.
#include "clients/s3/s3_session.h"
#include "clients/s3/s3_xml.h"

namespace varve {
namespace {

constexpr size_t kMostRules = 10;

// Beside these, a part of a rule may be an action that we do not know.
constexpr std::array kKnownParts = {"ID",
                                    "Status",
                                    "Filter",
                                    "Prefix",
                                    "Condition",
                                    "Action",
                                    "Expiration",
                                    "Transition",
                                    "SetStorageClass",
                                    "NoncurrentVersionExpiration",
                                    "NoncurrentVersionTransition",
                                    "DelMarkerExpiration",
                                    "AbortIncompleteMultipartUpload"};

bool overlaps_history(const std::string& prefix, const std::string& our_prefix) {
  return std::ranges::any_of(
      std::array{"packs/", "timelines/", "catalogues/", "hollowed/", "owners/", "stamps/", "strays/"},
      [&](const char* name) {
        const std::string folder = our_prefix + name;
        return folder.starts_with(prefix) || prefix.starts_with(folder);
      });
}

// Our current objects have no tags, no custom time, and every size. A condition that we do not know may hold.
bool reaches(pugi::xml_node rule, const std::string& our_prefix) {
  if (rule.select_node(
          "self::*[Status = 'Disabled'] | Filter//Tag/Key[text()] | "
          "Condition[IsLive = 'false' or NumberOfNewerVersions > 0 or DaysSinceNoncurrentTime or "
          "NoncurrentTimeBefore or DaysSinceCustomTime or CustomTimeBefore]"))
    return false;
  const pugi::xpath_node_set prefixes =
      rule.select_nodes("Prefix/text() | Filter//Prefix/text() | Condition/MatchesPrefix//text()");
  return prefixes.empty() || std::ranges::any_of(prefixes, [&](const pugi::xpath_node& prefix) {
           return overlaps_history(prefix.node().value(), our_prefix);
         });
}

std::string when(pugi::xml_node condition) {
  if (const auto days = condition.select_node("Days | Age"))
    return fmt::format(" after {} days", days.node().text().as_uint());
  return condition.child("Date") ? fmt::format(" from {:.10}", condition.child_value("Date")) : "";
}

// Empty if it leaves current objects readable. Google sends objects of every class at once.
std::string harm_of(pugi::xml_node rule) {
  if (rule.select_node("Action/Delete")) return "deletes objects" + when(rule.child("Condition"));
  if (const auto expiry = rule.select_node("Expiration[Days or Date]"))
    return "deletes objects" + when(expiry.node());
  if (const auto move =
          rule.select_node("Transition[StorageClass = 'GLACIER' or StorageClass = 'DEEP_ARCHIVE']"))
    return "archives objects" + when(move.node());
  for (const pugi::xpath_node& part : rule.select_nodes("* | Action/*")) {
    const std::string_view name = part.node().name();
    if (std::ranges::find(kKnownParts, name) == kKnownParts.end())
      return fmt::format("has a part {:.60} that Varve does not know, and may delete objects", name);
  }
  return "";
}

}  // namespace

Task<LifecycleRules> S3Store::lifecycle_rules() {
  LifecycleRules rules;
  const auto accept = [&](const HttpResponse& response, const std::string& /*error*/) {
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    size_t number = 0;
    for (const pugi::xml_node rule : document.child("LifecycleConfiguration").children("Rule")) {
      ++number;
      const std::string harm = harm_of(rule);
      if (harm.empty() || !reaches(rule, session_->prefix()) || rules.harmful.size() == kMostRules) continue;
      rules.harmful.push_back(
          rule.child("ID") ? fmt::format("the lifecycle rule '{:.255}' {}", rule.child_value("ID"), harm)
                           : fmt::format("lifecycle rule number {} {}", number, harm));
    }
  };
  try {
    co_await session_->call({.query = {{"lifecycle", ""}},
                             .expected_errors = {"NoSuchLifecycleConfiguration"},
                             .accept = accept});
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) throw;
    rules.are_withheld = error.code() == ErrorCode::kDenied;
    // Keys that may not read the rules are still told when an upload will expire.
    if (!expiration_.empty())
      rules.harmful.push_back(fmt::format("a lifecycle rule deletes objects: {:.300}", expiration_));
  }
  co_return rules;
}

}  // namespace varve
