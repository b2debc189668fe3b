// Which lifecycle rules the S3 client calls harmful.
#include "clients/scripted_store.h"

namespace varve::scripted {
namespace {

TEST_F(S3QuirksTest, NamesTheRulesThatExpireOrArchiveOurObjects) {
  options_.url += "/ours";
  const std::string on = "<Status>Enabled</Status>";
  const std::string expiry = "<Expiration><Days>30</Days></Expiration>";
  const std::string move = "<Transition><Days>9</Days><StorageClass>";
  const std::map<std::string, std::string> cases = {
      {on + "<Filter/>" + expiry, "deletes objects after 30 days"},
      {on + "<Prefix>ours/packs/0</Prefix>" + expiry, "deletes objects after 30 days"},
      {on + "<Expiration><Date>2031-01-02T00:00:00Z</Date></Expiration>", "deletes objects from 2031-01-02"},
      {on + move + "GLACIER</StorageClass></Transition>", "archives objects after 9 days"},
      {on + move + "GLACIER_IR</StorageClass></Transition>", ""},
      {on + "<Filter><And><Prefix>theirs/</Prefix></And></Filter>" + expiry, ""},
      {on + "<Filter><Tag><Key>k</Key><Value>v</Value></Tag></Filter>" + expiry, ""},
      {on + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>", ""},
      {on + "<Shredding/>", "has a part Shredding that Varve does not know, and may delete objects"},
      {"<Status>Disabled</Status>" + expiry, ""}};
  run([&](S3Store& store) -> Task<> {
    for (const auto& [rule, harm] : cases) {
      script({answer(
          200, "<LifecycleConfiguration><Rule><ID>r</ID>" + rule + "</Rule></LifecycleConfiguration>")});
      EXPECT_EQ((co_await store.lifecycle_rules()).harmful,
                std::vector<std::string>(harm.empty() ? 0 : 1, "the lifecycle rule 'r' " + harm))
          << rule;
    }
  });
}

TEST_F(S3QuirksTest, NamesTheRulesOfGooglesFormThatDeleteOurObjects) {
  options_.url += "/ours";
  const auto rule = [](const char* action, const char* condition) {
    return fmt::format("<Rule><Action>{}</Action><Condition>{}</Condition></Rule>", action, condition);
  };
  run([&](S3Store& store) -> Task<> {
    script({answer(
        200,
        "<LifecycleConfiguration>" + rule("<Delete/>", "<Age>30</Age>") +
            rule("<SetStorageClass>ARCHIVE</SetStorageClass>", "<Age>9</Age>") +
            rule("<Delete/>", "<Age>1</Age><IsLive>false</IsLive>") +
            rule("<Delete/>", "<NumberOfNewerVersions>2</NumberOfNewerVersions>") +
            rule("<Delete/>", "<MatchesPrefix><Prefix>logs/</Prefix></MatchesPrefix>") +
            rule("<Delete/>", "<MatchesPrefix><Prefix>logs/</Prefix><Prefix>ou</Prefix></MatchesPrefix>") +
            rule("<AbortIncompleteMultipartUpload/>", "<Age>1</Age>") + "</LifecycleConfiguration>")});
    EXPECT_THAT((co_await store.lifecycle_rules()).harmful,
                testing::ElementsAre("lifecycle rule number 1 deletes objects after 30 days",
                                     "lifecycle rule number 6 deletes objects"));
    EXPECT_FALSE((co_await store.lifecycle_rules()).are_withheld);
    script({error(403, "AccessDenied")});
    EXPECT_TRUE((co_await store.lifecycle_rules()).are_withheld);
  });
}

TEST_F(S3QuirksTest, KeysThatMayNotReadTheRulesGoByTheAnswerToAnUpload) {
  run([&](S3Store& store) -> Task<> {
    script({error(403, "AccessDenied"), answer(200, "", {{"x-amz-expiration", "rule-id=\"tidy\""}}),
            error(403, "AccessDenied")});
    EXPECT_THAT((co_await store.lifecycle_rules()).harmful, testing::IsEmpty());
    co_await store.put("k", {}, kData);
    EXPECT_THAT((co_await store.lifecycle_rules()).harmful, testing::ElementsAre(testing::HasSubstr("tidy")));
  });
}

TEST_F(S3QuirksTest, AStoreWithoutLifecyclesHasNoHarmfulRule) {
  run([&](S3Store& store) -> Task<> {
    for (const Answer& refusal :
         {error(404, "NoSuchLifecycle"), error(400, "UnsupportedOperation"), bare(403, ""), bare(501, "")}) {
      script({refusal});
      EXPECT_THAT((co_await store.lifecycle_rules()).harmful, testing::IsEmpty());
    }
  });
}

}  // namespace
}  // namespace varve::scripted
