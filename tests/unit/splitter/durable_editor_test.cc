#include "host/splitter/durable_editor.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>

namespace varve::splitter {
namespace {

// A file with no name, and a second descriptor that reads it.
struct EditedFile {
  explicit EditedFile(uint64_t bytes) : size(bytes) { file.truncate(bytes); }

  Descriptor file{testing::TempDir(), O_RDWR | O_TMPFILE};
  Descriptor reader{fmt::format("/proc/self/fd/{}", file.number()), O_RDONLY};
  DurableEditor editor{file, std::nullopt};
  std::atomic<uint64_t> size;
};

Bytes filled(size_t length, uint8_t value) {
  Buffer content(length);
  std::ranges::fill(content.span(), value);
  return content.share();
}

TEST(DurableEditor, EditsOfAnyAlignmentAreMadeAsIfInOrder) {
  for (const uint64_t longest : {uint64_t{100}, 20 * kKiB, 3 * kMiB}) {
    std::mt19937_64 random(longest);
    std::vector<uint8_t> expected(3 * longest + 10'001);
    EditedFile edited(expected.size());
    for (int batch = 0; batch < 8; ++batch) {
      std::vector<Edit> edits;
      for (int count = 0; count < 8; ++count) {
        const uint64_t offset = random() % expected.size();
        const uint64_t length = std::min(1 + (random() % longest), expected.size() - offset);
        const uint8_t value = random() % 8 == 0 ? 0 : 1 + (random() % 255);
        if (random() % 16 == 0) {
          expected.resize(offset + longest);
          edits.push_back({make_resize(expected.size())});
        } else {
          std::ranges::fill(std::span(expected).subspan(offset, length), value);
          edits.push_back(
              {value == 0 ? make_zero(offset, length) : make_write(offset, filled(length, value))});
        }
      }
      edited.editor.make(edits, edited.size);
      ASSERT_EQ(edited.reader.size(), expected.size());
      ASSERT_TRUE(std::ranges::equal(edited.reader.read(0, expected.size()).view(), expected));
    }
  }
}

// The editor's process is killed as soon as the first byte of its write can be seen.
TEST(DurableEditor, AKillLeavesNoWriteInPart) {
  constexpr std::array<Range, 3> kRanges{{{1907, kMiB}, {1907, 9 * kMiB}, {4 * kKiB, 9 * kMiB}}};
  for (size_t round = 0; round < 20 * kRanges.size(); ++round) {
    const Range written = kRanges.at(round % kRanges.size());
    EditedFile edited(10 * kMiB);
    if (!drops_pages_after_direct_writes(edited.file)) GTEST_SKIP() << "this file system is written by pages";
    const Edit edit{make_write(written.offset, filled(written.length, 7))};
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      edited.editor.make({&edit, 1}, edited.size);
      _exit(0);
    }
    siginfo_t ended{};
    while (ended.si_pid == 0 && is_all_zero(edited.reader.read(written.offset, 1)))
      waitid(P_PID, child, &ended, WEXITED | WNOHANG | WNOWAIT);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    ASSERT_TRUE(edited.reader.read(written.offset, written.length) == edit.record.payload);
  }
}

}  // namespace
}  // namespace varve::splitter
