#include "host/splitter/file_primary.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <functional>
#include <mutex>

#include "base/io/aligned.h"
#include "base/io/writers.h"
#include "base/runtime/background.h"
#include "base/runtime/poller.h"
#include "base/runtime/scope.h"
#include "base/runtime/short_jobs.h"
#include "base/runtime/thread_pool.h"
#include "host/splitter/durable_editor.h"
#include "host/splitter/finisher.h"
#include "host/splitter/tracer.h"

namespace varve::splitter {
namespace {

// The calls that block, for any thread. Jobs share it, so that nobody waits for one that was cancelled.
class OpenPrimary : public nbd::Source {
 public:
  OpenPrimary(std::shared_ptr<Descriptor> file, uint64_t most) : shared_(std::move(file)) {
    size_ = is_device_ ? std::min(real_size(), most) : real_size();
    // The client reads ahead for itself. Ours would cache in huge folios, where ext4 makes small writes dear.
    ::posix_fadvise(reader_.number(), 0, 0, POSIX_FADV_RANDOM);
    start_finisher();
  }

  const std::shared_ptr<Descriptor>& file() const { return shared_; }
  const std::string& identity() const { return tracer_.identity(); }
  uint64_t size() const { return size_; }
  bool is_device() const { return is_device_; }
  bool is_local() const { return editor_.is_local(); }
  uint32_t sector_size() const { return sector_size_; }

  Traces traces() {
    const std::lock_guard lock(tracing_);
    return tracer_.read();
  }

  void watch(const std::vector<int>& processes) {
    const std::lock_guard lock(tracing_);
    for (const int process : processes) tracer_.watch(process);
  }

  std::vector<uint64_t> checksums(const std::vector<Range>& ranges) const {
    std::vector<uint64_t> sums;
    for (const Range& range : ranges) {
      try {
        sums.push_back(checksum(read_up_to(range)));
      } catch (const Error&) {
        sums.push_back(kUnreadable);
      }
    }
    return sums;
  }

  bool read_cached(uint64_t offset, std::span<uint8_t> room) const override {
    const iovec into{room.data(), room.size()};
    return !is_device_ &&
           std::cmp_equal(::preadv2(reader_.number(), &into, 1, static_cast<off_t>(offset), RWF_NOWAIT),
                          room.size());
  }

  void read(uint64_t offset, std::span<uint8_t> room) const override {
    const size_t count = is_device_ ? copy_bytes(read_up_to({offset, room.size()}), room.data()) - room.data()
                                    : reader_.read_into(room, offset);
    if (count < room.size()) throw Error(ErrorCode::kFailed, "{} has been cut short", path_);
  }

  Bytes scan(Range range) const {
    // Direct I/O is in whole blocks, and a file may end inside one.
    const bool is_cut = range.end() > size_ / kDirectAlignment * kDirectAlignment;
    const std::unique_ptr<Descriptor> direct = is_device_ || is_cut ? nullptr : open_direct();
    Bytes content = direct ? read_aligned(*direct, range.offset, range.length) : read_up_to(range);
    if (content.size() < range.length) throw Error(ErrorCode::kFailed, "{} has been cut short", path_);
    return content;
  }

  std::vector<nbd::Extent> extents(Range range, size_t at_most) const {
    if (is_device_) return {{range.length, false}};
    std::vector<nbd::Extent> found;
    for (uint64_t at = range.offset; at < range.end() && found.size() < at_most; at += found.back().length) {
      const uint64_t data = seek(at, SEEK_DATA, range.end());
      const uint64_t next = data > at ? data : std::max(seek(at, SEEK_HOLE, range.end()), at + 1);
      found.push_back({next - at, data > at});
    }
    return found;
  }

  void apply(const EditBatch& batch) {
    if (!batch.edits.empty()) editor_.make(batch.edits, size_);
    batch.line->note_durable(batch.place);
  }

  void sync() { editor_.sync(); }

  bool use_only(uint64_t size) {
    if (!is_device_ || size > size_at_open_ || size % sector_size_ != 0) return false;
    size_ = size;
    is_part_ = size < size_at_open_;
    return true;
  }

