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
      {"<Status>Disabled</Status>" + expiry, ""}};
  run([&](S3Store& store) -> Task<> {
    for (const auto& [rule, harm] : cases) {
      script({answer(
          200, "<LifecycleConfiguration><Rule><ID>r</ID>" + rule + "</Rule></LifecycleConfiguration>")});
      EXPECT_EQ(co_await store.harmful_lifecycle_rules(),
                std::vector<std::string>(harm.empty() ? 0 : 1, "the lifecycle rule 'r' " + harm))
          << rule;
    }
  });
}

TEST_F(S3QuirksTest, KeysThatMayNotReadTheRulesGoByTheAnswerToAnUpload) {
  run([&](S3Store& store) -> Task<> {
    script({error(403, "AccessDenied"), answer(200, "", {{"x-amz-expiration", "rule-id=\"tidy\""}}),
            error(403, "AccessDenied")});
    EXPECT_THAT(co_await store.harmful_lifecycle_rules(), testing::IsEmpty());
    co_await store.put("k", {}, kData);
    EXPECT_THAT(co_await store.harmful_lifecycle_rules(), testing::ElementsAre(testing::HasSubstr("tidy")));
  });
}

TEST_F(S3QuirksTest, AStoreWithoutLifecyclesHasNoHarmfulRule) {
  run([&](S3Store& store) -> Task<> {
    for (const Answer& refusal :
         {error(404, "NoSuchLifecycle"), error(400, "UnsupportedOperation"), bare(403, ""), bare(501, "")}) {
      script({refusal});
      EXPECT_THAT(co_await store.harmful_lifecycle_rules(), testing::IsEmpty());
    }
  });
}

}  // namespace
}  // namespace varve::scripted
