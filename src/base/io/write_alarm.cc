#include "base/io/write_alarm.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/fanotify.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <mutex>
#include <set>
#include <system_error>

#include "base/io/writers.h"

namespace varve {
namespace {

constexpr Duration kBetweenLooks = 1s;
constexpr Duration kBetweenSearches = 10s;
constexpr size_t kMostOpeners = 1000;

// One process's openings of a file, of any kind, that it has not closed.
struct Openings {
  int64_t count = 0;
  Instant after;
};

struct Heard {
  uint64_t writes = 0;
  uint64_t closes = 0;
  std::set<int> openers;                  // Since it was last asked for.
  Instant closed_after = Instant::max();  // Those that `closes` has counted since then were opened later.
};

struct Watched {
  Heard heard;
  Instant began = Instant::clock::now();
  Instant asked_at = began;
  std::map<int, Openings> openings;
  std::optional<int> helper;

  // One that was not seen to open the file has inherited it, or has had it all along.
  Instant opened_after(int process) const {
    const auto found = openings.find(process);
    return found == openings.end() ? began : found->second.after;
  }

  void hear(int process, uint64_t mask) {
    if (process == helper) return;
    if ((mask & FAN_MODIFY) != 0 && (!helper || process != 0)) ++heard.writes;
    if ((mask & FAN_OPEN) != 0) {
      heard.openers.insert(process);
      if (openings.size() >= kMostOpeners) openings.clear();
      ++openings.try_emplace(process, Openings{0, asked_at}).first->second.count;
    }
    if ((mask & FAN_CLOSE_WRITE) != 0) {
      ++heard.closes;
      heard.closed_after = std::min(heard.closed_after, opened_after(process));
    }
    if ((mask & FAN_CLOSE) != 0 && --openings[process].count <= 0) openings.erase(process);
  }
};

std::string key_of(const void* file_system, const file_handle& handle) {
  std::string key(static_cast<const char*>(file_system), sizeof(fsid_t));
  return key.append(reinterpret_cast<const char*>(handle.f_handle), handle.handle_bytes);
}

// As few queues as can be, since a user may have only 128. The kernel merges a process's reports of one
// file while they wait, so our own writes take one place each.
class Reports {
 public:
  static Reports& of_process() {
    static Reports reports;
    return reports;
  }

  // Returns its key, or an empty one.
  std::string add(const Descriptor& file) {
    alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> room{};
    auto* handle = reinterpret_cast<file_handle*>(room.data());
    handle->handle_bytes = MAX_HANDLE_SZ;
    struct statfs file_system{};
    int mount = 0;
    // Its file system may hang, and must not do so under the lock.
    const bool is_named = ::name_to_handle_at(file.number(), "", handle, &mount, AT_EMPTY_PATH) == 0 &&
                          ::fstatfs(file.number(), &file_system) == 0;
    const std::lock_guard lock(mutex_);
    if (!is_named || !mark(file)) {
      const std::string reason = std::generic_category().message(errno);
      if (!std::exchange(has_complained_, true))
        spdlog::info("fanotify will not watch {}, so inotify does: {}", file.path().string(), reason);
      return {};
    }
    return counts_.try_emplace(key_of(&file_system.f_fsid, *handle)).first->first;
  }

  void remove(const std::string& key) {
    const std::lock_guard lock(mutex_);
    counts_.erase(key);
  }

  Heard take(const std::string& key) {
    const std::lock_guard lock(mutex_);
    const Instant time = Instant::clock::now();
    take_all();
    const auto found = counts_.find(key);
    if (found == counts_.end()) return {};
    found->second.asked_at = time;
    Heard& heard = found->second.heard;
    return std::exchange(heard, {heard.writes, heard.closes});
  }

  // A report is queued before its write returns, so all that came before this call are counted first.
  void set_helper(const std::string& key, std::optional<int> helper) {
    const std::lock_guard lock(mutex_);
    take_all();
    if (const auto found = counts_.find(key); found != counts_.end()) found->second.helper = helper;
  }

  Instant opened_after(const std::string& key, int process) {
    const std::lock_guard lock(mutex_);
    return counts_[key].opened_after(process);
  }

