// A trial: a primary's direct writes and their sync, begun and ended on the loop through the kernel's
// asynchronous I/O. It handles no errors, and a frozen file system would stop the loop.
#pragma once

#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/io/aligned.h"
#include "base/runtime/event_loop.h"
#include "base/runtime/sync.h"
#include "host/splitter/edit_batch.h"

namespace varve::splitter {

class LoopWriter {
 public:
  LoopWriter() {
    ::syscall(SYS_io_setup, 2048, &context_);
    watch();
  }

  // The edits are whole blocks, and any two have the same range or do not overlap.
  Task<> write(int file, EditBatch batch) {
    std::map<uint64_t, Bytes> last;
    for (const Edit& edit : batch.edits) last[edit.record.offset] = edit.record.payload;
    Chain contents;
    for (const auto& [offset, content] : last) contents.push_back(content);
    const Bytes memory = aligned_copy(contents);
    std::vector<iocb> requests;
    for (size_t at = 0; const auto& [offset, content] : last) {
      requests.push_back({.aio_rw_flags = last.size() == 1 ? RWF_DSYNC : 0,
                          .aio_lio_opcode = IOCB_CMD_PWRITE,
                          .aio_buf = reinterpret_cast<uintptr_t>(memory.data() + at),
                          .aio_nbytes = content.size(),
                          .aio_offset = static_cast<int64_t>(offset)});
      at += content.size();
    }
    co_await make(file, requests);
    requests.assign(1, {.aio_lio_opcode = IOCB_CMD_FDSYNC});
    if (last.size() > 1) co_await make(file, requests);
    batch.line->note_durable(batch.place);
  }

 private:
  struct Wave {
    size_t left = 0;
    Promise<> ended;
  };

  Task<> make(int file, std::vector<iocb>& requests) {
    Wave wave{requests.size()};
    std::vector<iocb*> addresses;
    for (iocb& request : requests) {
      request.aio_data = reinterpret_cast<uintptr_t>(&wave);
      request.aio_fildes = file;
      request.aio_flags = IOCB_FLAG_RESFD;
      request.aio_resfd = bell_.native_handle();
      addresses.push_back(&request);
    }
    invariant(::syscall(SYS_io_submit, context_, wave.left, addresses.data()) == std::ssize(addresses),
              "the kernel takes the writes");
    co_await wave.ended.get();
  }

  void watch() {
    bell_.async_read_some(boost::asio::buffer(&rings_, sizeof rings_), [this](auto, size_t) {
      std::array<io_event, 512> events;
      timespec at_once{};
      const int64_t count = ::syscall(SYS_io_getevents, context_, 0, events.size(), events.data(), &at_once);
      for (const io_event& event : std::span(events).first(count)) {
        invariant(event.res >= 0, "the trial's disk works");
        if (auto* wave = reinterpret_cast<Wave*>(event.data); --wave->left == 0) wave->ended.set();
      }
      watch();
    });
  }

  aio_context_t context_ = 0;
  uint64_t rings_ = 0;
  boost::asio::posix::stream_descriptor bell_{EventLoop::current().context(), ::eventfd(0, EFD_NONBLOCK)};
};

}  // namespace varve::splitter
