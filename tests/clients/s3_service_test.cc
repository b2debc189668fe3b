// The S3 client against whole services: the lab's store, on bad behaviour, and MinIO.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"
#include "clients/net/address_book.h"
#include "clients/s3/s3_store.h"
#include "clients/servers.h"
#include "config/pki.h"

namespace varve {
namespace {

using testing::HasSubstr;
constexpr Urgency kData = Urgency::kData;

Bytes noise(size_t size) {
  std::mt19937 random(size);
  std::string content(size, 0);
  for (char& byte : content) byte = static_cast<char>(random());
  return Bytes(std::move(content));
}

TEST(AddressBook, ANameUnderLocalhostIsThisMachine) {
  EventLoop().run([]() -> Task<> {
    const IpAddresses found = co_await look_up("varve.localhost");
    EXPECT_FALSE(found.empty());
    for (const auto& number : found) EXPECT_TRUE(number.is_loopback());
  });
}

class S3ServiceTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "lab") {
      start_lab_store();
    } else if (is_installed("minio")) {
      start_minio();
    } else if (std::getenv("CI") != nullptr) {
      FAIL() << "MinIO is not installed";
    } else {
      GTEST_SKIP() << "MinIO is not installed";
    }
    store_ = std::make_unique<S3Store>(options_);
    loop_.run([&] { return store_->create_bucket(); });
  }

  void start_lab_store() {
    options_.url = "http://" + port_.address() + "/varve/a prefix+";
    server_.emplace(
        std::vector<std::string>{"env", "VARVE_STORE_ACCESS_KEY=tester",
                                 "VARVE_STORE_SECRET_KEY=secret/secret", VARVE_LAB, "s3", folder_ / "data",
                                 fmt::format("--port={}", port_.number()), "--store-latency=0ms-2ms",
                                 "--store-errors=0.1", "--store-quirks=" + quirks_, "--store-list-delay=0s"},
        folder_ / "log");
  }

  // Over HTTPS, and with the bucket in the host's name.
  void start_minio() {
    const KeyPair authority = create_authority("store");
    const KeyPair server =
        issue_certificate(authority, {"store", "store", {"varve.localhost", "other.localhost"}});
    folder_.write("public.crt", server.certificate);
    folder_.write("private.key", server.key);
    options_.url = fmt::format("https://localhost:{}/varve/a prefix+", port_.number());
    options_.ca = authority.certificate;
    options_.virtual_host = true;
    server_.emplace(
        std::vector<std::string>{"env", "MINIO_ROOT_USER=tester", "MINIO_ROOT_PASSWORD=secret/secret",
                                 "MINIO_DOMAIN=localhost", "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off",
                                 "MINIO_BROWSER=off", "minio", "server", "--address", port_.address(),
                                 "--certs-dir", folder_ / "", folder_ / "data"},
        folder_ / "log");
  }

  std::string quirks_ = "0.1";
  EventLoop loop_;
  TemporaryFolder folder_;
  ReservedPort port_;
  std::optional<ChildProcess> server_;
  S3Options options_{.access_key = "tester", .secret_key = "secret/secret", .patience = 60s};
  std::unique_ptr<S3Store> store_;
};

