// How the S3 client handles versions and their locks.
#include "base/util/units.h"
#include "clients/scripted_store.h"
#include "clients/servers.h"

namespace varve::scripted {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string version_entry(const char* kind, const char* key, const char* id, int second, bool is_latest) {
  return fmt::format(
      "<{0}><Key>{1}</Key><VersionId>{2}</VersionId><IsLatest>{4}</IsLatest>"
      "<LastModified>2027-01-01T00:00:0{3}.000Z</LastModified></{0}>",
      kind, key, id, second, is_latest);
}

constexpr const char* kOnlyHidden =
    "<DeleteResult><Deleted><Key>a</Key><DeleteMarker>true</DeleteMarker></Deleted></DeleteResult>";

TEST_F(S3QuirksTest, FreesTheVersionsThatADeleteOnlyHides) {
  run([&](S3Store& store) -> Task<> {
    script({answer(200, kOnlyHidden),
            answer(200,
                   "<ListVersionsResult><Version><Key>a</Key><VersionId>mine</VersionId></Version>"
                   "<Version><Key>ab</Key><VersionId>other</VersionId></Version></ListVersionsResult>"),
            answer(200, "<DeleteResult/>")});
    co_await store.remove({"a"});
    EXPECT_THAT(requests().at(2).body, AllOf(HasSubstr("mine"), Not(HasSubstr("other"))));
  });
}

TEST_F(S3QuirksTest, ALockedVersionDoesNotFailADelete) {
  run([&](S3Store& store) -> Task<> {
    const Answer versions = answer(
        200,
        "<ListVersionsResult><Version><Key>a</Key><VersionId>v</VersionId></Version></ListVersionsResult>");
    for (const std::string code : {"AccessDenied", "InvalidRequest"}) {
      const Answer locked =
          answer(200, "<DeleteResult><Error><Key>a</Key><Code>" + code + "</Code></Error></DeleteResult>");
      for (const Answer& refusal : {locked, error(400, code)}) {
        script({answer(200, kOnlyHidden), versions, refusal});
        EXPECT_EQ(co_await failure_of(store.remove({"a"})), std::nullopt) << code;
        EXPECT_EQ(requests().size(), 3);
        script({refusal});
        EXPECT_NE(co_await failure_of(store.remove({"a"})), std::nullopt) << "the key itself is still there";
      }
    }
  });
}

TEST_F(S3QuirksTest, AKeysVersionsComeWholeAndInOrderAcrossPagesAndKinds) {
  run([&](S3Store& store) -> Task<> {
    script(
        {answer(200, "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>b</NextKeyMarker>" +
                         version_entry("Version", "a", "a1", 1, false) +
                         version_entry("Version", "b", "b4", 4, true) +
                         version_entry("DeleteMarker", "a", "a2", 1, true) + "</ListVersionsResult>"),
         answer(200, "<ListVersionsResult>" + version_entry("Version", "b", "b2", 2, false) +
                         version_entry("DeleteMarker", "b", "b3", 3, false) + "</ListVersionsResult>")});
    std::string seen;
    co_await store.list_versions("", kData, [&](std::vector<KeyHistory> page) -> Task<> {
      for (const KeyHistory& history : page) {
        for (const ObjectVersion& version : history.versions)
          seen += version.id + (version.is_marker ? "! " : " ");
      }
      seen += "| ";
      co_return;
    });
    EXPECT_EQ(seen, "a2! a1 | b4 b3! b2 | ");
  });
}

TEST_F(S3QuirksTest, ALockThatIsLongerServesAndOneOfTheOtherModeIsRenewedInThat) {
  run([&](S3Store& store) -> Task<> {
    const auto present = [](const std::string& mode, const std::string& year) {
      return answer(200, "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + year +
                             "-01-01T00:00:00.000Z</RetainUntilDate></Retention>");
    };
    const auto lock = [&] {
      return failure_of(store.lock({"k", "v"}, parse_time("2030-01-01T00:00:00.5Z"), false));
    };
    const Answer refusal = error(403, "AccessDenied");
    script({refusal, present("COMPLIANCE", "2031")});
    EXPECT_EQ(co_await lock(), std::nullopt);
    EXPECT_THAT(requests().at(0).body,
                HasSubstr("<Mode>COMPLIANCE</Mode><RetainUntilDate>2030-01-01T00:00:01Z<"));
    EXPECT_EQ(requests().at(0).get_param_value("versionId"), "v");
    EXPECT_TRUE(requests().at(0).has_header("content-md5"));
    script({refusal, present("GOVERNANCE", "2029"), answer(200, "")});
    EXPECT_EQ(co_await lock(), std::nullopt);
    EXPECT_THAT(requests().at(2).body, HasSubstr("GOVERNANCE"));
    for (const Answer& second : {present("COMPLIANCE", "2029"), refusal}) {
      script({refusal, second});
      EXPECT_EQ(co_await lock(), ErrorCode::kDenied);
    }
  });
}

TEST_F(S3QuirksTest, ALockRuleThatMayNotBeReadIsUnknownIfTheBucketKeepsVersions) {
  run([&](S3Store& store) -> Task<> {
    const Answer deleted = answer(200, "<DeleteResult/>");
    script({error(403, "AccessDenied"), answer(200, ""), deleted});
    EXPECT_EQ(co_await store.lock_rule(), std::nullopt);
    const Answer stored = answer(200, "", {{"x-amz-version-id", "v"}});
    script({error(403, "AccessDenied"), stored, stored, stored, deleted, stored, answer(200, ""), deleted});
    EXPECT_EQ(co_await failure_of(store.lock_rule()), ErrorCode::kDenied);
  });
}

TEST_F(S3QuirksTest, AnIdForEachUploadIsNoProofOfVersions) {
  run([&](S3Store& store) -> Task<> {
    const Answer stored = answer(200, "", {{"x-amz-version-id", "v"}});
    for (const Answer& by_id : {answer(200, "later"), error(501, "NotImplemented")}) {
      script({error(403, "AccessDenied"), stored, stored, by_id, answer(200, "<DeleteResult/>")});
      EXPECT_EQ(co_await store.lock_rule(), std::nullopt);
    }
  });
}

TEST_F(S3QuirksTest, KnowsGooglesWordForABucketWithoutLocks) {
  run([&](S3Store& store) -> Task<> {
    script({error(404, "ObjectLockConfigurationNotFound")});
    EXPECT_EQ(co_await store.lock_rule(), std::nullopt);
  });
}

TEST_F(S3QuirksTest, AWrongClockLocksNothingForYears) {
  options_.lock = 24h;
  run([&](S3Store& store) -> Task<> {
    script(
        {error(403, "RequestTimeTooSkewed", {{"Date", "Sat, 01 Jan 2000 00:00:00 GMT"}}), answer(200, "")});
    co_await store.put("k", {}, kData);
    EXPECT_THAT(requests().at(1).get_header_value("x-amz-object-lock-retain-until-date"),
                HasSubstr("2000-01-02T00:0"));
    EXPECT_LT(store.time(), parse_time("2000-01-01T01:00:00Z"));
  });
}

TEST_F(S3QuirksTest, ASignatureHoldsOnlyForItsKeyItsContentAndItsTime) {
  options_.signing_key.emplace().fill(7);
  run([&](S3Store& store) -> Task<> {
    const Timestamp date = parse_time("2030-01-01T00:00:00Z");
    script({answer(200, "", {{"Date", "Tue, 01 Jan 2030 00:00:00 GMT"}})});
    for (int round = 0; round < 2; ++round) co_await store.put("k", {Bytes(std::string("ours"))}, kData);
    const std::string header = "x-amz-meta-varve-signature";
    const std::string signature = requests().at(1).get_header_value(header);
    const auto holds = [&](std::string key, std::string content, std::string shown, Timestamp time) {
      script({answer(200, content, {{header, shown}})});
      return store.is_signed({key, "v"}, time, true);
    };
    EXPECT_TRUE(co_await holds("k", "ours", signature, date));
    EXPECT_FALSE(co_await holds("k2", "ours", signature, date));
    EXPECT_FALSE(co_await holds("k", "mine", signature, date));
    EXPECT_FALSE(co_await holds("k", "ours", signature, date - 2min));
    EXPECT_FALSE(co_await holds("k", "ours", "", date));
    EXPECT_FALSE(co_await holds("k", "ours", "0000" + signature.substr(4), date));
  });
}

TEST_F(S3QuirksTest, ADeletionWithADeadlineIsSignedToExpireThen) {
  run([&](S3Store& store) -> Task<> {
    const Timestamp deadline = parse_time("2030-01-01T00:15:00Z");
    const auto skewed = [](std::string time) {
      return error(403, "RequestTimeTooSkewed", {{"Date", "Tue, 01 Jan 2030 " + time + " GMT"}});
    };
    const std::vector<std::string> keys = {"k"};
    script({error(503, "SlowDown"), answer(200, "<DeleteResult/>")});
    EXPECT_TRUE(co_await store.remove_before(keys, deadline));
    EXPECT_EQ(requests().at(1).get_header_value("x-amz-date"), "20300101T000000Z");
    script({skewed("00:14:50")});
    EXPECT_FALSE(co_await store.remove_before(keys, deadline));
    script({skewed("00:15:01")});
    EXPECT_EQ(co_await failure_of(store.remove_before(keys, deadline)), ErrorCode::kUnavailable);
    EXPECT_EQ(requests().size(), 1);
  });
}

TEST_F(S3QuirksTest, ReadsEveryPageOfVersions) {
  run([&](S3Store& store) -> Task<> {
    script({answer(200, kOnlyHidden),
            answer(200,
                   "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>a</NextKeyMarker>"
                   "<NextVersionIdMarker>v1</NextVersionIdMarker></ListVersionsResult>"),
            answer(200,
                   "<ListVersionsResult><Version><Key>a</Key><VersionId>v2</VersionId></Version></"
                   "ListVersionsResult>"),
            answer(200, "<DeleteResult/>")});
    co_await store.remove({"a"});
    EXPECT_EQ(requests().at(2).get_param_value("key-marker"), "a");
    EXPECT_EQ(requests().at(2).get_param_value("version-id-marker"), "v1");
    EXPECT_THAT(requests().at(3).body, HasSubstr("v2"));
  });
}

TEST_F(S3QuirksTest, SendsTheDigestThatObjectLockAsksFor) {
  run([&](S3Store& store) -> Task<> {
    const Answer refusal = answer(400,
                                  "<Error><Code>InvalidRequest</Code><Message>Content-MD5 is required with "
                                  "Object Lock</Message></Error>");
    script({refusal, answer(200, ""), refusal});
    co_await store.put("k", {Bytes(std::string("a")), Bytes(std::string("bc"))}, kData);
    EXPECT_FALSE(requests().at(0).has_header("content-md5"));
    EXPECT_EQ(requests().at(1).get_header_value("content-md5"), "kAFQmDzST7DWlj99KOF/cg==");
    EXPECT_EQ(co_await failure_of(store.put("k", {Bytes(std::string("abc"))}, kData)), ErrorCode::kFailed);
    EXPECT_EQ(requests().size(), 3);
  });
}

TEST_F(S3QuirksTest, ALockRuleThatMayNotBeReadIsLearntFromANewObject) {
  run([&](S3Store& store) -> Task<> {
    const Answer stored = answer(200, "", {{"x-amz-version-id", "v"}});
    const Answer deleted = answer(200, "<DeleteResult/>");
    const Answer locked =
        answer(200, "",
               {{"x-amz-object-lock-mode", "GOVERNANCE"},
                {"x-amz-object-lock-retain-until-date", format_time(store.time() + 14 * 24h)}});
    script({error(403, "AccessDenied"), stored, stored, stored, deleted, stored, locked, deleted,
            error(403, "AccessDenied")});
    for (int twice = 0; twice < 2; ++twice) EXPECT_EQ(co_await store.lock_rule(), (LockRule{14 * 24h, true}));
    EXPECT_EQ(requests().size(), 9U) << "the second call should leave no other locked object";
  });
}

}  // namespace
}  // namespace varve::scripted
