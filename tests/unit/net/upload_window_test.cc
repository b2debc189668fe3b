#include "clients/s3/upload_window.h"

#include <gtest/gtest.h>

#include "world/world.h"

namespace varve {
namespace {

// Uploads share it evenly, and a proxy ends each after a minute.
struct ThinLink {
  Task<bool> carry(uint64_t size) {
    ++sharing;
    const Instant end = now() + 60s;
    while (size > 0 && now() < end) {
      co_await sleep_for(100ms);
      size -= std::min(size, rate / 10 / sharing);
    }
    --sharing;
    cuts += size > 0 ? 1 : 0;
    co_return size == 0;
  }

  uint64_t rate;
  uint64_t sharing = 0;
  int cuts = 0;
};

Task<> upload(UploadWindow& window, ThinLink& link, uint64_t size) {
  while (true) {
    const auto turn = co_await window.enter(size);
    if (window.needs_parts(size)) break;
    if (co_await link.carry(size)) co_return turn->arrived();
    turn->was_cut();
  }
  const size_t parts = size / UploadWindow::kPart;
  co_await parallel_for(parts, 8, [&](size_t) { return upload(window, link, UploadWindow::kPart); });
}

TEST(UploadWindow, EachNodesUploadsAreCutOnceAndThenFillTheLink) {
  for (const uint64_t size : {kMiB, 60 * kMiB}) {
    sim::World().run([&]() -> Task<> {
      ThinLink link{1'000'000};
      std::deque<UploadWindow> nodes;
      for (int node = 0; node < 3; ++node) nodes.emplace_back(384 * kMiB);
      const size_t count = 360 * kMiB / size;
      const Instant began = now();
      co_await parallel_for(count, count, [&](size_t index) { return upload(nodes[index % 3], link, size); });
      EXPECT_EQ(link.cuts, count);
      EXPECT_LT(to_seconds(now() - began), 60 + (1.05 * 360 * kMiB / 1e6));
    });
  }
}

TEST(UploadWindow, OnAFastLinkOnePartUndoesAnAccident) {
  sim::World().run([&]() -> Task<> {
    UploadWindow window(384 * kMiB);
    ThinLink link{0};
    Scope uploads;
    uploads.spawn(upload(window, link, 60 * kMiB));
    while (link.cuts == 0) co_await sleep_for(100ms);
    EXPECT_TRUE(window.needs_parts(60 * kMiB));
    link.rate = 100'000'000;
    co_await sleep_for(300ms);
    EXPECT_FALSE(window.needs_parts(384 * kMiB));
    co_await uploads.join();
  });
}

}  // namespace
}  // namespace varve