  Range prepare_resize(uint64_t size) {
    const uint64_t real = real_size();
    if (is_part_ && size_ <= size && size <= real && size % sector_size_ == 0)
      return Range::between(size_, size);
    if (is_device_ && real != size) {
      throw Error(ErrorCode::kUsage, "{} is a block device of {} bytes: resize it first, then give that size",
                  path_, real);
    }
    if (real > std::max<uint64_t>(size, size_)) {
      throw Error(ErrorCode::kUsage,
                  "another program has grown {} to {} bytes, and no point has its end: give `varve volume "
                  "resize` that size first",
                  path_, real);
    }
    if (!is_device_ && ::lseek(file_.number(), static_cast<off_t>(size), SEEK_SET) < 0)
      throw Error(ErrorCode::kNoSpace, "the file system of {} allows no file that large", path_);
    return Range::between(size_, real);
  }

 private:
  Bytes read_up_to(Range range) const {
    return is_device_ ? read_aligned(reader_, range.offset, range.length, sector_size_)
                      : reader_.read(range.offset, range.length);
  }

  // For one scan, since a host with thousands of volumes is short of descriptors. Null if there is none to
  // spare, or the file system has no direct I/O.
  std::unique_ptr<Descriptor> open_direct() const {
    try {
      return std::make_unique<Descriptor>(own_path(), O_RDONLY | O_DIRECT);
    } catch (const Error&) {
      return nullptr;
    }
  }

  uint32_t find_sector_size() const {
    uint32_t size = nbd::kUsualSectorSize;
    if (is_device_ && ::ioctl(file_.number(), BLKSSZGET, &size) != 0) fail("find the sector size of");
    return size;
  }

  uint64_t seek(uint64_t from, int what, uint64_t end) const {
    const off_t found = ::lseek(file_.number(), static_cast<off_t>(from), what);
    if (found < 0 && errno != ENXIO) fail("find the holes of");
    return found < 0 ? end : std::min<uint64_t>(found, end);
  }

  std::string own_path() const { return fmt::format("/proc/self/fd/{}", file_.number()); }
  uint64_t real_size() const { return seek(0, SEEK_END, UINT64_MAX); }

  [[noreturn]] void fail(std::string_view action) const {
    throw_errno(fmt::format("cannot {} {}", action, path_));
  }

  std::shared_ptr<Descriptor> shared_;
  Descriptor& file_ = *shared_;
  std::string path_ = file_.path();
  std::mutex tracing_;
  Tracer tracer_{file_};
  bool is_device_ = tracer_.is_device();
  uint32_t sector_size_ = find_sector_size();

  // A device drops its cached pages only when a direct write begins. For a file, see DurableEditor.
  Descriptor reader_{own_path(), O_RDONLY | (is_device_ ? O_DIRECT : 0)};
  DurableEditor editor_{file_, is_device_ ? std::optional(sector_size_) : std::nullopt, &tracer_.alarm()};
  std::atomic<uint64_t> size_ = 0;
  const uint64_t size_at_open_ = real_size();
  std::atomic<bool> is_part_ = false;
};

class ThreadedPrimary : public FilePrimary {
 public:
  ThreadedPrimary(const std::shared_ptr<Descriptor>& file, uint64_t most)
      : open_(std::make_shared<OpenPrimary>(file, most)) {}

  using Claim = std::function<std::shared_ptr<Descriptor>()>;

  ThreadedPrimary(Claim claim, std::optional<Promise<>> leave) {
    opening_.spawn(open(std::move(claim), std::move(leave)));
  }

  Task<> wait_until_open() override {
    co_await opening_.join();
    if (failure_) throw Error(*failure_);
  }

  std::shared_ptr<Descriptor> file() const override { return open_ ? open_->file() : nullptr; }
  bool is_being_edited() const override { return edits_.use_count() > 1; }

  Task<> wait_for_present_edits() override {
    const std::weak_ptr<Edits> present = edits_;
    edits_->later = std::make_shared<Edits>();
    edits_ = edits_->later;
    while (!present.expired()) co_await sleep_for(1ms);
  }

  std::string identity() const override { return open_->identity(); }
  std::string boot() const override { return boot_; }
  uint64_t size() const override { return open_ ? open_->size() : 0; }
  bool use_only(uint64_t size) override { return open_->use_only(size); }
  bool can_shrink() const override { return !open_->is_device(); }
  bool takes_early_writes() const override { return open_->is_local(); }
  uint32_t sector_size() const override { return open_ ? open_->sector_size() : nbd::kUsualSectorSize; }
  std::shared_ptr<const nbd::Source> source() const override { return open_; }

