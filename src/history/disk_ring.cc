#include "history/disk_ring.h"

#include <spdlog/spdlog.h>

#include "base/offload.h"

namespace varve {
namespace {

constexpr uint64_t kGrowth = 16 * kMiB;
constexpr size_t kBlocksInFlight = 8;

// The journal shares the disk, and its syncs should not queue behind much.
constexpr uint64_t kBlocksInWrite = 4;

}  // namespace

DiskRing::DiskRing(Disk& disk, std::string name, uint64_t size, uint64_t memory)
    : disk_(disk), name_(std::move(name)), memory_(memory), checksums_(size / kBlock) {
  tasks_.spawn(write_blocks());
}

std::optional<Range> DiskRing::append(const Chain& content) {
  const Range place{end_, size_of(content)};
  if (place.length > checksums_.size() * kBlock || end_ - (written_ * kBlock) > memory_) return std::nullopt;
  for (Bytes rest : content) {
    while (!rest.empty()) {
      const size_t size = std::min(rest.size(), kBlock - (end_ % kBlock));
      unwritten_[end_ / kBlock].push_back(rest.slice(0, size));
      rest = rest.slice(size);
      end_ += size;
    }
  }
  appended_.notify();
  return place;
}

Task<> DiskRing::write_blocks() {
  while (true) {
    while (end_ / kBlock == written_) co_await appended_.wait();
    const uint64_t slot = written_ % checksums_.size();
    const uint64_t count = std::min({(end_ / kBlock) - written_, kBlocksInWrite, checksums_.size() - slot});
    Chain blocks;
    for (uint64_t i = 0; i < count; ++i)
      checksums_[slot + i] =
          checksum(blocks.emplace_back(flatten(unwritten_.at(written_ + i))), written_ + i);
    try {
      co_await write(slot * kBlock, std::move(blocks));
    } catch (const Error& error) {
      if (!std::exchange(has_failed_, true)) spdlog::warn("keeping recent {}: {}", name_, error.what());
    }
    written_ += count;
    unwritten_.erase(unwritten_.begin(), unwritten_.lower_bound(written_));
  }
}

Task<> DiskRing::write(uint64_t offset, Chain content) {
  if (!file_) {
    co_await disk_.remove(name_);
    file_ = co_await disk_.open(name_);
  }
  if (file_->size() < offset + size_of(content))
    co_await file_->resize(std::min(offset + kGrowth, checksums_.size() * kBlock));
  co_await file_->write_synced(offset, std::move(content));
}

Task<std::optional<Bytes>> DiskRing::read(Range range) {
  const uint64_t first = range.offset / kBlock;
  Chain parts(range.empty() ? 0 : ((range.end() - 1) / kBlock) + 1 - first);
  co_await parallel_for(parts.size(), kBlocksInFlight, [&](size_t i) -> Task<> {
    const Range whole{(first + i) * kBlock, kBlock};
    const Range wanted = range.within(whole);
    if (const auto block = co_await read_block(first + i))
      parts[i] = block->slice(wanted.offset - whole.offset, wanted.length);
  });
  if (size_of(parts) != range.length) co_return std::nullopt;
  co_return co_await offload(Pool::kBrief, [&] { return flatten(parts); });
}

Task<std::optional<Bytes>> DiskRing::read_block(uint64_t block) {
  if (block >= written_) co_return flatten(unwritten_.at(block));
  if (!file_) co_return std::nullopt;
  const uint64_t slot = block % checksums_.size();
  try {
    const Bytes found = co_await file_->read(slot * kBlock, kBlock);
    const uint64_t sum = co_await offload(Pool::kBrief, [&] { return checksum(found, block); });
    if (sum == checksums_[slot]) co_return found;
  } catch (const Error& error) {
    spdlog::debug("reading recent {}: {}", name_, error.what());
  }
  co_return std::nullopt;
}

}  // namespace varve
