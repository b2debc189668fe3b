#include "base/io/plain_watch.h"

#include <fmt/format.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <map>
#include <mutex>
#include <utility>

namespace varve {
namespace {

struct Watched {
  PlainWatch::Counts counts;
  size_t watches = 0;
  size_t own_writes = 0;
};

// One for the process, since a user may have only 128.
class Queue {
 public:
  static Queue& of_process() {
    static Queue queue;
    return queue;
  }

  // Gives the file's number in the queue, or -1. Its file system may hang, and must not do so under the lock.
  int add(const Descriptor& file) const {
    const std::string path = fmt::format("/proc/self/fd/{}", file.number());
    return ::inotify_add_watch(queue_, path.c_str(), IN_MODIFY | IN_CLOSE_WRITE);
  }

  // A report is queued before its write returns, so all that came before this call are counted first.
  PlainWatch::Counts update(int number, const auto& change) {
    const std::lock_guard lock(mutex_);
    while (take_some()) {
    }
    Watched& watched = files_[number];
    change(watched);
    const PlainWatch::Counts counts = watched.counts;
    if (watched.watches == 0) {
      ::inotify_rm_watch(queue_, number);
      files_.erase(number);
    }
    return counts;
  }

 private:
  // Returns whether more may wait.
  bool take_some() {
    const ssize_t length = ::read(queue_, buffer_.data(), buffer_.size());
    for (ssize_t at = 0; at < length;) {
      inotify_event report{};
      std::memcpy(&report, &buffer_.at(at), sizeof report);
      at += static_cast<ssize_t>(sizeof report + report.len);
      if ((report.mask & IN_Q_OVERFLOW) != 0) {
        for (auto& [number, watched] : files_) ++watched.counts.closes;
      } else if (const auto found = files_.find(report.wd); found != files_.end()) {
        Watched& watched = found->second;
        if ((report.mask & IN_MODIFY) != 0 && watched.own_writes == 0) ++watched.counts.writes;
        if ((report.mask & IN_CLOSE_WRITE) != 0) ++watched.counts.closes;
      }
    }
    return std::cmp_greater(length, buffer_.size() / 2);
  }

  const int queue_ = ::inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  std::mutex mutex_;  // Guards all below.
  std::map<int, Watched> files_;
  std::array<char, 4096> buffer_{};
};

}  // namespace

std::unique_ptr<PlainWatch> PlainWatch::begin(const Descriptor& file) {
  const int number = Queue::of_process().add(file);
  if (number < 0) return nullptr;
  Queue::of_process().update(number, [](Watched& watched) { ++watched.watches; });
  return std::unique_ptr<PlainWatch>(new PlainWatch(number));
}

PlainWatch::~PlainWatch() {
  Queue::of_process().update(number_, [](Watched& watched) { --watched.watches; });
}

void PlainWatch::begin_own_write() const {
  Queue::of_process().update(number_, [](Watched& watched) { ++watched.own_writes; });
}

void PlainWatch::end_own_write() const {
  Queue::of_process().update(number_, [](Watched& watched) { --watched.own_writes; });
}

PlainWatch::Counts PlainWatch::read() const {
  return Queue::of_process().update(number_, [](const Watched&) {});
}

}  // namespace varve
