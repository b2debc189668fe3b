// How the S3 client meets a store's faults and quirks.
#include <filesystem>
#include <fstream>

#include "base/runtime/scope.h"
#include "base/util/units.h"
#include "clients/s3/object_refused.h"
#include "clients/s3/signature.h"
#include "clients/scripted_store.h"
#include "clients/servers.h"

namespace varve::scripted {
namespace {

using testing::HasSubstr;
using testing::Not;

void stop_short(httplib::Response& response) {
  response.set_content_provider(100, "text/plain", [](size_t, size_t, httplib::DataSink& sink) {
    sink.write("half", 4);
    return false;
  });
}

TEST(Signature, MatchesTheExampleInTheS3Manual) {
  HttpHeaders headers{
      {"host", "examplebucket.s3.amazonaws.com"},
      {"range", "bytes=0-9"},
      {"x-amz-content-sha256", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"}};
  sign(headers, "GET", "/test.txt", "",
       {"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", "us-east-1"},
       std::chrono::sys_days(std::chrono::year(2013) / 5 / 24));
  EXPECT_THAT(headers["authorization"],
              testing::EndsWith("f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
}

TEST(S3Url, MalformedOnesAreRefused) {
  for (const char* url :
       {"", "s3://bucket", "http://host", "http://host/", "http://user:key@host/b", "http://host/b?x"}) {
    EXPECT_THROW(S3Store({.url = url}), Error) << url;
  }
}

TEST_F(S3QuirksTest, RetriesEveryPassingFault) {
  run([&](S3Store& store) -> Task<> {
    for (const Answer& fault :
         {error(500, "InternalError"), answer(502, "<html>"), error(503, "SlowDown"), answer(504, ""),
          error(409, "OperationAborted"), error(400, "RequestTimeout"), answer(429, ""),
          error(400, "RequestRateLimitExceeded"), error(200, "InternalError"), Answer(stop_short)}) {
      script({fault, answer(200, "whole")});
      EXPECT_EQ((co_await store.get("k", kData)).value().text(), "whole");
      script({fault, answer(200, "")});
      co_await store.put("k", {Bytes(std::string("content"))}, kData);
      EXPECT_EQ(requests().at(1).body, "content");
    }
  });
}

TEST_F(S3QuirksTest, APageFromAProxyIsAnOutageWhateverItsStatus) {
  options_.patience = 0s;
  run([&](S3Store& store) -> Task<> {
    for (const Answer& page : {answer(200, "<html>Back soon</html>", {{"Content-Type", "text/html"}}),
                               bare(200, "Back soon"), bare(202, "{}")}) {
      script({page});
      EXPECT_EQ(co_await failure_of(store.put("k", {}, kData)), ErrorCode::kUnavailable);
      EXPECT_EQ(co_await failure_of(store.get("k", kData)), ErrorCode::kUnavailable);
      EXPECT_EQ(co_await failure_of(store.get_tail("k", 1, kData)), ErrorCode::kUnavailable);
      EXPECT_EQ(co_await failure_of(store.remove({"k"})), ErrorCode::kUnavailable);
      EXPECT_EQ(co_await failure_of(store.lock({"k", "v"}, {}, false)), ErrorCode::kUnavailable);
      EXPECT_EQ(co_await failure_of(store.lock_rule()), ErrorCode::kUnavailable);
      EXPECT_EQ(co_await failure_of(store.keeps_versions()), ErrorCode::kUnavailable);
    }
    script({bare(204, "")});
    EXPECT_EQ(co_await failure_of(store.put("k", {}, kData)), ErrorCode::kUnavailable);
  });
}

TEST_F(S3QuirksTest, OnlyNoSuchKeyMeansAbsent) {
  options_.patience = 100ms;
  run([&](S3Store& store) -> Task<> {
    script({error(404, "NoSuchKey")});
    EXPECT_FALSE(co_await store.get("k", kData));
    for (const Answer& refusal :
         {error(403, "AccessDenied"), answer(404, "<html>"), error(404, "NoSuchBucket"),
          error(301, "PermanentRedirect"), error(503, "SlowDown"), Answer(stop_short)}) {
      script({refusal});
      EXPECT_TRUE(co_await error_of(store.get("k", kData)));
      EXPECT_TRUE(co_await error_of(store.list("")));
    }
    script({answer(200, "<ListBucketResult><Contents><Key>a</Key></Contents>")});
    EXPECT_EQ(co_await failure_of(store.list("")), ErrorCode::kUnavailable);
  });
}

TEST_F(S3QuirksTest, ChecksWhichPartItWasSent) {
  run([&](S3Store& store) -> Task<> {
    script({answer(206, "012", {{"Content-Range", "bytes 0-2/10"}}),
            answer(206, "4", {{"Content-Range", "bytes 4-4/10"}}), answer(200, "0123456789")});
    EXPECT_EQ((co_await store.get_range("k", {4, 3}, kData)).value().text(), "456");
    EXPECT_EQ((co_await store.get_tail("k", 2, kData)).value().text(), "89");
  });
}

TEST_F(S3QuirksTest, DeletesAgainOnlyTheKeysThatFailed) {
  run([&](S3Store& store) -> Task<> {
    const auto failing = [](const std::string& code) {
      return answer(200, "<DeleteResult><Error><Key>b</Key><Code>" + code + "</Code></Error></DeleteResult>");
    };
    script({failing("InternalError"), failing("SlowDown"), answer(200, "<DeleteResult/>")});
    co_await store.remove({"a", "b"});
    EXPECT_THAT(requests().at(2).body, AllOf(HasSubstr(">b<"), Not(HasSubstr(">a<"))));
    script({failing("AccessDenied")});
    EXPECT_EQ(co_await failure_of(store.remove({"a", "b"})), ErrorCode::kDenied);
  });
}

TEST_F(S3QuirksTest, TellsAnObjectThatIsRefusedFromAnOutage) {
  options_.patience = 0s;
  run([&](S3Store& store) -> Task<> {
    const auto is_refused = [&]() -> Task<bool> {
      try {
        co_await store.get("k", kData);
      } catch (const ObjectRefused&) {
        co_return true;
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): an outage.
      }
      co_return false;
    };
    script({error(403, "InvalidObjectState")});
    EXPECT_TRUE(co_await is_refused());
    for (const int good_rounds : {0, 5, 100}) {
      std::deque<Answer> answers = {error(503, "SlowDownRead")};
      for (int round = 0; round < good_rounds; ++round)
        answers.insert(answers.end(), {error(404, "NoSuchKey"), error(503, "SlowDownRead")});
      script(answers);
      EXPECT_EQ(co_await is_refused(), good_rounds == 100);
    }
  });
}

// The handshakes fail, since the server has no TLS, but each has set up its authorities by then.
TEST_F(S3QuirksTest, ReadsTheSystemsAuthoritiesOnceForManyConnections) {
  const auto bytes_read = [] {
    std::ifstream counters("/proc/self/io");
    std::string name;
    uint64_t count = 0;
    counters >> name >> count;
    return count;
  };
  options_.url.insert(4, "s");
  options_.patience = 0s;
  options_.stall = 100ms;
  run([&](S3Store& store) -> Task<> {
    const uint64_t bundle = std::filesystem::file_size("/etc/ssl/certs/ca-certificates.crt");
    const uint64_t before = bytes_read();
    co_await parallel_for(16, 16, [&](size_t) -> Task<> {
      EXPECT_NE(co_await failure_of(store.get("k", kData)), std::nullopt);
    });
    EXPECT_GE(bytes_read() - before, bundle);
    EXPECT_LT(bytes_read() - before, 4 * bundle);
  });
}

TEST_F(S3QuirksTest, TakesNewKeysOnlyForItsOwnBucket) {
  run([&](S3Store& store) -> Task<> {
    script({answer(200, "")});
    EXPECT_FALSE(store.take_keys(options_));
    EXPECT_FALSE(store.take_keys({.url = options_.url + "2", .access_key = "other", .secret_key = "s"}));
    EXPECT_FALSE(store.take_keys({.url = options_.url}));
    EXPECT_TRUE(store.take_keys(
        {.url = options_.url, .access_key = "next", .secret_key = "s", .session_token = "t"}));
    co_await store.get("k", kData);
    EXPECT_THAT(requests().at(0).get_header_value("authorization"), HasSubstr("Credential=next/"));
    EXPECT_EQ(requests().at(0).get_header_value("x-amz-security-token"), "t");
  });
}

TEST_F(S3QuirksTest, DeletesKeyByKeyWhereBatchesAreUnknown) {
  run([&](S3Store& store) -> Task<> {
    script({error(400, "NotImplemented"), answer(204, ""), error(404, "NoSuchKey")});
    co_await store.remove({"a", "b"});
    co_await store.remove({"c"});
    std::set<std::string> asked;
    for (const auto& request : requests()) asked.insert(request.method + " " + request.path);
    EXPECT_THAT(asked, testing::ElementsAre("DELETE /b/a", "DELETE /b/b", "DELETE /b/c", "POST /b"));
    EXPECT_EQ(requests().size(), 4);
    script({error(403, "AccessDenied")});
    EXPECT_EQ(co_await failure_of(store.remove({"a"})), ErrorCode::kDenied);
  });
}

TEST_F(S3QuirksTest, NeverPutsOnceByAPlainUpload) {
  run([&](S3Store& store) -> Task<> {
    const std::vector<Answer> unknown = {error(501, "NotImplemented"), error(405, "MethodNotAllowed"),
                                         answer(200, "<DeleteResult/>")};
    for (const Answer& first : unknown) {
      script({first, first, answer(200, "")});
      EXPECT_FALSE(co_await store.can_put_once());
      EXPECT_EQ(co_await failure_of(store.put_once("k", Bytes(std::string("stamp")))), ErrorCode::kFailed);
      EXPECT_EQ(requests().size(), 2);
    }
    script({error(503, "SlowDown"), answer(200, "<html/>"), answer(200, "<InitiateMultipartUploadResult>"),
            error(403, "AccessDenied")});
    EXPECT_EQ(co_await failure_of(store.put_once("k", Bytes(std::string("stamp")))), ErrorCode::kDenied);
    for (const auto& request : requests()) EXPECT_EQ(request.method, "POST");
  });
}

TEST_F(S3QuirksTest, AnOutageDoesNotMakeAStoreUnfitAndAFitOneIsAskedOnce) {
  options_.patience = 0s;
  run([&](S3Store& store) -> Task<> {
    script({error(503, "SlowDown")});
    EXPECT_EQ(co_await failure_of(store.can_put_once()), ErrorCode::kUnavailable);
    script(
        {answer(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"),
         error(403, "AccessDenied")});
    for (int twice = 0; twice < 2; ++twice) EXPECT_TRUE(co_await store.can_put_once());
    EXPECT_EQ(requests().size(), 2);
    EXPECT_EQ(requests().back().method, "DELETE");
  });
}

TEST_F(S3QuirksTest, StopsAskingBeforeSendingWhereThatIsRefused) {
  run([&](S3Store& store) -> Task<> {
    script({answer(417, ""), answer(200, "")});
    co_await store.put("k", {Bytes(std::string(kMiB, 'x'))}, kData);
    EXPECT_TRUE(requests().front().has_header("expect"));
    EXPECT_FALSE(requests().back().has_header("expect"));
  });
}

TEST_F(S3QuirksTest, SaysWhereARedirectLeadsAndWhatIsArchived) {
  run([&](S3Store& store) -> Task<> {
    script({answer(307, "<Error><Code>TemporaryRedirect</Code><Endpoint>there.example</Endpoint></Error>")});
    EXPECT_THAT((co_await error_of(store.get("k", kData))).value().what(), HasSubstr("there.example"));
    script({error(403, "InvalidObjectState")});
    EXPECT_THAT((co_await error_of(store.get("k", kData))).value().what(), HasSubstr("archive"));
  });
}

TEST_F(S3QuirksTest, SignsByTheStoresClockWhenOursIsWrong) {
  run([&](S3Store& store) -> Task<> {
    script(
        {error(403, "RequestTimeTooSkewed", {{"Date", "Fri, 24 May 2013 10:30:00 GMT"}}), answer(200, "")});
    co_await store.get("k", kData);
    EXPECT_THAT(requests().at(1).get_header_value("x-amz-date"), testing::StartsWith("20130524T103"));
  });
}

TEST_F(S3QuirksTest, GivesUpOnARequestThatHangs) {
  options_.stall = 100ms;
  run([&](S3Store& store) -> Task<> {
    script({[](httplib::Response& response) {
              response.set_content_provider(100, "text/plain", [](size_t, size_t, httplib::DataSink& sink) {
                std::this_thread::sleep_for(10ms);
                return sink.is_writable();
              });
            },
            answer(200, "whole")});
    EXPECT_EQ((co_await store.get("k", kData)).value().text(), "whole");
  });
}

TEST_F(S3QuirksTest, TriesANewConnectionAfterAStall) {
  options_.stall = 300ms;
  run([&](S3Store& store) -> Task<> {
    script({answer(200, "whole")});
    co_await parallel_for(4, 4, [&](size_t) -> Task<> { co_await store.get("k", kData); });
    std::set<int> kept;
    for (const httplib::Request& request : requests()) kept.insert(request.remote_port);
    script({[](httplib::Response& response) {
              response.set_content_provider(100, "text/plain", [](size_t, size_t, httplib::DataSink& sink) {
                std::this_thread::sleep_for(10ms);
                return sink.is_writable();
              });
            },
            answer(200, "whole")});
    co_await store.get("k", kData);
    EXPECT_FALSE(kept.contains(requests().back().remote_port));
  });
}

TEST_F(S3QuirksTest, AnOutageDrawsFewRetries) {
  options_.patience = 2s;
  run([&](S3Store& store) -> Task<> {
    script({answer(503, "", {{"Connection", "close"}})});
    const Instant began = now();
    co_await parallel_for(128, 128, [&](size_t) -> Task<> {
      EXPECT_EQ(co_await failure_of(store.get("k", kData)), ErrorCode::kUnavailable);
    });
    EXPECT_LE(store.traffic().retries, 200 + 20 * to_seconds(now() - began));
  });
}

TEST_F(S3QuirksTest, TheCapHoldsAndUrgentUploadsPass) {
  run([&](S3Store& store) -> Task<> {
    script({answer(200, "")});
    store.set_upload_rate(kMiB);
    const Instant began = now();
    Scope bulk;
    bulk.spawn(store.put("bulk", {Bytes(std::string(64 * kMiB, 'b'))}, Urgency::kBackground));
    while (store.traffic().uploaded_bytes == 0) co_await sleep_for(1ms);
    co_await store.put("urgent", {Bytes(std::string(kMiB, 'u'))}, kData);
    const uint64_t uploaded = store.traffic().uploaded_bytes;
    EXPECT_LE(uploaded, (to_seconds(now() - began) + 0.1) * kMiB);
    EXPECT_EQ(bulk.size(), 1);
    store.set_upload_rate(0);
    co_await bulk.join();
    EXPECT_EQ(store.traffic().uploaded_bytes, 65 * kMiB);
  });
}

TEST_F(S3QuirksTest, TheCapHoldsWhenStarvedUploadsOverdrawIt) {
  run([&](S3Store& store) -> Task<> {
    script({answer(200, "")});
    constexpr uint64_t kRate = 64 * kKiB;
    store.set_upload_rate(kRate);
    const Instant began = now();
    Scope uploads;
    uploads.spawn(store.put("urgent", {Bytes(std::string(4 * kMiB, 'u'))}, kData));
    for (const char* key : {"a", "b"})
      uploads.spawn(store.put(key, {Bytes(std::string(4 * kMiB, 'b'))}, Urgency::kBackground));
    co_await sleep_for(3500ms);
    const uint64_t uploaded = store.traffic().uploaded_bytes;
    EXPECT_LE(uploaded, (to_seconds(now() - began) + 1) * kRate);
    store.set_upload_rate(0);
    co_await uploads.join();
  });
}

TEST_F(S3QuirksTest, AListingOutlastsEmptyPagesButNotEndlessOnes) {
  const auto empty = answer(200,
                            "<ListBucketResult><IsTruncated>true</IsTruncated>"
                            "<NextContinuationToken>t</NextContinuationToken></ListBucketResult>");
  run([&](S3Store& store) -> Task<> {
    script({empty, empty, empty, answer(200, "<ListBucketResult/>")});
    EXPECT_FALSE(co_await error_of(store.list("")));
    script({empty});
    EXPECT_EQ(co_await failure_of(store.list("")), ErrorCode::kFailed);
  });
}

TEST_F(S3QuirksTest, IgnoresProxyVariables) {
  const ReservedPort closed;
  setenv("http_proxy", closed.address().c_str(), 1);
  options_.patience = 100ms;
  script({answer(200, "direct")});
  run([&](S3Store& store) -> Task<> { EXPECT_FALSE(co_await error_of(store.get("k", kData))); });
  unsetenv("http_proxy");
}

TEST_F(S3QuirksTest, AStoreThatFailsOnlyCopiesIsNotAskedAgainAtOnce) {
  options_.patience = 0s;
  run([&](S3Store& store) -> Task<> {
    const Answer created =
        answer(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
    script({answer(200, "<ListMultipartUploadsResult/>"), created, bare(204, ""), created,
            answer(206, "a", {{"Content-Range", "bytes 9-9/10"}, {"x-amz-meta-varve", "00::61:k"}}),
            error(400, "CopiesAreOdd"), bare(204, "")});
    const std::vector<std::string> keys = {"k"};
    for (int twice = 0; twice < 2; ++twice) {
      EXPECT_THAT(co_await store.verify_in_place(keys), testing::IsEmpty());
      EXPECT_EQ(requests().size(), 7U);
    }
  });
}

}  // namespace
}  // namespace varve::scripted
