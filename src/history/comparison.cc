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

// All of the extent's piece, at the place where it was written.
Extent whole_of(const Extent& extent) {
  return {extent.volume, 0, extent.offset - extent.skip, extent.piece.length, extent.piece};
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

// A piece at one place of a volume.
struct Placed {
  Extent whole;
  bool has_matched = false;
  Extents live;  // What later writes have left of it, in order.
};

std::vector<Placed> group_by_place(Extents extents) {
  std::ranges::sort(extents, {}, &Extent::first);
  std::map<std::pair<Spot, Piece>, Placed> places;
  for (Extent& extent : extents) {
    const bool is_same = has_matched(extent);
    extent.skip &= ~kMatched;
    const Extent whole = whole_of(extent);
    Placed& placed = places[{whole.first(), whole.piece}];
    placed.whole = whole;
    placed.has_matched = is_same;
    placed.live.push_back(extent);
  }
  std::vector<Placed> pieces;
  pieces.reserve(places.size());
  for (auto& [place, placed] : places) pieces.push_back(std::move(placed));
  return pieces;
}

// Cuts an extent where its piece's blocks end.
Extents blocks_of(const Extent& extent) {
  Extents blocks;
  for (uint64_t at = extent.offset; at < extent.end(); at = blocks.back().end()) {
    const uint64_t into_block = (extent.skip + at - extent.offset) % kSumBlock;
    blocks.push_back(part_of(extent, at, std::min(extent.end(), at + kSumBlock - into_block)));
  }
  return blocks;
}

// Adds a cell for each whole block that has a sum. Returns the rest of the extent.
Extents add_cells(const Extent& extent, const BlockSums& sums, std::vector<Cell>& cells) {
  const std::span<const uint32_t> of_piece = sums.find({extent.piece.offset, extent.piece.length});
  if (of_piece.size() < 2) return {extent};  // The sum of an only block is the piece's own.
  Extents rest;
  for (const Extent& part : blocks_of(extent)) {
    const uint64_t block = part.skip / kSumBlock;
    if (part.length == std::min<uint64_t>(kSumBlock, part.piece.length - (block * kSumBlock))) {
      cells.push_back({part, of_piece[block]});
    } else {
      rest.push_back(part);
    }
  }
  return rest;
}

// A checksum has 32 bits, so among billions of changes one matches by chance. So in a pack of which anything
// differs, a byte is kept only if both its block's checksum and its piece's vouch for it.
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
    cells.reserve(pieces.size());
    for (const auto& [written, parts] : pieces)
      cells.push_back({whole_of(parts.front()), written.second.checksum});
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
          differing_packs_.insert(extent.piece.pack);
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

  Task<std::shared_ptr<const BlockSums>> sums_of(PackId pack) {
    try {
      if (pack != kJournalPack) co_return co_await moment_.source().archive().packs.block_sums(pack);
    } catch (const PackError& error) {
      spdlog::debug("left to the read that follows: {}", error.what());
    }
    co_return std::make_shared<const BlockSums>();
  }

  Task<> decide(Extents extents) {
    const PackId pack = extents.front().piece.pack;
    if (!differing_packs_.contains(pack) && std::ranges::all_of(extents, has_matched)) co_return;
    const auto has_changed = [](const Extent& extent) { return is_whole(extent) && !has_matched(extent); };
    const bool differs = differing_packs_.contains(pack) || std::ranges::any_of(extents, has_changed);
    const auto sums = co_await sums_of(pack);
    const std::vector<Placed> pieces = group_by_place(std::move(extents));
    if (!differs) {
      if (co_await settle_if_same(pieces, *sums)) co_return;
    }
    co_await settle_differing(pieces, *sums);
  }

  // A piece that history has overwritten in part fails to match on an identical disk too. Only the blocks
  // that are left of it can show that its pack differs.
  Task<bool> settle_if_same(const std::vector<Placed>& pieces, const BlockSums& sums) {
    std::vector<Cell> cells;
    Extents unknown;
    for (const Placed& piece : pieces) {
      if (piece.has_matched) continue;
      for (const Extent& extent : piece.live) {
        for (const Extent& rest : add_cells(extent, sums, cells)) append_joined(unknown, rest);
      }
    }
    std::ranges::sort(cells, {}, [](const Cell& cell) { return cell.extent.first(); });
    co_await compare(cells);
    if (!std::ranges::all_of(cells, &Cell::is_same)) co_return false;
    co_await report(std::move(unknown));
    co_return true;
  }

  Task<> settle_differing(const std::vector<Placed>& pieces, const BlockSums& sums) {
    std::vector<Cell> cells;
    std::vector<size_t> starts{0};
    for (const Placed& piece : pieces) {
      add_cells(piece.whole, sums, cells);
      starts.push_back(cells.size());
    }
    co_await compare(cells);
    Extents differing;
    co_await parallel_for(pieces.size(), kReadsAtOnce, [&](size_t i) -> Task<> {
      const auto blocks = std::span(cells).subspan(starts[i], starts[i + 1] - starts[i]);
      const Extents parts = co_await lacking(pieces[i], blocks);
      differing.insert(differing.end(), parts.begin(), parts.end());
    });
    co_await report(std::move(differing));
  }

  // The live parts for which two checksums do not vouch. `blocks` are all of the piece's, or none.
  Task<Extents> lacking(const Placed& piece, std::span<const Cell> blocks) {
    if (blocks.empty()) co_return piece.live;
    Extents patches;
    uint64_t patched = 0;
    for (const Cell& block : blocks) {
      if (block.is_same) continue;
      append_joined(patches, block.extent);
      patched += block.extent.length;
    }
    if (patches.empty()) co_return piece.has_matched ? Extents() : piece.live;
    Extents differing;
    uint64_t kept = 0;
    for (const Extent& extent : piece.live) {
      for (const Extent& part : blocks_of(extent)) {
        if (blocks[part.skip / kSumBlock].is_same) {
          kept += part.length;
        } else {
          append_joined(differing, part);
        }
      }
    }
    if (kept <= patched) co_return piece.live;  // The check would download as much as it saves.
    const bool is_right = co_await matches_once_mended(piece.whole, patches);
    co_return is_right ? differing : piece.live;
  }

  // It is mended in memory: a standby may not write yet, and blocks that history has overwritten never reach
  // the disk.
  Task<bool> matches_once_mended(const Extent& whole, const Extents& patches) {
    std::vector<Filled> fetched;
    try {
      fetched = co_await moment_.fetch_once(patches, Fetching::kLeastBytes);
    } catch (const PackError& error) {
      spdlog::debug("left to the read that follows: {}", error.what());
      co_return false;
    }
    const auto turn = co_await reads_.acquire();
    const Bytes held = co_await disks_.at(whole.volume)->read({whole.offset, whole.length});
    uint32_t sum = 0;
    co_await offload(Pool::kCompute, [&] {
      std::vector<uint8_t> mended(whole.length);
      std::ranges::copy(held.view(), mended.data());
      for (const auto& [spot, content] : fetched)
        std::ranges::copy(content.view(), mended.data() + (spot.offset - whole.offset));
      sum = piece_checksum(mended);
    });
    co_return sum == whole.piece.checksum;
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
  std::set<PackId> differing_packs_;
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
