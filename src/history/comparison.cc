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
constexpr size_t kPartsAtOnce = 16;
constexpr uint64_t kPage = 4 * kKiB;
constexpr uint64_t kMostFailedPages = 64 * kKiB;

// An extent, and the lower half of its bytes' checksum.
struct Cell {
  Extent extent;
  uint32_t lower = 0;
  std::optional<uint32_t> found_upper;  // That of the disk's bytes, if the lower half has matched.
};

// An extent that waits in the sorter carries what was found of its piece, in bits that no piece is long
// enough to need.
constexpr uint32_t kMatched = uint32_t{1} << 31;

Extent with_finding(Extent extent, std::optional<uint32_t> found_upper) {
  if (found_upper) extent.skip |= kMatched;
  extent.length |= uint64_t{found_upper.value_or(0)} << 32;
  return extent;
}

std::optional<uint32_t> take_finding(Extent& extent) {
  if ((extent.skip & kMatched) == 0) return std::nullopt;
  extent.skip &= ~kMatched;
  return upper_half(std::exchange(extent.length, extent.length & UINT32_MAX));
}

Range in_pack(const Extent& extent) { return {extent.piece.offset, extent.piece.length}; }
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
  std::optional<uint32_t> found_upper;
  Extents live;  // What later writes have left of it, in order.
};

