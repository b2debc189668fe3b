// Preloaded into programs whose files are in /dev/shm, it makes each file a disk of its own, on which a sync
// takes OWN_DISKS_SYNC_US microseconds, however many are under way. It needs Linux 6.10.
//
// Unlike a real disk's, its copies take the writer's CPU.
#include <dlfcn.h>
#include <fcntl.h>
#include <liburing.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int kNopGivesResult = 1;  // IORING_NOP_INJECT_RESULT

int64_t read_delay() noexcept {
  const char* text = std::getenv("OWN_DISKS_SYNC_US");  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? 0 : std::strtol(text, nullptr, 10) * 1000;
}

const __kernel_timespec kDelay{0, read_delay()};

int wait_for_disk() {
  [[maybe_unused]] thread_local const int is_exact = ::prctl(PR_SET_TIMERSLACK, 1);
  timespec left{0, kDelay.tv_nsec};
  while (::nanosleep(&left, &left) != 0 && errno == EINTR) {
  }
  return 0;
}

bool syncs(int file, int flags) {
  return (flags & RWF_DSYNC) != 0 || (::fcntl(file, F_GETFL) & O_DSYNC) != 0;
}

// The copy is made at once, and the completion comes from a timer, as a disk's would from an interrupt.
void queue_in_place_of(io_uring* ring, const io_uring_sqe& asked) {
  const bool writes = asked.opcode == IORING_OP_WRITE;
  if (!writes && asked.opcode != IORING_OP_FSYNC) {
    *io_uring_get_sqe(ring) = asked;
    return;
  }
  const int64_t result = writes ? ::syscall(SYS_pwrite64, asked.fd, asked.addr, asked.len, asked.off) : 0;
  const int error = errno;
  if (!writes || syncs(asked.fd, asked.rw_flags)) {
    io_uring_sqe* timer = io_uring_get_sqe(ring);
    io_uring_prep_timeout(timer, const_cast<__kernel_timespec*>(&kDelay), 0, IORING_TIMEOUT_ETIME_SUCCESS);
    timer->flags = IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS;
  }
  io_uring_sqe* end = io_uring_get_sqe(ring);
  io_uring_prep_nop(end);
  end->rw_flags = kNopGivesResult;
  end->len = result < 0 ? -error : result;
  end->user_data = asked.user_data;
}

}  // namespace

extern "C" {

int fsync(int /*file*/) { return wait_for_disk(); }
int fdatasync(int /*file*/) { return wait_for_disk(); }

ssize_t pwritev2(int file, const iovec* pieces, int count, off_t offset, int flags) {
  const ssize_t done = ::syscall(SYS_pwritev2, file, pieces, count, offset, 0, flags);
  if (done > 0 && syncs(file, flags)) wait_for_disk();
  return done;
}

ssize_t pwritev(int file, const iovec* pieces, int count, off_t offset) {
  return pwritev2(file, pieces, count, offset, 0);
}

// A disk's blocks exist before they are written, and memory's pages do not.
int posix_fallocate(int file, off_t offset, off_t length) {
  if (::fallocate(file, 0, offset, length) != 0) return errno;
  const off_t first = offset - (offset % ::getpagesize());
  const size_t size = offset + length - first;
  void* pages = ::mmap(nullptr, size, PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, first);
  if (pages != MAP_FAILED) ::munmap(pages, size);
  return 0;
}

// A splitter writes a primary directly only on the file systems that it knows.
int fstatfs(int file, struct statfs* facts) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_fstatfs, file, facts));
  if (result == 0 && facts->f_type == TMPFS_MAGIC) facts->f_type = EXT4_SUPER_MAGIC;
  return result;
}

int io_uring_submit(io_uring* ring) {
  static auto* const submit = reinterpret_cast<int (*)(io_uring*)>(::dlsym(RTLD_NEXT, "io_uring_submit"));
  std::array<io_uring_sqe, 1024> asked;
  io_uring_sq& queue = ring->sq;
  const unsigned count = queue.sqe_tail - queue.sqe_head;
  if (count > asked.size()) std::abort();
  for (unsigned i = 0; i < count; ++i) asked[i] = queue.sqes[(queue.sqe_head + i) & queue.ring_mask];
  queue.sqe_tail = queue.sqe_head;
  for (unsigned i = 0; i < count; ++i) {
    if (io_uring_sq_space_left(ring) < 2 && submit(ring) < 0) std::abort();
    queue_in_place_of(ring, asked[i]);
  }
  const int result = submit(ring);
  return result < 0 ? result : static_cast<int>(count);
}
}
