#include "node/reduce/suspects.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"

namespace varve {
namespace {

// Many batches' worth. Beyond it the older half is forgotten.
constexpr size_t kMostKnown = 1 << 19;

constexpr size_t kFingerprinted = 64;
constexpr Duration kPatience = 1s;
constexpr Duration kRestAfterFailure = 60s;

uint32_t fingerprint(const HostWrite& write) {
  const ByteView start = write.content.view().first(std::min(write.content.size(), kFingerprinted));
  return static_cast<uint32_t>(checksum(start, volume_key(write) ^ write.offset)) | 1;
}

Task<> write_row(File& file, size_t index, std::vector<uint32_t> row) {
  row.push_back(0);
  const ByteView bytes{reinterpret_cast<const uint8_t*>(row.data()), std::span(row).size_bytes()};
  co_await file.write(index * sizeof(uint32_t), {Bytes::copy_of(bytes)});
}

}  // namespace

Task<> Suspects::load() {
  auto file = co_await disk_->open("unfolding");
  const Bytes stored = co_await file->read(0, file->size());
  std::vector<uint32_t> row(stored.size() / sizeof(uint32_t));
  copy_bytes(stored.view().first(std::span(row).size_bytes()), reinterpret_cast<uint8_t*>(row.data()));
  row.erase(std::ranges::find(row, 0), row.end());
  if (row.size() > kMostKnown) {
    row.erase(row.begin(), row.end() - (kMostKnown / 2));
    co_await write_row(*file, 0, row);
  }
  co_await offload(Pool::kCompute, [&] { std::ranges::sort(row); });
  known_ = std::move(row);
  file_ = std::move(file);
}

Task<> Suspects::attempt(Task<> step) {
  if (disk_ == nullptr || now() < resting_until_) co_return;
  try {
    co_await with_timeout(kPatience, "the disk", std::move(step));
  } catch (const Error& error) {
    spdlog::warn("cannot note which writes are being unfolded: {}", error.what());
    resting_until_ = now() + kRestAfterFailure;
  }
}

Task<> Suspects::note() {
  std::vector<uint32_t> row;
  for (const std::vector<uint32_t>& some : watched_) row.insert(row.end(), some.begin(), some.end());
  if (file_) co_await attempt(write_row(*file_, known_.size(), std::move(row)));
}

Task<> Suspects::watch(std::span<const HostWrite> writes, Work work) {
  Semaphore::Permit turn = co_await noting_.acquire();
  if (!file_) co_await attempt(load());
  std::vector<size_t> admitted;
  std::vector<uint32_t> fingerprints;
  co_await offload(Pool::kCompute, [&] {
    for (size_t index = 0; index < writes.size(); ++index) {
      const uint32_t own = fingerprint(writes[index]);
      if (writes[index].is_refresh || std::ranges::binary_search(known_, own)) continue;
      admitted.push_back(index);
      fingerprints.push_back(own);
    }
  });
  {
    const auto own = watched_.insert(watched_.end(), std::move(fingerprints));
    const Defer acquit([&] { watched_.erase(own); });
    co_await note();
    turn = {};
    co_await work(std::move(admitted));
  }
  turn = co_await noting_.acquire();
  co_await note();
}

}  // namespace varve
