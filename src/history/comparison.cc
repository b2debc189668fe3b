#include "history/comparison.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/runtime/offload.h"
#include "history/extent_sorter.h"
#include "history/tail.h"

namespace varve {
namespace {

constexpr uint64_t kLongestRead = 4 * kMiB;
constexpr uint64_t kLongestSkip = 32 * kKiB;  // Reading so much more costs less than another read.
constexpr size_t kReadsAtOnce = 8;
constexpr size_t kVolumesAtOnce = 4;
constexpr size_t kPacksAtOnce = 32;
constexpr size_t kExtentsInMemory = kMiB;

// A checksum has 32 bits, so among billions of pieces that differ, one matches by chance. Its pack then
// differs almost everywhere else. So a pack's matches count only if they are this share of what differs.
constexpr uint64_t kLeastShareOfMatches = 16;

// An extent, and the checksum of its bytes.
struct Cell {
  Extent extent;
  uint32_t sum = 0;
  bool is_same = false;
};

// In the `skip` of an extent that waits in the sorter. No piece is that long.
constexpr uint32_t kMatched = uint32_t{1} << 31;

bool has_matched(const Extent& extent) { return (extent.skip & kMatched) != 0; }
bool is_whole(const Extent& extent) { return extent.length == extent.piece.length; }

// It is fetched whole if it differs, so its blocks' sums can be a second check of a match.
bool is_page(const Extent& extent) {
  return is_whole(extent) && extent.length > kSumBlock && extent.length <= kLongestPage;
}

Extent part_of(const Extent& extent, uint64_t from, uint64_t to) {
  return extent.cut_to(range_of(extent.volume, from, to));
}

void append_joined(Extents& extents, const Extent& next) {
  const bool joins = !extents.empty() && extents.back().limit() == next.first() &&
                     extents.back().piece == next.piece &&
                     (next.is_zeros() || extents.back().skip + extents.back().length == next.skip);
  if (joins) {
    extents.back().length += next.length;
  } else {
    extents.push_back(next);
  }
}

class Comparison {
 public:
  Comparison(Moment& moment, ComparedDisks disks, Disk& scratch, ExtentSink differs)
      : moment_(moment),
        disks_(std::move(disks)),
        differs_(std::move(differs)),
        undecided_(scratch, kExtentsInMemory) {}

  // Whole pieces are compared in the volumes' order. The rest is decided in that of the packs, so that each
  // pack's block sums are fetched once.
  Task<uint64_t> run() {
    auto next = disks_.begin();
    co_await parallel_for(disks_.size(), kVolumesAtOnce, [&](size_t) { return walk(next++->first); });
    co_await parallel_for(kPacksAtOnce, kPacksAtOnce, [this](size_t) -> Task<> {
      for (Extents pack; !(pack = co_await next_pack()).empty();) co_await decide(std::move(pack));
    });
    co_return data_bytes_;
  }

 private:
  Task<> walk(VolumeId volume) {
    const uint64_t size = moment_.volumes().at(volume).size;
    for (uint64_t at = 0; at < size;) {
      const Scan scan = co_await moment_.scan(range_of(volume, at, size));
      std::vector<Range> holes;
      for (const Extent& extent : scan.extents) {
        if (at < extent.offset) holes.push_back(Range::between(at, extent.offset));
        at = extent.end();
        data_bytes_ += extent.length;
      }
      holes.push_back(Range::between(at, scan.end.offset));
      at = scan.end.offset;
      co_await parallel_for(holes.size(), kReadsAtOnce,
                            [&](size_t i) { return check_zeros(volume, holes[i]); });
      co_await check_pieces(scan.extents);
    }
  }

  Task<> check_zeros(VolumeId volume, Range hole) {
    co_await read_data(*disks_.at(volume), hole, [&](uint64_t offset, Bytes content) -> Task<bool> {
      Extents written;
      for (uint64_t at = 0; at < content.size(); at += kSumBlock) {
        const uint64_t length = std::min<uint64_t>(kSumBlock, content.size() - at);
        if (!is_all_zero(content.view().subspan(at, length)))
          append_joined(written, {.volume = volume, .offset = offset + at, .length = length});
      }
      if (!written.empty()) co_await differs_(std::move(written));
      co_return true;
    });
  }

  // An older disk still has all of a piece that history has overwritten in part, so each is tried whole.
  Task<> check_pieces(const Extents& extents) {
    std::map<std::pair<uint64_t, Piece>, Extents> pieces;  // By where they were written.
    Extents undecided;
    Extents differing;
    for (const Extent& extent : extents) {
      const bool has_sum = extent.piece.pack != kLostPack && extent.skip <= extent.offset;
      (has_sum ? pieces[{extent.offset - extent.skip, extent.piece}] : differing).push_back(extent);
    }
    std::vector<Cell> cells;
    for (const auto& [written, parts] : pieces) {
      const auto& [offset, piece] = written;
      cells.push_back({{parts.front().volume, 0, offset, piece.length, piece}, piece.checksum});
    }
    co_await compare(cells);
    auto cell = cells.begin();
    for (const auto& [written, parts] : pieces) {
      const bool is_same = cell++->is_same;
      for (Extent extent : parts) {
        if (is_same) extent.skip |= kMatched;
        if (is_same || !is_whole(extent) || extent.length > kLongestPage) {
          undecided.push_back(extent);
        } else {
          differing.push_back(extent);
          differing_bytes_[extent.piece.pack] += extent.length;
        }
      }
    }
    co_await report(std::move(differing));
    const auto turn = co_await turn_.acquire();
    co_await undecided_.add(undecided);
  }

