#include "stored/pack/read_parts.h"

#include <cstring>
#include <deque>

#include "base/runtime/offload.h"
#include "stored/pack/gather.h"

namespace varve {
namespace {

constexpr size_t kParallelPacks = 256;
constexpr size_t kPiecesInCheck = 256;
constexpr size_t kParallelChecks = 8;

// A longer read shares its frames among many pieces, and would gain little from the blocks' sums.
constexpr uint64_t kShortRead = 256 * kKiB;

Range whole_blocks_of(const PiecePart& part) {
  const uint64_t end = count_blocks(part.skip + part.length) * kSumBlock;
  return Range::between(part.skip / kSumBlock * kSumBlock, std::min<uint64_t>(end, part.piece.length));
}

void check(const Piece& piece, Buffer& content) {
  if (piece.is_zeros()) {
    std::memset(content.data(), 0, content.size());
  } else if (piece_checksum(content.span()) != piece.checksum) {
    throw WrongPiece(piece.pack,
                     fmt::format("{} bytes at {} fail their checksum", piece.length, piece.offset));
  }
}

class PartsRead {
 public:
  PartsRead(FrameSource& frames, std::span<const PiecePart> parts, Fetching how, bool uses_sums)
      : frames_(frames),
        parts_(parts),
        how_(how),
        uses_sums_(uses_sums),
        sources_(parts.size()),
        gather_(frames, how) {}

  // Nothing if it has relied on block sums that are not there, or that differ.
  Task<std::optional<std::vector<Bytes>>> run() {
    std::map<PackId, std::vector<size_t>> by_pack;
    for (size_t index = 0; index < parts_.size(); ++index) {
      const Piece& piece = parts_[index].piece;
      if (!piece.is_zeros() && piece.length > kMaxFrameLength)
        throw PackError(piece.pack, "a piece is longer than any frame");
      if (piece.is_zeros()) sources_[index] = &copies_.emplace_back(piece, 0, piece.length);
      if (!piece.is_zeros()) by_pack[piece.pack].push_back(index);
    }
    auto next = by_pack.begin();
    co_await parallel_for(by_pack.size(), kParallelPacks, [&](size_t) { return add_pack(next++->second); });
    co_await parallel_for(in_blocks_.size(), kParallelPacks,
                          [&](size_t i) { return look_up_sums(in_blocks_[i]); });
    co_await gather_.finish();
    if (!std::ranges::all_of(in_blocks_, &InBlocks::matches)) co_return std::nullopt;

    co_await parallel_for((copies_.size() + kPiecesInCheck - 1) / kPiecesInCheck, kParallelChecks,
                          [&](size_t run) {
                            return offload(Pool::kCompute, [&, run] {
                              for (size_t i = run * kPiecesInCheck;
                                   i < std::min(copies_.size(), (run + 1) * kPiecesInCheck); ++i) {
                                if (copies_[i].content.size() == copies_[i].piece.length)
                                  check(copies_[i].piece, copies_[i].content);
                              }
                            });
                          });
    std::vector<Bytes> results;
    results.reserve(parts_.size());
    for (size_t i = 0; i < parts_.size(); ++i)
      results.push_back(sources_[i]->content.share(parts_[i].skip - sources_[i]->skip, parts_[i].length));
    co_return results;
  }

 private:
  // Of a whole piece, unless its frame vouches for it or its pack has the sums of its blocks.
  struct Copy {
    Copy(const Piece& of, uint32_t from, uint32_t length) : piece(of), skip(from), content(length) {}
    Piece piece;
    uint32_t skip;
    Buffer content;
  };

  struct InBlocks {
    Copy* copy = nullptr;
    std::shared_ptr<const BlockSums> sums;

    bool matches() const {
      if (!sums) return false;
      const auto stored = sums->find({copy->piece.offset, copy->piece.length});
      std::vector<uint32_t> found;
      append_block_sums(copy->content.span(), found);
      return !stored.empty() &&
             std::ranges::equal(found, stored.subspan(copy->skip / kSumBlock, found.size()));
    }
  };

