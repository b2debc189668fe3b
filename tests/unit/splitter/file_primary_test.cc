#include "host/splitter/file_primary.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"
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

// As a container's usual profile does, but for this thread alone.
bool forbid_fanotify() {
  std::array<sock_filter, 5> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fanotify_init, 1, 0),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fanotify_mark, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{rules.size(), rules.data()};
  return ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(FilePrimary, WithoutFanotifyAnothersWriteAndCloseAreHeardAndItsOwnEditsAreNot) {
  const auto file = std::make_shared<Descriptor>(testing::TempDir(), O_RDWR | O_TMPFILE);
  file->truncate(kMiB);
  std::unique_ptr<FilePrimary> primary;
  std::thread([&] {
    if (forbid_fanotify()) primary = open_primary(file);
  }).join();
  if (!primary) GTEST_SKIP() << "this kernel has no seccomp filters";
  EventLoop loop;
  loop.run([&]() -> Task<> {
    const auto line = std::make_shared<AnswerLine>();
    const Bytes page(std::string(4 * kKiB, 'x'));
    const std::vector<Record> edits{make_write(0, page), make_write(77, page), make_zero(9, 8 * kKiB),
                                    make_resize(2 * kMiB)};
    const auto edit = [&](size_t index) {
      return primary->apply({{{edits[index % edits.size()]}}, line, line->join({}, nullptr)});
    };
    co_await parallel_for(100, 4, edit);
    co_await primary->scan(0, 8 * kKiB);
    EXPECT_EQ((co_await primary->traces()).alarms, 0);
    {
      const Descriptor other(fmt::format("/proc/self/fd/{}", file->number()), O_RDWR);
      other.write_from(page, 64 * kKiB);
      co_await edit(0);
      const Traces traces = co_await primary->traces();
      EXPECT_EQ(traces.alarms, 1);
      EXPECT_EQ(traces.closes, 0);
    }
    EXPECT_EQ((co_await primary->traces()).closes, 1);
  });
}

}  // namespace
}  // namespace varve::splitter