  Task<Traces> traces() override {
    co_return co_await as_short_job([open = open_] { return open->traces(); });
  }

  // Volumes that ask together share one search, and must not each keep a thread waiting for it.
  Task<> search_for_writers() override {
    static thread_local Semaphore searching{1};
    const Instant asked_at = Instant::clock::now();
    std::vector<int> writers;
    {
      const auto turn = co_await searching.acquire();
      writers = co_await on_worker([=](OpenPrimary& open) { return writers_of(*open.file(), asked_at); });
    }
    co_await on_worker(&OpenPrimary::watch, std::move(writers));
  }

  Task<std::optional<std::set<int>>> search_for_mappers() override {
    static thread_local Semaphore searching{1};
    const Instant asked_at = Instant::clock::now();
    const auto turn = co_await searching.acquire();
    co_return co_await on_worker([=](OpenPrimary& open) { return mappers_of(*open.file(), asked_at); });
  }

  Task<std::vector<uint64_t>> checksums(std::vector<Range> ranges) override {
    return on_worker(&OpenPrimary::checksums, std::move(ranges));
  }

  Task<Bytes> read(uint64_t offset, size_t length) override {
    return on_worker([offset, length](OpenPrimary& open) {
      Buffer content(length);
      open.read(offset, content.span());
      return content.share();
    });
  }

  Task<Bytes> scan(uint64_t offset, size_t length) override {
    return on_worker(&OpenPrimary::scan, Range{offset, length});
  }

  Task<std::vector<nbd::Extent>> extents(Range range, size_t at_most) override {
    return on_worker(&OpenPrimary::extents, range, at_most);
  }

  Task<> apply(EditBatch batch) override {
    Poller* poller = Poller::of_this_thread();
    const bool polls = poller != nullptr && poller->polls(now());
    return on_worker([batch = std::move(batch), counted = edits_, polls](OpenPrimary& open) {
      open.apply(batch);
      if (polls) ThreadPool::linger(kPollFor);
    });
  }

  Task<> sync() override { return on_worker(&OpenPrimary::sync); }

  Task<Range> prepare_resize(uint64_t size) override { return on_worker(&OpenPrimary::prepare_resize, size); }

 private:
  Task<> open(Claim claim, std::optional<Promise<>> leave) {
    if (leave) co_await leave->get();
    auto work = [claim = std::move(claim)] { return std::make_shared<OpenPrimary>(claim(), UINT64_MAX); };
    try {
      open_ = co_await in_background(std::move(work));
    } catch (const Error& error) {
      failure_ = error;
    }
  }

  template <class Call, class... Arguments>
  Task<std::invoke_result_t<Call&, OpenPrimary&, Arguments&...>> on_worker(Call call,
                                                                           Arguments... arguments) {
    co_return co_await in_background([open = open_, call = std::move(call), ... kept = std::move(arguments)] {
      return std::invoke(call, *open, kept...);
    });
  }

  // Each job of apply() has a share of the one that was the latest then.
  struct Edits {
    std::shared_ptr<Edits> later;
  };

  std::shared_ptr<OpenPrimary> open_;
  std::shared_ptr<Edits> edits_ = std::make_shared<Edits>();
  std::string boot_ = boot_id();
  std::optional<Error> failure_;  // Of opening it.
  Scope opening_;
};

}  // namespace

std::shared_ptr<Descriptor> claim_primary(const std::filesystem::path& path, UseCheck& check) {
  check.require_unused(path, Others::kMayRead);
  // O_EXCL claims a block device against mounts, and means nothing for a file.
  auto file = std::make_shared<Descriptor>(path, O_RDWR | O_EXCL);
  file->lock();
  return file;
}

std::unique_ptr<FilePrimary> open_primary(const std::shared_ptr<Descriptor>& file, uint64_t most) {
  return std::make_unique<ThreadedPrimary>(file, most);
}

std::unique_ptr<FilePrimary> begin_to_open_primary(std::function<std::shared_ptr<Descriptor>()> claim,
                                                   std::optional<Promise<>> leave) {
  return std::make_unique<ThreadedPrimary>(std::move(claim), std::move(leave));
}

std::unique_ptr<FilePrimary> begin_to_open_primary(std::shared_ptr<Descriptor> file, Promise<> leave) {
  return std::make_unique<ThreadedPrimary>([file = std::move(file)] { return file; }, std::move(leave));
}

}  // namespace varve::splitter
