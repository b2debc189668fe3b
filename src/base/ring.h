#pragma once

#include <liburing.h>

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/bytes.h"
#include "base/error.h"
#include "base/event_loop.h"
#include "base/sync.h"

namespace varve {

// Durable writes through io_uring, submitted and completed on the loop.
class Ring {
 public:
  Ring() {
    if (io_uring_queue_init(64, &ring_, 0) != 0) throw Error(ErrorCode::kFailed, "no io_uring");
    readable_.assign(dup(ring_.ring_fd));
    watch();
  }
  ~Ring() { io_uring_queue_exit(&ring_); }

  Task<int> write(int file, uint64_t offset, Bytes aligned) {
    auto* pending = new Pending{std::move(aligned)};
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    io_uring_prep_write(request, file, pending->content.data(), pending->content.size(), offset);
    io_uring_sqe_set_data(request, pending);
    io_uring_submit(&ring_);
    return pending->result.get();
  }

 private:
  struct Pending {
    Bytes content;
    Promise<int> result;
  };

  void watch() {
    readable_.async_wait(boost::asio::posix::stream_descriptor::wait_read, [this](auto cancelled) {
      if (cancelled) return;
      for (io_uring_cqe* done = nullptr; io_uring_peek_cqe(&ring_, &done) == 0;
           io_uring_cqe_seen(&ring_, done)) {
        const std::unique_ptr<Pending> pending(static_cast<Pending*>(io_uring_cqe_get_data(done)));
        pending->result.set(done->res);
      }
      watch();
    });
  }

  io_uring ring_{};
  boost::asio::posix::stream_descriptor readable_{EventLoop::current().context()};
};

}  // namespace varve
