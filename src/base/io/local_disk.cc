#include "base/io/local_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

#include "base/io/local_file.h"
#include "base/runtime/background.h"
#include "base/util/error.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUnfinished = ".saving";

void create_durably(const fs::path& directory) {
  if (access(directory.c_str(), F_OK) == 0 || directory == directory.root_path()) return;
  create_durably(directory.parent_path());
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    throw_errno("cannot create " + directory.string());
  Descriptor(directory.parent_path(), O_RDONLY).sync();
}

}  // namespace

struct LocalDisk::Directory : Descriptor {
  explicit Directory(const fs::path& path) : Descriptor(path, O_RDONLY | O_DIRECTORY) {}

  // Changes of one name take effect in the order of their calls, even if a call was cancelled. `change`
  // returns whether it has touched the directory itself.
  template <class Change>
  void change_in_order(const std::string& name, uint64_t call, Change change) {
    auto& [unfinished, changing, last_change] = queue_of(name);
    const std::lock_guard lock(changing);
    bool has_new_names = true;
    if (uint64_t& last = last_change[name]; call > last) {
      has_new_names = change(path() / name);
      last = call;
    }
    if (has_new_names || has_failed) sync_names();
    if (--unfinished == 0) last_change.clear();
  }

  // Callers that wait share the next sync. A failure is final, since the kernel reports it only once.
  void sync_names() {
    const uint64_t too_early = syncs_begun;
    const std::lock_guard lock(syncing);
    if (sync_failure) std::rethrow_exception(sync_failure);
    if (syncs_begun > too_early) return;
    ++syncs_begun;
    try {
      sync();
    } catch (const Error&) {
      sync_failure = std::current_exception();
      has_failed = true;
      throw;
    }
  }

  std::vector<std::string> names() const {
    std::vector<std::string> names;
    try {
      for (const auto& entry : fs::directory_iterator(path())) {
        if (entry.is_regular_file() && entry.path().extension() != kUnfinished) {
          names.push_back(entry.path().filename());
        }
      }
    } catch (const fs::filesystem_error& error) {
      throw Error(ErrorCode::kFailed, "cannot list {}: {}", path().string(), error.code().message());
    }
    std::ranges::sort(names);
    return names;
  }

  uint64_t begin_change(const std::string& name) {
    ++queue_of(name).unfinished;
    return ++calls;
  }

  // Files in different queues change side by side.
  struct Queue {
    std::atomic<uint64_t> unfinished = 0;
    std::mutex changing;
    std::map<std::string, uint64_t> last_change;
  };

  Queue& queue_of(const std::string& name) {
    return queues.at(std::hash<std::string>()(name) % queues.size());
  }

  uint64_t calls = 0;
  std::array<Queue, 256> queues;
  std::mutex syncing;
  std::atomic<uint64_t> syncs_begun = 0;
  std::atomic<bool> has_failed = false;
  std::exception_ptr sync_failure;
};

LocalDisk::LocalDisk(const fs::path& directory) {
  create_durably(fs::absolute(directory));
  directory_ = std::make_shared<Directory>(fs::absolute(directory));
  if (flock(directory_->number(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) throw_errno("cannot lock " + directory.string());
    throw Error(ErrorCode::kExists, "{} is in use by another process", directory.string());
  }
  directory_->sync();  // A process that was killed may have renamed a file, and not synced that.
  for (const std::string& name : directory_->names()) LocalFile::await_earlier_writes(directory / name);
}

Task<std::unique_ptr<File>> LocalDisk::open(std::string name) {
  co_return std::make_unique<LocalFile>(co_await in_background([directory = directory_, name] {
    const fs::path path = directory->path() / name;
    const bool is_new = access(path.c_str(), F_OK) != 0;
    auto file = std::make_shared<Descriptor>(path, O_RDWR | O_CREAT);
    if (is_new) directory->sync_names();
    // After a sync has failed in an earlier process, the cache may hold pages that the disk never got.
    posix_fadvise(file->number(), 0, 0, POSIX_FADV_DONTNEED);
    return file;
  }));
}

Task<std::vector<std::string>> LocalDisk::list() {
  co_return co_await in_background([directory = directory_] { return directory->names(); });
}

Task<> LocalDisk::remove(std::string name) {
  co_await in_background([directory = directory_, name, call = directory_->begin_change(name)] {
    directory->change_in_order(name, call, [](const fs::path& path) {
      if (unlink(path.c_str()) != 0 && errno != ENOENT) throw_errno("cannot remove " + path.string());
      return true;
    });
  });
}

Task<> LocalDisk::save(std::string name, Bytes content) {
  co_await in_background([directory = directory_, name, content, call = directory_->begin_change(name)] {
    directory->change_in_order(name, call, [&](const fs::path& path) {
      Descriptor draft(fs::path(path) += kUnfinished, O_WRONLY | O_CREAT | O_TRUNC);
      draft.write(0, {content});
      draft.sync();
      if (rename(draft.path().c_str(), path.c_str()) != 0) throw_errno("cannot replace " + path.string());
      return true;
    });
  });
}

Task<> LocalDisk::overwrite(std::string name, Bytes content) {
  co_await in_background([directory = directory_, name, content, call = directory_->begin_change(name)] {
    directory->change_in_order(name, call, [&](const fs::path& path) {
      Descriptor file(path, O_WRONLY | O_CREAT);
      const uint64_t size = file.size();
      if (size == 0) directory->sync_names();  // It may be new, and later calls could not tell.
      file.write(0, {content});
      if (size > content.size()) file.truncate(content.size());
      ::fallocate(file.number(), FALLOC_FL_KEEP_SIZE, 0, kRoomToOverwrite);  // It may do without.
      file.sync();
      return false;
    });
  });
}

Task<std::optional<Bytes>> LocalDisk::load(std::string name) {
  co_return co_await in_background([directory = directory_, name]() -> std::optional<Bytes> {
    try {
      const Descriptor file(directory->path() / name, O_RDONLY);
      if (std::error_code ignored; !fs::is_regular_file(file.path(), ignored))
        throw Error(ErrorCode::kFailed, "{} is not a file", file.path().string());
      return file.read(0, file.size());
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kNotFound) throw;
      return std::nullopt;
    }
  });
}

}  // namespace varve
