#include "host/nbd/read_queue.h"

namespace varve::nbd {
namespace {

// This much is sent at once, while it is in the processor's cache.
constexpr size_t kWorthSending = 128 * kKiB;

// A large copy is shared out among a few workers, and reads that wait for the disk among more.
constexpr size_t kMaxCopiers = 2;
constexpr size_t kMaxWorkers = 16;

// Of all workers but each client's first. So disks that have stalled leave threads for the others.
constexpr size_t kMaxHelpers = 48;
std::atomic<size_t> helpers = 0;

}  // namespace

// Not even a read of the cache is made here: the kernel may start the disk's, and wait for room in its queue.
void ReadQueue::start(std::vector<Read>& reads) {
  const std::lock_guard lock(mutex_);
  for (Read& read : reads) waiting_.push_back(std::move(read));
  recruit();
  reads.clear();
}

// With the mutex.
void ReadQueue::recruit() {
  if (waiting_.empty() || workers_ > held_up_ || workers_ >= kMaxWorkers) return;
  if (workers_ > 0 && helpers >= kMaxHelpers) return;
  if (workers_++ > 0) ++helpers;
  home_.submit(Pool::kBlocking, [self = shared_from_this()] { self->work(); });
}

void ReadQueue::work() {
  const auto held_up_by = [this](auto step) {
    std::unique_lock lock(mutex_);
    ++held_up_;
    recruit();
    lock.unlock();
    step();
    lock.lock();
    --held_up_;
  };
  size_t unsent = 0;
  std::unique_lock lock(mutex_);
  while (!waiting_.empty() || unsent > 0) {
    if (waiting_.empty() || unsent >= kWorthSending) {
      lock.unlock();
      replies_->send_patiently();
      unsent = 0;
      lock.lock();
      continue;
    }
    Read read = waiting_.take_front();
    const size_t length = read.request.length;
    const bool shares_out = length >= kWorthSending && workers_ < kMaxCopiers;
    lock.unlock();
    bool is_read = false;
    shares_out ? held_up_by([&] { is_read = read_cached(read); }) : void(is_read = read_cached(read));
    if (!is_read) {
      held_up_by([&] {
        if (std::exchange(unsent, 0) > 0) replies_->send_patiently();
        read_slowly(read);
      });
    }
    unsent += length;
    lock.lock();
  }
  if (--workers_ > 0) --helpers;
}

bool ReadQueue::read_cached(Read& read) {
  if (!source_->read_cached(read.request.offset, read.memory.span())) return false;
  replies_->add_read(read.request, read.memory.share());
  return true;
}

void ReadQueue::read_slowly(Read& read) {
  try {
    source_->read(read.request.offset, read.memory.span());
    replies_->add_read(read.request, read.memory.share());
  } catch (const Error& error) {
    replies_->add_failure(read.request, error);
  }
}

}  // namespace varve::nbd
