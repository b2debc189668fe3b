#include "stored/pack/unsent_pack.h"

#include "stored/pack/resolve.h"

namespace varve {
namespace {

// Pieces that share a fold are best read together.
constexpr size_t kBytesInRound = 4 * kMiB;

// As refold_into().
void fill_from(const fold::ProvedFolds& proved, auto first, auto last, const uint8_t* content) {
  for (const auto& [fold, fragments] : std::ranges::subrange(first, last)) {
    const ByteView bytes = proved.refold({content, fold.content_length}, fold.text_length, fold.length);
    for (const FrameFragment& fragment : fragments)
      copy_bytes(bytes.subspan(fragment.offset, fragment.length), fragment.out);
    content += fold.content_length;
  }
}

void read_round(const FrameEntry& entry, FrameView frame, std::span<const Piece> pieces,
                const ReadBase& read_base, const fold::ProvedFolds* proved, uint8_t* out) {
  const PackId pack = entry.content.pack;
  const auto on_base = [&](const Step& step, const FrameFragment& part) {
    if (!read_base) throw PackError(pack, "it copies from a base, and should have none");
    read_base(entry.bases[step.source - Step::kFirstBase], step, part.out);
  };
  FoldedFragments by_fold;
  for (const Piece& piece : pieces) {
    const auto offset = static_cast<uint32_t>(piece.offset - entry.content.offset);
    resolve_steps(pack, frame, {out, offset, piece.length}, on_base, by_fold);
    out += piece.length;
  }
  while (!by_fold.empty()) {
    auto last = by_fold.begin();
    size_t size = 0;
    while (last != by_fold.end() && size < kBytesInRound) size += last++->first.content_length;
    Buffer contents(size);
    uint8_t* content = contents.data();
    for (auto next = by_fold.begin(); next != last; content += next++->first.content_length) {
      const FrameFragment whole{content, next->first.content_start, next->first.content_length, 0, 0, true};
      resolve_steps(pack, frame, whole, on_base, by_fold);
    }
    proved != nullptr ? fill_from(*proved, by_fold.begin(), last, contents.data())
                      : refold_into(pack, by_fold.begin(), last, contents.data());
    by_fold.erase(by_fold.begin(), last);
  }
}

void make_up(uint64_t source, uint64_t offset, const FrameFragment& fragment) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  for (uint32_t at = 0; at < fragment.length; ++at) {
    const uint64_t mixed = ((source * kOdd) + offset + at) * kOdd;
    fragment.out[at] = static_cast<uint8_t>(((mixed ^ (mixed >> 32)) * kOdd) >> 56);
  }
}

}  // namespace

UnsentPack::UnsentPack(const Key& key, PackId pack, const Chain& object)
    : key_(key), whole_(open_whole(key, pack, flatten(object))) {
  verify_all_but_frames(key, pack, whole_);
}

Frame UnsentPack::open(size_t frame) const {
  const FrameEntry& entry = frames().at(frame);
  return open_frame(key_, entry, whole_.bytes.slice(entry.stored.offset, entry.stored.length));
}

std::vector<std::vector<Piece>> UnsentPack::sort_by_frame(std::vector<Piece> pieces) const {
  std::ranges::sort(pieces);
  std::vector<std::vector<Piece>> by_frame(frames().size());
  for (const Piece& piece : pieces) {
    const auto holders = whole_.directory.frames_of({piece.pack, piece.offset, piece.length});
    if (holders.size() != 1) throw PackError(piece.pack, "a piece does not lie in one frame");
    by_frame[holders.data() - frames().data()].push_back(piece);
  }
  return by_frame;
}

void UnsentPack::require_pieces(size_t frame, std::span<const Piece> pieces, const ReadBase& read_base,
                                const fold::ProvedFolds* proved) const {
  const Frame opened = open(frame);
  while (!pieces.empty()) {
    size_t count = 0;
    size_t size = 0;
    while (count < pieces.size() && size < kBytesInRound) size += pieces[count++].length;
    Buffer contents(size);
    read_round(frames()[frame], opened.view(), pieces.first(count), read_base, proved, contents.data());
    ByteView rest = contents.span();
    for (const Piece& piece : pieces.first(count)) {
      if (piece_checksum(rest.first(piece.length)) != piece.checksum)
        throw PackError(piece.pack,
                        fmt::format("{} bytes at {} fail their checksum", piece.length, piece.offset));
      rest = rest.subspan(piece.length);
    }
    pieces = pieces.subspan(count);
  }
}

RangeImage::RangeImage(const FrameEntry& entry, const Frame& frame, Range range) : bytes(range.length) {
  const auto on_base = [&](const Step& step, const FrameFragment& part) {
    const PackRange& base = entry.bases[step.source - Step::kFirstBase];
    make_up(base.pack.writer + base.pack.serial, base.offset + part.offset, part);
  };
  const FrameFragment whole{bytes.data(), static_cast<uint32_t>(range.offset),
                            static_cast<uint32_t>(range.length)};
  FoldedFragments by_fold;
  resolve_steps(entry.content.pack, frame.view(), whole, on_base, by_fold);
  for (const auto& [fold, fragments] : by_fold) {
    folds.push_back(fold);
    for (const FrameFragment& fragment : fragments) make_up(0, fold.from + fragment.offset, fragment);
  }
}

}  // namespace varve