  Task<Extents> next_pack() {
    const auto turn = co_await turn_.acquire();
    Extents pack;
    while (true) {
      if (taken_ == sorted_.size()) {
        sorted_ = co_await undecided_.next();
        taken_ = 0;
      }
      if (sorted_.empty() || (!pack.empty() && pack.back().piece.pack != sorted_[taken_].piece.pack))
        co_return pack;
      pack.push_back(sorted_[taken_++]);
    }
  }

  Task<std::shared_ptr<const BlockSums>> sums_for(const Extents& extents) {
    const PackId pack = extents.front().piece.pack;
    const bool has_use = !std::ranges::all_of(extents, has_matched) ||
                         (differing_bytes_[pack] > 0 && std::ranges::any_of(extents, is_page));
    try {
      if (pack != kJournalPack && has_use)
        co_return co_await moment_.source().archive().packs.block_sums(pack);
    } catch (const PackError& error) {
      spdlog::debug("left to the read that follows: {}", error.what());
    }
    co_return std::make_shared<const BlockSums>();
  }

  Task<> decide(Extents extents) {
    const auto sums = co_await sums_for(extents);
    std::ranges::sort(extents, {}, &Extent::first);
    uint64_t same = 0;
    uint64_t other = differing_bytes_[extents.front().piece.pack];
    std::vector<Cell> cells;
    Extents differing;
    std::vector<std::pair<size_t, size_t>>
        changed;  // The first cell, and the count, of each piece that differs.
    for (Extent& extent : extents) {
      const std::span<const uint32_t> blocks = sums->find({extent.piece.offset, extent.piece.length});
      if (has_matched(extent)) {
        extent.skip -= kMatched;
        if (!is_page(extent) || blocks.empty()) {
          same += extent.length;
          continue;
        }
      } else if (is_whole(extent)) {
        changed.emplace_back(cells.size(), blocks.size());
      }
      for (uint64_t skip = extent.skip; skip < extent.skip + extent.length;) {
        const Range block = Range{skip / kSumBlock * kSumBlock, kSumBlock}.within({0, extent.piece.length});
        const Range there = block.within({extent.skip, extent.length});
        const uint64_t offset = extent.offset + skip - extent.skip;
        const Extent part = part_of(extent, offset, offset + there.length);
        if (there == block && !blocks.empty()) {
          cells.push_back({part, blocks[skip / kSumBlock]});
        } else {
          append_joined(differing, part);
        }
        skip = there.end();
      }
    }
    co_await compare(cells);
    // If a piece differs and none of its blocks does, one of those has matched by chance.
    for (const auto& [first, count] : changed) {
      const auto blocks = std::span(cells).subspan(first, count);
      if (!std::ranges::all_of(blocks, &Cell::is_same)) continue;
      for (Cell& block : blocks) block.is_same = false;
    }
    for (const Cell& cell : cells) {
      (cell.is_same ? same : other) += cell.extent.length;
      if (!cell.is_same) append_joined(differing, cell.extent);
    }
    co_await report(std::move(same * kLeastShareOfMatches < other ? extents : differing));
  }

  Task<> report(Extents extents) {
    std::ranges::sort(extents, {}, &Extent::first);
    if (!extents.empty()) co_await differs_(std::move(extents));
  }

  // They are in order of their starts. Neighbours share a read.
  Task<> compare(std::span<Cell> cells) {
    std::vector<std::span<Cell>> reads;
    std::vector<uint64_t> ends;
    for (Cell& cell : cells) {
      const Extent& next = cell.extent;
      const bool joins = !reads.empty() && reads.back().back().extent.volume == next.volume &&
                         next.offset <= ends.back() + kLongestSkip &&
                         next.end() - reads.back().front().extent.offset <= kLongestRead;
      if (joins) {
        reads.back() = {reads.back().data(), reads.back().size() + 1};
        ends.back() = std::max(ends.back(), next.end());
      } else {
        reads.emplace_back(&cell, 1);
        ends.push_back(next.end());
      }
    }
    co_await parallel_for(reads.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
      const auto turn = co_await reads_.acquire();
      const Spot start = reads[index].front().extent.first();
      const Bytes content = co_await disks_.at(start.volume)->read(Range::between(start.offset, ends[index]));
      co_await offload(Pool::kCompute, [&] {
        for (auto& [extent, sum, is_same] : reads[index]) {
          is_same =
              extent.end() - start.offset <= content.size() &&
              piece_checksum(content.view().subspan(extent.offset - start.offset, extent.length)) == sum;
        }
      });
    });
  }

  Moment& moment_;
  ComparedDisks disks_;
  ExtentSink differs_;
  ExtentSorter undecided_;
  Semaphore turn_{1};
  Semaphore reads_{2 * kReadsAtOnce};
  Extents sorted_;
  size_t taken_ = 0;
  std::map<PackId, uint64_t> differing_bytes_;
  uint64_t data_bytes_ = 0;
};

}  // namespace

Task<uint64_t> find_differing(Moment& moment, ComparedDisks disks, Disk& scratch, ExtentSink differs) {
  Comparison comparison(moment, std::move(disks), scratch, std::move(differs));
  co_return co_await comparison.run();
}

Task<> read_data(ComparedDisk& disk, Range range, std::function<Task<bool>(uint64_t, Bytes)> use) {
  for (uint64_t at = range.offset; at < range.end();) {
    at = co_await disk.skip_hole(at);
    if (at >= range.end()) break;
    const Bytes content = co_await disk.read({at, std::min(kLongestRead, range.end() - at)});
    if (content.empty() || !co_await use(at, content)) break;
    at += content.size();
  }
}

}  // namespace varve