TEST_P(S3ServiceTest, ReadsBackEveryPartOfWhatWasPut) {
  loop_.run([&]() -> Task<> {
    co_await store_->create_bucket();
    for (const size_t size : {0UL, 1UL, 70'000UL, 9 * kMiB + 1}) {
      const std::string key = fmt::format("packs/<{}> &=%2F?é", size);
      const Bytes content = noise(size);
      EXPECT_FALSE(co_await store_->get(key, kData));
      EXPECT_FALSE(co_await store_->get_tail(key, 5, kData));
      co_await store_->put(key, {content.slice(0, size / 3), Bytes(), content.slice(size / 3)}, kData);
      EXPECT_TRUE(co_await store_->get(key, kData) == content);
      for (const uint64_t length : {0UL, 1UL, size / 2, size, size + 7}) {
        const uint64_t tail = std::min(length, size);
        EXPECT_TRUE(co_await store_->get_tail(key, length, kData) == content.slice(size - tail));
        for (const uint64_t offset : {0UL, size / 2, size, size + 1}) {
          const uint64_t start = std::min(offset, size);
          EXPECT_TRUE(co_await store_->get_range(key, {offset, length}, kData) ==
                      content.slice(start, std::min(length, size - start)));
        }
      }
      EXPECT_THAT(co_await store_->list("packs/"), testing::Contains(ListedObject{key, size}));
    }
  });
}

TEST_P(S3ServiceTest, ReadsBackWhatWasPutOnce) {
  loop_.run([&] {
    return parallel_for(100, 20, [&](size_t index) -> Task<> {
      const std::string key = fmt::format("stamps/{} &", index);
      co_await store_->put_once(key, noise(index + 1));
      EXPECT_TRUE(co_await store_->get(key, kData) == noise(index + 1));
    });
  });
}

// Without quirks, since a put that lands late would bring a removed key back.
class S3ListingTest : public S3ServiceTest {
 protected:
  S3ListingTest() { quirks_ = "0"; }
};

TEST_P(S3ListingTest, VerifiesInPlaceOnlyWhatAPlainUploadHasStored) {
  loop_.run([&]() -> Task<> {
    std::vector<std::string> keys = {"absent", "without our note"};
    co_await store_->put_once(keys[1], noise(10));
    // The first answer shows which digest this store gives.
    const std::vector<std::string> first = {"first"};
    co_await store_->put(first[0], {noise(10)}, kData);
    co_await store_->verify_in_place(first);
    std::vector<ListedObject> ours;
    for (size_t size = 100'000; size < 100'040; ++size) {
      ours.push_back({keys.emplace_back(fmt::format("packs/{} &é", size)), size});
      co_await store_->put(keys.back(), {noise(size)}, kData);
    }
    EXPECT_THAT(co_await store_->verify_in_place(keys), testing::UnorderedElementsAreArray(ours));
    EXPECT_LT(store_->traffic().downloaded_bytes, 100'000U);
  });
}

TEST_P(S3ListingTest, ReadsBackWhatWasPutInParts) {
  loop_.run([&]() -> Task<> {
    for (const size_t size : {10 * kMiB, 10 * kMiB + 1}) {
      const Bytes content = noise(size);
      const Chain pieces = {content.slice(0, 5 * kMiB), content.slice(5 * kMiB, 7),
                            content.slice(5 * kMiB + 7)};
      // The answer to the last step may be lost.
      while (co_await failure_of(store_->put_in_parts("packs/k &", pieces, kData)) == ErrorCode::kUnavailable)
        continue;
      EXPECT_TRUE(co_await store_->get("packs/k &", kData) == content);
    }
    if (GetParam() == "lab") co_return;  // It keeps no notes of such uploads.
    const std::vector<std::string> keys = {"packs/k &"};
    co_await store_->verify_in_place(keys);
    co_await store_->put_in_parts(keys[0], {noise(6 * kMiB)}, kData);
    EXPECT_THAT(co_await store_->verify_in_place(keys), testing::SizeIs(1));
  });
}

// The lab's store answers the copy of a whole object from its records.
class S3RotTest : public S3ListingTest {
 protected:
  void spoil(const Bytes& content, size_t offset) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(folder_ / "data")) {
      if (!entry.is_regular_file()) continue;
      std::fstream file(entry.path());
      const size_t start = std::string(std::istreambuf_iterator<char>(file), {}).find(content.text());
      if (start != std::string::npos)
        file.seekp(static_cast<std::streamoff>(start + offset))
            .put(static_cast<char>(~content.text()[offset]));
    }
  }
};

TEST_P(S3RotTest, IsFoundThoughTheStoreHasEachChecksumOnRecord) {
  loop_.run([&]() -> Task<> {
    for (const size_t size : {2000UL, 6 * kMiB}) {
      const Bytes content = noise(size);
      for (const size_t offset : {0UL, size - 2, size - 1}) {
        const std::vector<std::string> keys = {fmt::format("packs/{}-{}", size, offset)};
        co_await store_->put(keys[0], {content, Bytes()}, kData);
        EXPECT_THAT(co_await store_->verify_in_place(keys), testing::SizeIs(1)) << keys[0];
        spoil(content, offset);
        EXPECT_THAT(co_await store_->verify_in_place(keys), testing::IsEmpty()) << keys[0];
      }
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Lazy, S3RotTest, testing::Values("lab"));

TEST_P(S3ListingTest, ListsAndRemovesMoreThanOnePage) {
  loop_.run([&]() -> Task<> {
    std::vector<std::string> keys(1100);
    co_await parallel_for(keys.size(), 100, [&](size_t i) {
      keys[i] = fmt::format("many/{:04}", i);
      return store_->put(keys[i], {noise(3)}, kData);
    });
    co_await store_->put("more", {noise(4)}, kData);
    EXPECT_EQ((co_await store_->list("many/")).size(), keys.size());
    keys.emplace_back("absent");
    co_await store_->remove(keys);
    EXPECT_THAT(co_await store_->list(""), testing::ElementsAre(ListedObject{"more", 4}));
  });
}

TEST_P(S3ServiceTest, SaysWhichSettingIsWrong) {
  loop_.run([&]() -> Task<> {
    S3Options wrong = options_;
    wrong.secret_key = "another";
    Error error = (co_await error_of(S3Store(wrong).get("k", kData))).value();
    EXPECT_EQ(error.code(), ErrorCode::kDenied);
    EXPECT_THAT(error.what(), HasSubstr("store.secret_key"));
    wrong = options_;
    wrong.url.replace(wrong.url.find("varve"), 5, "other");
    error = (co_await error_of(S3Store(wrong).get("k", kData))).value();
    EXPECT_EQ(error.code(), ErrorCode::kFailed);
    EXPECT_THAT(error.what(), HasSubstr("store.url"));
    if (options_.ca.empty()) co_return;
    wrong = options_;
    wrong.ca = create_authority("other").certificate;
    EXPECT_THAT((co_await error_of(S3Store(wrong).get("k", kData))).value().what(), HasSubstr("store.ca"));
  });
}

INSTANTIATE_TEST_SUITE_P(Stores, S3ServiceTest, testing::Values("lab", "minio"),
                         [](const auto& store) { return store.param; });
INSTANTIATE_TEST_SUITE_P(Stores, S3ListingTest, testing::Values("lab", "minio"),
                         [](const auto& store) { return store.param; });

}  // namespace
}  // namespace varve
