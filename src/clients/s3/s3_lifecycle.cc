// Which of a bucket's lifecycle rules would take history away.
#include "clients/s3/s3_session.h"
#include "clients/s3/s3_xml.h"

namespace varve {
namespace {

constexpr size_t kMostRules = 10;

// Our objects have no tags, and every size.
bool reaches(pugi::xml_node rule, const std::string& our_prefix) {
  if (rule.child_value("Status") != std::string_view("Enabled") ||
      rule.select_node("Filter//Tag/Key[text()]"))
    return false;
  const std::string prefix = rule.select_node("Prefix[text()] | Filter//Prefix[text()]").node().child_value();
  return std::ranges::any_of(
      std::array{"packs/", "timelines/", "catalogues/", "hollowed/", "owners/", "stamps/"},
      [&](const char* name) {
        const std::string folder = our_prefix + name;
        return folder.starts_with(prefix) || prefix.starts_with(folder);
      });
}

std::string when(pugi::xml_node action) {
  return action.child("Days") ? fmt::format("after {} days", action.child("Days").text().as_uint())
                              : fmt::format("from {:.10}", action.child_value("Date"));
}

// Empty if it leaves current objects readable.
std::string harm_of(pugi::xml_node rule) {
  if (const auto expiry = rule.select_node("Expiration[Days or Date]"))
    return "deletes objects " + when(expiry.node());
  if (const auto move =
          rule.select_node("Transition[StorageClass = 'GLACIER' or StorageClass = 'DEEP_ARCHIVE']"))
    return "archives objects " + when(move.node());
  return "";
}

}  // namespace

Task<std::vector<std::string>> S3Store::harmful_lifecycle_rules() {
  std::vector<std::string> rules;
  const auto accept = [&](const HttpResponse& response, const std::string& /*error*/) {
    pugi::xml_document document;
    document.load_buffer(response.body.data(), response.body.size());
    for (const pugi::xml_node rule : document.child("LifecycleConfiguration").children("Rule")) {
      const std::string harm = harm_of(rule);
      if (!harm.empty() && reaches(rule, session_->prefix()) && rules.size() < kMostRules)
        rules.push_back(fmt::format("the lifecycle rule '{:.255}' {}", rule.child_value("ID"), harm));
    }
  };
  try {
    co_await session_->call({.query = {{"lifecycle", ""}},
                             .expected_errors = {"NoSuchLifecycleConfiguration"},
                             .accept = accept});
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) throw;
    // Keys that may not read the rules are still told when an upload will expire.
    if (!expiration_.empty())
      rules.push_back(fmt::format("a lifecycle rule deletes objects: {:.300}", expiration_));
  }
  co_return rules;
}

}  // namespace varve
