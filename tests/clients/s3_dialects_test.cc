// Stores and proxies that demand more of the S3 client, or offer it less.
#include "base/runtime/scope.h"
#include "clients/s3/object_refused.h"
#include "clients/scripted_store.h"
#include "clients/servers.h"
#include "history/patient_store.h"

namespace varve::scripted {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kEncryption = "x-amz-server-side-encryption";

Answer created() {
  return answer(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
}

Answer completed() { return answer(200, "<CompleteMultipartUploadResult/>"); }

std::string upload_entry(const std::string& key, const std::string& year) {
  return fmt::format(
      "<Upload><Key>{}</Key><UploadId>{}</UploadId><Initiated>{}-01-01T00:00:00Z</Initiated></Upload>", key,
      year, year);
}

TEST_F(S3QuirksTest, AnUploadThatIsCutGoesOnInPartsAndAbortsThoseOfTheDead) {
  run([&](S3Store& store) -> Task<> {
    const Answer cut = [&](httplib::Response& response) {
      std::this_thread::sleep_for(options_.stall + 10ms);
      response.status = 504;
    };
    const Answer part = answer(200, "");
    script({cut, created(), part, part, completed(),
            answer(200, "<ListMultipartUploadsResult>" + upload_entry("packs/dead", "2020") +
                            upload_entry("packs/alive", "2200") + upload_entry("other", "2020") +
                            "</ListMultipartUploadsResult>"),
            bare(204, "")});
    co_await store.put("packs/k", {Bytes(std::string(6 * kMiB, 'x'))}, kData);
    std::vector<std::string> asked;
    for (const auto& request : requests()) {
      asked.push_back(request.method + " " + request.path);
      if (request.method == "PUT") asked.back() += fmt::format(" {}", request.body.size() / kMiB);
    }
    EXPECT_THAT(asked, testing::UnorderedElementsAre("PUT /b/packs/k 6", "POST /b/packs/k",
                                                     "PUT /b/packs/k 5", "PUT /b/packs/k 1",
                                                     "POST /b/packs/k", "GET /b", "DELETE /b/packs/dead"));
    EXPECT_EQ(requests().at(1).get_header_value("x-amz-meta-varve"),
              requests().at(0).get_header_value("x-amz-meta-varve"));
  });
}

TEST_F(S3QuirksTest, AnUploadInPartsThatFailsIsAborted) {
  run([&](S3Store& store) -> Task<> {
    script({created(), answer(200, ""), error(404, "NoSuchUpload"), bare(204, "")});
    EXPECT_EQ(co_await failure_of(store.put_in_parts("k", {Bytes(std::string("x"))}, kData)),
              ErrorCode::kUnavailable);
    EXPECT_EQ(requests().back().method, "DELETE");
  });
}

TEST_F(S3QuirksTest, AsksForEncryptionOnlyWhereAnObjectBegins) {
  options_.kms_key = "alias/backups";
  run([&](S3Store& store) -> Task<> {
    script({answer(200, ""), created(), answer(200, ""), completed(), answer(200, "x")});
    co_await store.put("k", {}, kData);
    co_await store.put_once("k", Bytes(std::string("stamp")));
    co_await store.get("k", kData);
    std::vector<std::string> kinds;
    for (const auto& request : requests()) kinds.push_back(request.get_header_value(kEncryption));
    EXPECT_THAT(kinds, ElementsAre("aws:kms", "aws:kms", "", "", ""));
    EXPECT_EQ(requests().at(0).get_header_value(std::string(kEncryption) + "-aws-kms-key-id"),
              "alias/backups");
    EXPECT_THAT(requests().at(0).get_header_value("authorization"), HasSubstr(kEncryption));
  });
}

TEST_F(S3QuirksTest, ADeniedUploadNamesTheSettingForEncryption) {
  run([&](S3Store& store) -> Task<> {
    script({error(403, "AccessDenied")});
    EXPECT_THAT((co_await error_of(store.put("k", {}, kData))).value().what(),
                HasSubstr("store.server_side_encryption"));
    EXPECT_FALSE(requests().at(0).has_header(kEncryption));
  });
}

TEST_F(S3QuirksTest, GoesOnWithTheFirstKindOfListing) {
  const auto page = [](const std::string& key, const std::string& rest) {
    return answer(
        200, "<ListBucketResult><Contents><Key>" + key + "</Key></Contents>" + rest + "</ListBucketResult>");
  };
  const std::string cut = "<IsTruncated>true</IsTruncated>";
  run([&](S3Store& store) -> Task<> {
    script({page("a", cut), page("b", cut + "<NextMarker>b[tag]</NextMarker>"), page("c", "")});
    EXPECT_THAT(co_await store.list(""),
                ElementsAre(ListedObject{"a"}, ListedObject{"b"}, ListedObject{"c"}));
    EXPECT_EQ(requests().at(1).get_param_value("marker"), "a");
    EXPECT_EQ(requests().at(2).get_param_value("marker"), "b[tag]");
    EXPECT_FALSE(requests().at(1).has_param("list-type"));
    script({page("a", cut)});
    EXPECT_EQ(co_await failure_of(store.list("")), ErrorCode::kFailed);
  });
}

TEST_F(S3QuirksTest, AStrayDenialIsTriedAgainButNotALastingOne) {
  run([&](S3Store& store) -> Task<> {
    script(
        {answer(200, "x"), error(403, "AccessDenied"), answer(200, "y"), error(403, "InvalidAccessKeyId")});
    co_await store.get("k", kData);
    EXPECT_EQ((co_await store.get("k", kData)).value().text(), "y");
    EXPECT_EQ(co_await failure_of(store.list("")), ErrorCode::kDenied);
    const size_t before = requests().size();
    EXPECT_EQ(co_await failure_of(store.list("")), ErrorCode::kDenied);
    EXPECT_EQ(requests().size(), before + 1);
  });
}

TEST_F(S3QuirksTest, RefusedKeysDrawFewRequests) {
  run([&](S3Store& store) -> Task<> {
    script({error(403, "InvalidAccessKeyId", {{"Connection", "close"}})});
    const Instant began = now();
    const auto read = [&](size_t) -> Task<> {
      EXPECT_EQ(co_await failure_of(store.get("k", kData)), ErrorCode::kDenied);
    };
    co_await read(0);
    co_await parallel_for(130, 4, read);
    EXPECT_LE(store.traffic().requests, 201 + (20 * to_seconds(now() - began)));
  });
}

TEST_F(S3QuirksTest, AReaderWaitsForAnObjectThatIsBusyButNotForARottenOne) {
  options_.patience = 0s;
  for (const std::string code : {"ServiceUnavailable", "SlowDownRead", "SlowDown"}) {
    run([&](S3Store& store) -> Task<> {
      const Answer failure = code != "SlowDown" ? error(503, code)
                                                : answer(503,
                                                         "<Error><Code>SlowDown</Code><Message>Resource "
                                                         "requested is unreadable</Message></Error>");
      std::deque<Answer> answers = {answer(200, "x"), failure, error(404, "NoSuchKey"), answer(200, "x"),
                                    failure};
      for (int round = 1; round < 12; ++round)
        answers.insert(answers.end(), {error(404, "NoSuchKey"), failure});
      answers.push_back(answer(200, "back"));
      script(answers);
      PatientStore reader(store);
      co_await reader.get("other", kData);
      EXPECT_EQ(co_await failure_of(reader.get("k", kData)),
                code != "ServiceUnavailable" ? std::optional(ErrorCode::kDamaged) : std::nullopt);
    });
  }
}

}  // namespace
}  // namespace varve::scripted