  Task<> look_up_sums(InBlocks& blocks) {
    try {
      blocks.sums = co_await frames_.block_sums(blocks.copy->piece.pack);
    } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): the piece is then read whole.
    }
  }

  // The rest of a piece costs only where it may lead to other frames, or to folds.
  bool is_read_in_blocks(const PackDirectory& pack, const FrameEntry& frame, const PiecePart& part) const {
    return uses_sums_ && !pack.block_sums.empty() && !pack.has_only_piece_sums &&
           (!frame.bases.empty() || pack.kept_bytes > 0) && part.piece.length > kLongestPage &&
           whole_blocks_of(part).length < part.piece.length;
  }

  Task<> add_pack(const std::vector<size_t>& indexes) {
    const PackId pack = parts_[indexes.front()].piece.pack;
    const auto tail = co_await frames_.tail(pack);
    std::map<const FrameEntry*, std::vector<size_t>> by_frame;
    for (const size_t index : indexes) {
      const Piece& piece = parts_[index].piece;
      const auto frames = tail->directory.frames_of({pack, piece.offset, piece.length});
      if (frames.size() != 1) throw PackError(pack, "a piece does not lie in one frame");
      by_frame[&frames.front()].push_back(index);
    }
    auto next = by_frame.begin();
    co_await parallel_for(by_frame.size(), by_frame.size(), [&](size_t) {
      const auto& [frame, inside] = *next++;
      return add_frame(*tail, *frame, inside);
    });
  }

  Task<> add_frame(const PackTail& pack, const FrameEntry& frame, const std::vector<size_t>& indexes) {
    const auto offset_of = [&](const Piece& piece) {
      return static_cast<uint32_t>(piece.offset - frame.content.offset);
    };
    std::shared_ptr<const StripHead> head;
    if (how_ == Fetching::kLeastBytes && frame.head_size > 0) {
      std::vector<Range> wanted;
      wanted.reserve(indexes.size());
      for (const size_t index : indexes)
        wanted.push_back({offset_of(parts_[index].piece) + parts_[index].skip, parts_[index].length});
      head = co_await frames_.head_for(pack, frame, wanted);
    }
    std::vector<Gather::Fragment> fragments;
    Copy* last = nullptr;
    for (const size_t index : indexes) {
      const auto& [piece, skip, length] = parts_[index];
      if (last == nullptr || last->piece != piece || last->content.size() != piece.length) {
        const OwnPiece own{offset_of(piece), piece.length, piece.checksum};
        const bool is_vouched =
            head && length < piece.length && std::ranges::binary_search(head->vouched(), own);
        if (is_vouched) gather_.rely_on(frame.content, own);
        const bool is_in_blocks = !is_vouched && is_read_in_blocks(pack.directory, frame, parts_[index]);
        Range taken{0, piece.length};
        if (is_vouched) taken = {skip, length};
        if (is_in_blocks) taken = whole_blocks_of(parts_[index]);
        last = &copies_.emplace_back(piece, taken.offset, taken.length);
        if (is_in_blocks) in_blocks_.push_back({last});
        fragments.push_back(
            {last->content.data(), own.offset + last->skip, static_cast<uint32_t>(last->content.size())});
      }
      sources_[index] = last;
    }
    gather_.add(frame.content, std::move(fragments));
  }

  FrameSource& frames_;
  std::span<const PiecePart> parts_;
  Fetching how_;
  bool uses_sums_;
  std::deque<Copy> copies_;
  std::vector<const Copy*> sources_;  // For each part.
  std::vector<InBlocks> in_blocks_;
  Gather gather_;
};

}  // namespace

Task<std::vector<Bytes>> read_parts(FrameSource& frames, std::span<const PiecePart> parts, Fetching how) {
  uint64_t length = 0;
  for (const PiecePart& part : parts) length += part.length;
  std::optional<std::vector<Bytes>> contents;
  for (bool uses_sums = length <= kShortRead; !contents; uses_sums = false) {
    PartsRead read(frames, parts, how, uses_sums);
    contents = co_await read.run();
  }
  co_return *std::move(contents);
}

}  // namespace varve
