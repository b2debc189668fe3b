#include "host/splitter/file_primary.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/runtime/event_loop.h"
#include "base/util/defer.h"

namespace varve::splitter {
namespace {

TEST(FilePrimary, TheTallyPrecedesEveryAnswerHoweverSlowItHasBeen) {
  EventLoop loop;
  const std::filesystem::path path = testing::TempDir() + fmt::format("varve-{:x}", loop.random());
  const auto file = std::make_shared<Descriptor>(path, O_RDWR | O_CREAT);
  const Defer remove([&] { std::filesystem::remove(path); });
  file->truncate(kMiB);
  std::atomic<int> tallied = 0;
  loop.run([&]() -> Task<> {
    const std::unique_ptr<FilePrimary> primary = open_primary(file);
    const auto line = std::make_shared<AnswerLine>();
    for (int count = 1; count <= 3; ++count) {
      EditBatch batch{{{make_zero(0, kKiB)}}, line};
      batch.place = line->join({}, [&] {
        std::this_thread::sleep_for(20ms);
        ++tallied;
      });
      co_await primary->apply(std::move(batch));
      EXPECT_EQ(tallied, count);
    }
  });
}

}  // namespace
}  // namespace varve::splitter
