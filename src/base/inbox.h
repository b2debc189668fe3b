// Takes callbacks from other threads to a loop, in order and without a lock. With one, the loop would wait
// whenever a thread of low priority lost its core while holding it, which waking the loop tends to cause.
#pragma once

#include <atomic>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <vector>

namespace varve {

class Inbox {
 public:
  explicit Inbox(boost::asio::io_context& context);
  Inbox(const Inbox&) = delete;
  Inbox& operator=(const Inbox&) = delete;
  ~Inbox();

  // From any thread.
  void post(std::function<void()> callback);

 private:
  struct Letter;

  void listen();
  std::vector<std::function<void()>> take_all();

  std::atomic<Letter*> newest_ = nullptr;
  boost::asio::posix::stream_descriptor bell_;
  uint64_t rings_ = 0;
};

}  // namespace varve
