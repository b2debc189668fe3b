#include "host/nbd/budget.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <list>
#include <map>
#include <mutex>

#include "base/runtime/no_memory.h"
#include "base/runtime/sync.h"
#include "base/util/defer.h"
#include "host/nbd/protocol.h"

namespace varve::nbd {
namespace {

// Room for the largest request, beside a client that is stuck with another.
constexpr uint64_t kPoolSize = (2 * uint64_t{kMaxPayload}) + kMiB;
constexpr uint64_t kPartOfFree = 3;

// A client that holds nothing gets this much however little is free.
constexpr uint64_t kAlwaysGiven = 128 * kKiB;

// Sizes up to the largest are rounded to a power of two, and such blocks are kept for the next request.
constexpr size_t kSmallestBlock = 4 * kKiB;
constexpr size_t kLargestKept = 2 * kMiB;
constexpr uint64_t kMostKept = 16 * kMiB;

// A larger write is not copied on its way out.
constexpr size_t kLargestCopied = 4200 * kKiB;

// An export gets one request of up to this however little is free, and a group one of any size.
constexpr uint64_t kGivenToExport = 2 * uint64_t{kLargestCopied};

constexpr Duration kStuckAfter = 1s;

// A request above kGivenToExport.
struct LargeRequest {
  const void* client = nullptr;
  std::string export_name;
  bool is_write = false;
  Instant stuck_at;  // Never, while it waits for the log: another of its group would wait too.
};

std::string_view group_of(std::string_view export_name) {
  return export_name.substr(0, export_name.find('/'));
}

size_t rounded(size_t size) {
  return size > kLargestKept ? size : std::bit_ceil(std::max(size, kSmallestBlock));
}

uint64_t charge_for(size_t size, bool is_write) {
  return rounded(size) * (is_write && size <= kLargestCopied ? 2 : 1);
}

// From the kernel itself if it will not be kept: the allocator would hold on to it for a while.
std::shared_ptr<uint8_t[]> allocate(size_t size) {
  if (size <= kLargestKept) return std::shared_ptr<uint8_t[]>(new uint8_t[size]);
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) exit_for_want_of_memory();
  return {static_cast<uint8_t*>(memory), [size](uint8_t* mapped) { ::munmap(mapped, size); }};
}

}  // namespace

struct Budget::Block {
  // Puts a shared pointer's counts inside the block, and gives the block back when they are done with.
  template <class T>
  struct Allocator {
    using value_type = T;
    explicit Allocator(Block* of) : block(of) {}
    template <class Other>
    explicit Allocator(const Allocator<Other>& other) : block(other.block) {}
    T* allocate(size_t /*count*/) {
      static_assert(sizeof(T) <= sizeof block->counts);
      return reinterpret_cast<T*>(block->counts.data());
    }
    void deallocate(T* /*counts*/, size_t /*count*/) { give_back(std::unique_ptr<Block>(block)); }
    Block* block;
  };

  explicit Block(size_t bytes) : size(bytes), memory(allocate(bytes)) {}
  static void give_back(std::unique_ptr<Block> block);

  size_t size;
  std::shared_ptr<uint8_t[]> memory;
  uint64_t charge = 0;
  size_t* counted_in = nullptr;
  std::optional<std::list<LargeRequest>::iterator> listed;
  std::shared_ptr<Account> holder;
  alignas(std::max_align_t) std::array<std::byte, 64> counts{};
};

struct Budget::Pool {
  using Blocks = std::vector<std::unique_ptr<Block>>;

  bool admits(uint64_t held, uint64_t size) const {
    if (held == 0) return size <= kAlwaysGiven || used + size <= kPoolSize;
    const uint64_t taken = used + size + (first_requests.empty() ? 0 : first_requests.front());
    return taken + (kPartOfFree * (held + size)) <= kPoolSize;
  }

  bool owes_large_one(const std::string& export_name) const {
    return std::ranges::none_of(large, [&](const LargeRequest& other) {
      return other.export_name == export_name ||
             (group_of(other.export_name) == group_of(export_name) && now() < other.stuck_at);
    });
  }

  Blocks& kept_of(size_t size) { return kept.at(std::countr_zero(size)); }

  std::unique_ptr<Block> take(size_t size) {
    if (size <= kLargestKept && !kept_of(size).empty()) {
      std::unique_ptr<Block> block = std::move(kept_of(size).back());
      kept_of(size).pop_back();
      kept_bytes -= size;
      return block;
    }
    if (kept_bytes + size > kMostKept || used + kept_bytes > kPoolSize) {
      for (Blocks& blocks : kept) blocks.clear();
      kept_bytes = 0;
    }
    return std::make_unique<Block>(size);
  }

