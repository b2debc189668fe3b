#include "cli/log_sink.h"

#include <spdlog/details/os.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/runtime/thread.h"
#include "base/util/bytes.h"
#include "base/util/error.h"
#include "base/util/time.h"

namespace varve::cli {
namespace {

constexpr size_t kMostWaiting = 4 * kMiB;
constexpr Duration kLinePatience = 50ms;
constexpr Duration kLastPatience = 1s;

// Not through stdio, whose lock the end of the process would wait for.
void write_out(std::string_view rest) {
  while (!rest.empty()) {
    const ssize_t count = ::write(STDERR_FILENO, rest.data(), rest.size());
    if (count < 0 && errno != EINTR) break;
    rest.remove_prefix(std::max<ssize_t>(count, 0));
  }
}

// It is never destroyed, since its thread may be stuck in a write when the process ends.
class Outlet {
 public:
  static Outlet& get() {
    static auto* const outlet = new Outlet;
    return *outlet;
  }

  void add(std::string_view line) {
    std::unique_lock lock(mutex_);
    if (!ensure_a_thread()) return write_out(line);
    if (waiting_.size() > kMostWaiting) {
      ++dropped_;
      return;
    }
    const bool keeps_up = is_idle();
    waiting_ += line;
    changed_.notify_all();
    if (keeps_up) changed_.wait_for(lock, kLinePatience, [this] { return is_idle(); });
  }

  void finish() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kLastPatience, [this] { return is_idle(); });
  }

 private:
  bool ensure_a_thread() {
    try {
      if (!has_thread_) start_thread([this] { keep_writing(); }).detach();
    } catch (const Error&) {
      return false;
    }
    return has_thread_ = true;
  }

  bool is_idle() const { return waiting_.empty() && !is_writing_; }

  [[noreturn]] void keep_writing() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !waiting_.empty(); });
      std::string text = std::exchange(waiting_, {});
      if (dropped_ > 0)
        text += fmt::format("{} lines were dropped, as nobody read them\n", std::exchange(dropped_, 0));
      is_writing_ = true;
      lock.unlock();
      write_out(text);
      lock.lock();
      is_writing_ = false;
      changed_.notify_all();
    }
  }

  std::mutex mutex_;  // Guards all below.
  std::condition_variable changed_;
  std::string waiting_;
  size_t dropped_ = 0;
  bool is_writing_ = false;
  bool has_thread_ = false;
};

class Sink : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t formatted;
    formatter_->format(message, formatted);
    std::string line(formatted.data(), formatted.size());
    if (has_colours_ && message.level >= spdlog::level::warn) {
      line.insert(message.color_range_end, "\033[m");
      line.insert(message.color_range_start,
                  message.level == spdlog::level::warn ? "\033[1;33m" : "\033[1;31m");
    }
    Outlet::get().add(line);
  }
  void flush_() override {}

  bool has_colours_ = spdlog::details::os::in_terminal(stderr) && spdlog::details::os::is_color_terminal();
};

}  // namespace

void start_logging() {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("varve", std::make_shared<Sink>()));
  spdlog::set_pattern("%Y-%m-%dT%T.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);
}

void finish_logging() { Outlet::get().finish(); }

}  // namespace varve::cli
