// What the S3 client makes of a read that fails.
#include "clients/scripted_store.h"
#include "world/failure.h"

namespace varve::scripted {
namespace {

// To the read, a key beside it, an object that was sent before, and then to the first two in turn.
std::deque<Answer> failing_one(const Answer& failure, const Answer& to_another) {
  std::deque<Answer> answers = {failure, error(404, "NoSuchKey"), to_another, failure};
  for (int round = 0; round < 20; ++round) answers.insert(answers.end(), {error(404, "NoSuchKey"), failure});
  return answers;
}

TEST_F(S3QuirksTest, AnyLastingFailureOfOneObjectIsDamageButNotOneOfAll) {
  options_.patience = 0s;
  for (const auto& [failure, if_of_all] :
       {std::pair(error(503, "SlowDownRead"), ErrorCode::kUnavailable),
        std::pair(error(403, "AccessDenied"), ErrorCode::kDenied),
        std::pair(error(400, "InvalidRequest"), ErrorCode::kUnavailable)}) {
    run([&](S3Store& store) -> Task<> {
      script({answer(200, "x")});
      co_await store.get("other", kData);
      script(failing_one(failure, failure));
      EXPECT_EQ(co_await failure_of(store.get("k", kData)), if_of_all);
      script(failing_one(failure, answer(200, "x")));
      EXPECT_EQ(co_await failure_of(store.get("k", kData)), ErrorCode::kDamaged);
    });
  }
}

TEST_F(S3QuirksTest, ADenialIsNoDamageWhileTheKeysHaveReadNothing) {
  run([&](S3Store& store) -> Task<> {
    std::deque<Answer> answers;
    for (int round = 0; round < 20; ++round)
      answers.insert(answers.end(), {error(403, "AccessDenied"), error(404, "NoSuchKey")});
    script(answers);
    EXPECT_EQ(co_await failure_of(store.get("k", kData)), ErrorCode::kDenied);
  });
}

TEST_F(S3QuirksTest, ABucketThatWasThereIsOnlyAway) {
  run([&](S3Store& store) -> Task<> {
    script({error(404, "NoSuchBucket")});
    EXPECT_EQ(co_await failure_of(store.get("k", kData)), ErrorCode::kFailed);
    script({answer(200, "x"), error(404, "NoSuchBucket")});
    co_await store.get("k", kData);
    EXPECT_EQ(co_await failure_of(store.get("k", kData)), ErrorCode::kUnavailable);
  });
}

TEST_F(S3QuirksTest, AnObjectThatIsTooSmallToCopyInPartEndsNoVerifying) {
  run([&](S3Store& store) -> Task<> {
    const Answer created =
        answer(200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
    const auto last_byte = [](const char* range) {
      return answer(206, "a", {{"Content-Range", range}, {"x-amz-meta-varve", "00:ab:61:k"}});
    };
    script({answer(200, "<ListMultipartUploadsResult/>"), created, bare(204, ""), created,
            last_byte("bytes 9-9/10"), error(400, "InvalidRequest"), bare(204, ""), created,
            last_byte("bytes 8999999-8999999/9000000"),
            answer(200, "<CopyPartResult><ETag>ab</ETag></CopyPartResult>"), bare(204, "")});
    const std::vector<std::string> keys = {"k"};
    EXPECT_THAT(co_await store.verify_in_place(keys), testing::IsEmpty());
    EXPECT_THAT(co_await store.verify_in_place(keys), testing::SizeIs(1));
  });
}

}  // namespace
}  // namespace varve::scripted