  Runtime& home = runtime();
  Signal freed;  // On the loop.

  std::mutex mutex;  // Guards all below, and each account's `held`.
  uint64_t used = 0;
  std::array<Blocks, std::countr_zero(kLargestKept) + 1> kept;
  uint64_t kept_bytes = 0;
  std::list<uint64_t> first_requests;  // That wait. Clients that hold something leave room for the oldest.
  bool is_awaited = false;
  // By export, its requests above kAlwaysGiven and up to kGivenToExport.
  std::map<std::string, size_t> counts;
  std::list<LargeRequest> large;
};

struct Budget::Account {
  std::shared_ptr<Pool> pool;
  size_t& of_export;  // In the pool's `counts`.
  std::string export_name;
  uint64_t held = 0;
};

void Budget::Block::give_back(std::unique_ptr<Block> block) {
  const std::shared_ptr<Account> holder = std::move(block->holder);
  Pool& pool = *holder->pool;
  const size_t size = block->size;
  const uint64_t charge = block->charge;
  size_t* const counted_in = block->counted_in;
  const auto listed = block->listed;
  if (size > kLargestKept) block.reset();
  const std::lock_guard lock(pool.mutex);
  holder->held -= charge;
  pool.used -= charge;
  if (counted_in != nullptr) --*counted_in;
  if (listed) pool.large.erase(*listed);
  if (block && pool.kept_bytes + size <= kMostKept) {
    pool.kept_bytes += size;
    pool.kept_of(size).push_back(std::move(block));
  }
  if (std::exchange(pool.is_awaited, false)) pool.home.post([of = holder->pool] { of->freed.notify(); });
}

Budget::Budget() : pool_(std::make_shared<Pool>()) {}

Budget::Share::Share(Budget& budget, const std::string& export_name) {
  const std::lock_guard lock(budget.pool_->mutex);
  auto& counts = budget.pool_->counts;
  account_ = std::make_shared<Account>(Account{budget.pool_, counts[export_name], export_name});
}

std::optional<Buffer> Budget::Share::try_take(size_t size, bool is_write) {
  const uint64_t charge = charge_for(size, is_write);
  Pool& pool = *account_->pool;
  const std::lock_guard lock(pool.mutex);
  const bool is_large = charge > kGivenToExport;
  size_t* const like_it = charge <= kAlwaysGiven || is_large ? nullptr : &account_->of_export;
  const bool is_owed = account_->held == 0 && (is_large ? pool.owes_large_one(account_->export_name)
                                                        : like_it != nullptr && *like_it == 0);
  if (!is_owed && !pool.admits(account_->held, charge)) {
    pool.is_awaited = true;
    return std::nullopt;
  }
  if (like_it != nullptr) ++*like_it;
  pool.used += charge;
  account_->held += charge;
  Block* block = pool.take(rounded(size)).release();
  block->charge = charge;
  block->counted_in = like_it;
  if (is_large)
    block->listed = pool.large.insert(pool.large.end(),
                                      {account_.get(), account_->export_name, is_write, now() + kStuckAfter});
  block->holder = account_;
  return Buffer({block->memory.get(), [](uint8_t*) {}, Block::Allocator<uint8_t>(block)}, size);
}

void Budget::Share::note_received(size_t size) {
  if (charge_for(size, true) <= kGivenToExport) return;
  const std::lock_guard lock(account_->pool->mutex);
  for (LargeRequest& request : account_->pool->large) {
    if (request.client == account_.get() && request.is_write) request.stuck_at = Instant::max();
  }
}

Task<Buffer> Budget::Share::take(size_t size, bool is_write) {
  Pool& pool = *account_->pool;
  std::optional<std::list<uint64_t>::iterator> place;
  const Defer leave([&] {
    const std::lock_guard lock(pool.mutex);
    if (place) pool.first_requests.erase(*place);
    pool.is_awaited = false;
    pool.freed.notify();  // Those that still wait say so again.
  });
  while (true) {
    if (std::optional<Buffer> buffer = try_take(size, is_write)) co_return std::move(*buffer);
    if (const std::lock_guard lock(pool.mutex); !place && account_->held == 0)
      place = pool.first_requests.insert(pool.first_requests.end(), charge_for(size, is_write));
    co_await pool.freed.wait_for(kStuckAfter / 2);
  }
}

}  // namespace varve::nbd
