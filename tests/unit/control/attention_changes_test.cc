#include "node/control/attention_changes.h"

#include <gmock/gmock.h>

namespace varve::control {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each of these groups has a leader, and is suspected of being encrypted.
ClusterReport with_attacked(const std::vector<std::string>& groups) {
  ClusterReport report{.etcd_answered = true};
  for (const std::string& name : groups)
    report.groups.push_back(
        {.group = {.name = name}, .log = LogStatus{}, .symptoms = {{Cause::kEncryption, name}}});
  return report;
}

struct Receiver {
  std::vector<std::string> hear(const ClusterReport& report) {
    std::vector<std::string> changes;
    const nlohmann::json news = note_changes(told, report).value_or(nlohmann::json::object());
    for (const auto& change : news.value("changes", nlohmann::json::array()))
      changes.push_back(change["change"]);
    return changes;
  }

  std::map<std::string, std::string> told;
};

TEST(AttentionChanges, EachChangeIsToldOnce) {
  Receiver receiver;
  EXPECT_THAT(receiver.hear(with_attacked({})), IsEmpty());
  EXPECT_THAT(receiver.hear(with_attacked({"a"})), ElementsAre("raised"));
  EXPECT_THAT(receiver.hear(with_attacked({"a"})), IsEmpty());
  EXPECT_THAT(receiver.hear(with_attacked({"a", "b"})), ElementsAre("changed"));
  EXPECT_THAT(receiver.hear(with_attacked({"b"})), ElementsAre("changed"));
  EXPECT_THAT(receiver.hear(with_attacked({})), ElementsAre("resolved"));
  EXPECT_THAT(receiver.hear(with_attacked({})), IsEmpty());
}

TEST(AttentionChanges, WhatIsOutOfSightIsNotResolved) {
  Receiver receiver;
  receiver.hear(with_attacked({"a", "b"}));
  EXPECT_THAT(receiver.hear({.etcd_answered = false}), IsEmpty());

  ClusterReport report = with_attacked({"a"});
  report.groups.push_back({.group = {.name = "b"}});
  EXPECT_THAT(receiver.hear(report), IsEmpty());

  // Nor is it forgotten when something else is added.
  report.groups.push_back(with_attacked({"c"}).groups[0]);
  EXPECT_THAT(receiver.hear(report), ElementsAre("changed"));
  EXPECT_THAT(receiver.told.begin()->second, testing::HasSubstr(R"("groups":["a","b","c"])"));
  report.groups = {report.groups[1]};
  EXPECT_THAT(receiver.hear(report), IsEmpty());

  report.groups[0].log = LogStatus{};
  EXPECT_THAT(receiver.hear(report), ElementsAre("resolved"));
}

}  // namespace
}  // namespace varve::control