 private:
  // A btrfs subvolume or a FUSE mount can share a queue with no other file system.
  bool mark(const Descriptor& file) {
    const auto mark_in = [&](int queue) {
      return ::fanotify_mark(queue, FAN_MARK_ADD, FAN_MODIFY | FAN_OPEN | FAN_CLOSE, file.number(),
                             nullptr) == 0;
    };
    if (std::ranges::any_of(queues_, mark_in)) return true;
    // With FAN_REPORT_FID it needs no privilege.
    const int queue =
        ::fanotify_init(FAN_CLASS_NOTIF | FAN_REPORT_FID | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY);
    if (queue >= 0 && mark_in(queue)) {
      queues_.push_back(queue);
      return true;
    }
    if (queue >= 0) ::close(queue);
    return false;
  }

  void take_all() {
    for (const int queue : queues_) {
      while (take_some(queue)) {
      }
    }
  }

  // Returns whether more may wait.
  bool take_some(int queue) {
    ssize_t left = ::read(queue, buffer_.data(), buffer_.size());
    const bool is_full = std::cmp_greater(left, buffer_.size() / 2);
    for (const char* at = buffer_.data(); left > 0;) {
      fanotify_event_metadata report{};
      std::memcpy(&report, at, sizeof report);
      if (report.pid != ::getpid() && report.event_len > report.metadata_len) {
        const auto* about = reinterpret_cast<const fanotify_event_info_fid*>(at + report.metadata_len);
        const auto found =
            counts_.find(key_of(&about->fsid, *reinterpret_cast<const file_handle*>(about->handle)));
        if (found != counts_.end()) found->second.hear(report.pid, report.mask);
      }
      at += report.event_len;
      left -= report.event_len;
    }
    return is_full;
  }

  std::mutex mutex_;  // Guards all below.
  std::vector<int> queues_;
  std::map<std::string, Watched> counts_;
  alignas(fanotify_event_metadata) std::array<char, 64 * kKiB> buffer_{};
  bool has_complained_ = false;
};

}  // namespace

WriteAlarm::HelpersWrite::HelpersWrite(const WriteAlarm* alarm, int helper) : alarm_(alarm) {
  if (alarm_ != nullptr) Reports::of_process().set_helper(alarm_->key_, helper);
}

WriteAlarm::HelpersWrite::~HelpersWrite() {
  if (alarm_ != nullptr) Reports::of_process().set_helper(alarm_->key_, std::nullopt);
}

WriteAlarm::WriteAlarm(const Descriptor& file) : file_(file), key_(Reports::of_process().add(file)) {
  if (!key_.empty()) return;
  plain_ = PlainWatch::begin(file);
  if (!plain_)
    spdlog::warn("the kernel will not report other programs' writes to {}: allow fanotify or inotify",
                 file.path().string());
}

WriteAlarm::~WriteAlarm() { Reports::of_process().remove(key_); }

void WriteAlarm::watch(int process) { openers_[process] = Instant::clock::now(); }

WriteAlarm::Reading WriteAlarm::read() {
  if (key_.empty()) return read_plainly(Instant::clock::now());
  const Heard heard = Reports::of_process().take(key_);
  const Instant time = Instant::clock::now();
  for (const int process : heard.openers) openers_.try_emplace(process, time + kBetweenLooks);
  look_at_openers(time);
  Instant opened = std::min(time, heard.closed_after);
  for (const int process : writers_)
    opened = std::min(opened, Reports::of_process().opened_after(key_, process));
  return {heard.writes, heard.closes, writers_.empty() ? 0 : *writers_.begin(), time - opened};
}

// Nothing says when a writer opened the file.
WriteAlarm::Reading WriteAlarm::read_plainly(Instant time) {
  const PlainWatch::Counts counts = plain_ ? plain_->read() : PlainWatch::Counts{};
  if (time - searched_at_ >= kBetweenSearches) {
    for (const int process : writers_of(file_, std::exchange(searched_at_, time))) openers_[process] = time;
  }
  look_at_openers(time);
  const bool was_shared = std::exchange(closes_, counts.closes) != counts.closes || !writers_.empty();
  return {counts.writes, counts.closes, writers_.empty() ? 0 : *writers_.begin(),
          was_shared ? time - began_ : Duration{}};
}

void WriteAlarm::look_at_openers(Instant time) {
  for (auto opener = openers_.begin(); opener != openers_.end();) {
    auto& [process, due] = *opener;
    if (time < due) {
      ++opener;
    } else if (holds_for_writing(process, file_)) {
      writers_.insert(process);
      due = time + kBetweenLooks;
    } else {
      writers_.erase(process);
      opener = openers_.erase(opener);
    }
  }
}

}  // namespace varve
