#include "base/io/direct_writes.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>
#include <vector>

#include "base/io/aligned.h"
#include "base/io/pages.h"
#include "base/util/error.h"

namespace varve {
namespace {

constexpr size_t kDepth = 128;

// One of the process's queues, for as long as it lives. They are kept, since destroying one takes tens of
// milliseconds.
class Queue {
 public:
  Queue() {
    const std::lock_guard lock(mutex);
    if (idle.empty()) {
      ::syscall(SYS_io_setup, kDepth, &context_);
    } else {
      context_ = idle.back();
      idle.pop_back();
    }
  }
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue() {
    const std::lock_guard lock(mutex);
    if (context_ != 0) idle.push_back(context_);
  }

  // Empties each of at most kDepth `writes` that the kernel has taken and made in full.
  void make(const Descriptor& file, std::span<DirectWrite> writes) const {
    std::array<iocb, kDepth> requests;
    std::array<iocb*, kDepth> addresses;
    for (size_t i = 0; i < writes.size(); ++i) {
      requests.at(i) = {.aio_data = i,
                        .aio_lio_opcode = IOCB_CMD_PWRITE,
                        .aio_fildes = static_cast<uint32_t>(file.number()),
                        .aio_buf = reinterpret_cast<uintptr_t>(writes[i].content.data()),
                        .aio_nbytes = writes[i].content.size(),
                        .aio_offset = static_cast<int64_t>(writes[i].offset)};
      addresses.at(i) = &requests.at(i);
    }
    std::array<io_event, kDepth> events{};
    for (int64_t left = ::syscall(SYS_io_submit, context_, writes.size(), addresses.data()); left > 0;) {
      const int64_t ended = ::syscall(SYS_io_getevents, context_, left, left, events.data(), nullptr);
      if (ended < 0 && errno == EINTR) continue;
      invariant(ended >= 0, "the kernel reports the writes that it has taken");
      for (const io_event& event : std::span(events).first(ended)) {
        Bytes& content = writes[event.data].content;
        if (std::cmp_equal(event.res, content.size())) content = {};
      }
      left -= ended;
    }
  }

 private:
  static inline std::mutex mutex;  // Guards the next.
  static inline std::vector<aio_context_t> idle;

  aio_context_t context_ = 0;
};

// Neighbours become one write, since the kernel spends more on a small one than on its bytes.
void write_wave(const Descriptor& file, std::vector<DirectWrite> writes) {
  std::ranges::sort(writes, {}, &DirectWrite::offset);
  Chain contents;
  for (const DirectWrite& write : writes) contents.push_back(write.content);
  const Bytes memory = aligned_copy(contents);
  std::vector<DirectWrite> aligned;
  for (size_t at = 0; const DirectWrite& write : writes) {
    if (aligned.empty() || aligned.back().offset + aligned.back().content.size() != write.offset)
      aligned.push_back({write.offset});
    Bytes& joined = aligned.back().content;
    joined = memory.slice(at - joined.size(), joined.size() + write.content.size());
    at += write.content.size();
  }
  if (aligned.size() > 1) Queue().make(file, aligned);
  // A lone write needs no queue, and one that has failed gets its error this way.
  for (const DirectWrite& write : aligned) file.write_from(write.content, write.offset);
}

// A client's large write comes in aligned memory, so it is seldom copied.
void write_large(const Descriptor& file, const DirectWrite& write) {
  const bool is_aligned = reinterpret_cast<uintptr_t>(write.content.data()) % kDirectAlignment == 0;
  file.write_from(is_aligned ? write.content : aligned_copy({write.content}), write.offset);
}

}  // namespace

// The aligned copy takes one huge page at a time. A kill can come between two calls, so no write is divided.
void write_all_at_once(const Descriptor& file, std::span<const DirectWrite> writes) {
  std::vector<DirectWrite> wave;
  size_t room = kHugePage;
  for (const DirectWrite& write : writes) {
    if (write.content.size() > kHugePage) {
      write_large(file, write);
      continue;
    }
    if (write.content.size() > room || wave.size() == kDepth) {
      write_wave(file, std::exchange(wave, {}));
      room = kHugePage;
    }
    wave.push_back(write);
    room -= write.content.size();
  }
  if (!wave.empty()) write_wave(file, std::move(wave));
}

}  // namespace varve