std::vector<Placed> group_by_place(Extents extents) {
  std::ranges::sort(extents, {}, &Extent::first);
  std::map<std::pair<Spot, Piece>, Placed> places;
  for (Extent& extent : extents) {
    const std::optional<uint32_t> found_upper = take_finding(extent);
    const Extent whole = whole_of(extent);
    Placed& placed = places[{whole.first(), whole.piece}];
    placed.whole = whole;
    placed.found_upper = found_upper;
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

// Adds a cell for each whole block that has a sum, and the rest of the extent to `unknown`.
void add_cells(const Extent& extent, std::span<const uint32_t> lower, std::vector<Cell>& cells,
               Extents& unknown) {
  if (lower.size() < 2) {  // The sum of an only block is the piece's own.
    unknown.push_back(extent);
    return;
  }
  for (const Extent& part : blocks_of(extent)) {
    const uint64_t block = part.skip / kSumBlock;
    if (part.length == std::min<uint64_t>(kSumBlock, part.piece.length - (block * kSumBlock))) {
      cells.push_back({part, lower[block]});
    } else {
      unknown.push_back(part);
    }
  }
}

// Among billions of changes, one matches 32 bits by chance. So a byte is kept only once 64 bits that cover it
// have matched: both halves of its piece's checksum or of its block's, or in a pack with no upper halves,
// both lower ones.
class Comparison {
 public:
  Comparison(Moment& moment, ComparedDisks disks, Disk& scratch, ExtentSink differs)
      : moment_(moment),
        disks_(std::move(disks)),
        differs_(std::move(differs)),
        undecided_(scratch, kExtentsInMemory) {}

  // Whole pieces are compared in the volumes' order. The rest is decided in that of the packs, so that each
  // pack's block sums are fetched once.
  Task<uint64_t> run(std::vector<SpotRange> parts) {
    const size_t at_once = parts.empty() ? kVolumesAtOnce : kPartsAtOnce;
    if (parts.empty()) {
      for (const auto& [volume, disk] : disks_) parts.push_back(range_of(volume, 0, kMaxVolumeSize));
    }
    co_await parallel_for(parts.size(), at_once, [&](size_t index) { return walk(parts[index]); });
    co_await parallel_for(kPacksAtOnce, kPacksAtOnce, [this](size_t) -> Task<> {
      for (Extents pack; !(pack = co_await next_pack()).empty();) co_await decide(std::move(pack));
    });
    co_return data_bytes_;
  }

 private:
  Task<> walk(SpotRange bounds) {
    const VolumeId volume = bounds.from.volume;
    const Extent all{.volume = volume, .length = moment_.volumes().at(volume).size};
    if (!all.range().overlaps(bounds)) co_return;
    const Extent part = all.cut_to(bounds);
    for (uint64_t at = part.offset; at < part.end();) {
      const Scan scan = co_await moment_.scan(range_of(volume, at, part.end()));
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
      const std::optional<uint32_t> found_upper = cell++->found_upper;
      for (const Extent& extent : parts) {
        if (found_upper || !is_whole(extent) || extent.length > kLongestPage) {
          undecided.push_back(with_finding(extent, found_upper));
        } else {
          differing.push_back(extent);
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

  // They are of one pack.
  Task<> decide(Extents extents) {
    const auto sums = co_await sums_of(extents.front().piece.pack);
    std::vector<Cell> cells;
    Extents differing;
    for (const Placed& placed : group_by_place(std::move(extents))) {
      const auto upper = sums->find_upper(in_pack(placed.whole));
      if (!upper.empty() && placed.found_upper == upper.front()) continue;
      const bool may_go_by_blocks = !upper.empty() || placed.found_upper;
      const auto lower = may_go_by_blocks ? sums->find(in_pack(placed.whole)) : std::span<const uint32_t>();
      for (const Extent& extent : placed.live) add_cells(extent, lower, cells, differing);
    }
    std::ranges::sort(cells, {}, [](const Cell& cell) { return cell.extent.first(); });
    co_await compare(cells);
    for (const auto& [block, lower, found_upper] : cells) {
      const auto upper = sums->find_upper(in_pack(block));
      if (!found_upper || (!upper.empty() && found_upper != upper[1 + (block.skip / kSumBlock)]))
        append_joined(differing, block);
    }
    co_await report(std::move(differing));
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
      const Bytes content =
          co_await disks_.at(start.volume)->read_or_mark(Range::between(start.offset, ends[index]));
      co_await offload(Pool::kCompute, [&] {
        for (auto& [extent, lower, found_upper] : reads[index]) {
          if (extent.end() - start.offset > content.size()) continue;
          const uint64_t sum = checksum(content.view().subspan(extent.offset - start.offset, extent.length));
          if (static_cast<uint32_t>(sum) == lower) found_upper = upper_half(sum);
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
  uint64_t data_bytes_ = 0;
};

}  // namespace

Task<Bytes> ComparedDisk::read_or_mark(Range range) {
  const uint64_t first = range.offset / kPage;
  const uint64_t pages = ((range.end() + kPage - 1) / kPage) - first;
  try {
    Bytes content = co_await read(range);
    unreadable_.remove(Range::between(first * kPage, (first + pages) * kPage));
    co_return content;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kFailed || (pages <= 1 && ++failed_pages_ > kMostFailedPages)) throw;
  }
  if (pages <= 1) {
    unreadable_.add({first * kPage, kPage});
    const std::string word = fmt::format("unreadable {:016x} ", runtime().random());
    std::string mark;
    while (mark.size() < range.length) mark += word;
    co_return Bytes(mark.substr(0, range.length));
  }
  const uint64_t middle = (first + (pages / 2)) * kPage;
  Chain halves;
  halves.push_back(co_await read_or_mark(Range::between(range.offset, middle)));
  halves.push_back(co_await read_or_mark(Range::between(middle, range.end())));
  co_return flatten(halves);
}

Task<uint64_t> find_differing(Moment& moment, ComparedDisks disks, Disk& scratch, ExtentSink differs,
                              std::vector<SpotRange> parts) {
  Comparison comparison(moment, std::move(disks), scratch, std::move(differs));
  co_return co_await comparison.run(std::move(parts));
}

Task<> read_data(ComparedDisk& disk, Range range, std::function<Task<bool>(uint64_t, Bytes)> use) {
  for (uint64_t at = range.offset; at < range.end();) {
    at = co_await disk.skip_hole(at);
    if (at >= range.end()) break;
    const Bytes content = co_await disk.read_or_mark({at, std::min(kLongestRead, range.end() - at)});
    if (content.empty() || !co_await use(at, content)) break;
    at += content.size();
  }
}

}  // namespace varve
