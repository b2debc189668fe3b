#include "base/io/uring.h"

#include <spdlog/spdlog.h>

#include "base/runtime/event_loop.h"
#include "base/util/error.h"

namespace varve {

std::shared_ptr<Uring> Uring::shared() {
  constexpr unsigned kEntries = 32;
  thread_local std::weak_ptr<Uring> current;
  if (auto ring = current.lock()) return ring;
  io_uring queues{};
  if (const int result = io_uring_queue_init(kEntries, &queues, 0); result != 0) {
    spdlog::debug("writing without io_uring: {}", std::generic_category().message(-result));
    return nullptr;
  }
  auto ring = std::make_shared<Uring>(queues);
  ring->watch();
  current = ring;
  return ring;
}

Uring::Uring(const io_uring& ring)
    : uring_(ring), completions_(EventLoop::current().context(), ring.ring_fd) {}

Uring::~Uring() {
  while (!writes_.empty()) {
    io_uring_submit_and_wait(&uring_, 1);
    end_writes();
  }
  completions_.release();
  io_uring_queue_exit(&uring_);
}

Task<> Uring::write(std::shared_ptr<Descriptor> file, uint64_t offset, Bytes content) {
  Write& write = writes_.emplace_back(Write{std::move(file), std::move(content)});
  io_uring_sqe* request = io_uring_get_sqe(&uring_);
  io_uring_prep_write(request, write.file->number(), write.content.data(), write.content.size(), offset);
  io_uring_sqe_set_data(request, &write);
  int submitted = 0;
  do {
    submitted = io_uring_submit(&uring_);
  } while (submitted == -EINTR || submitted == -EAGAIN);
  invariant(submitted == 1, "io_uring takes a request");
  return write.ended.get();
}

void Uring::watch() {
  completions_.async_wait(boost::asio::posix::stream_descriptor::wait_read, [weak = weak_from_this()](auto) {
    if (const auto self = weak.lock()) {
      self->end_writes();
      self->watch();
    }
  });
}

void Uring::end_writes() {
  for (io_uring_cqe* result = nullptr; io_uring_peek_cqe(&uring_, &result) == 0;
       io_uring_cqe_seen(&uring_, result)) {
    const auto* write = static_cast<const Write*>(io_uring_cqe_get_data(result));
    if (std::cmp_equal(result->res, write->content.size())) {
      write->ended.set();
    } else {
      const std::string why = std::generic_category().message(result->res < 0 ? -result->res : EIO);
      // The kernel cancels a write for which it may start no worker.
      const bool was_refused = result->res == -ECANCELED || result->res == -EAGAIN;
      write->ended.fail(
          std::make_exception_ptr(Error(was_refused ? ErrorCode::kUnavailable : ErrorCode::kFailed,
                                        "cannot write {}: {}", write->file->path().string(), why)));
    }
    writes_.remove_if([&](const Write& other) { return &other == write; });
  }
}

}  // namespace varve
