#include "node/reduce/deflate_search.h"

#include <cstring>

#include "node/reduce/gzip_run.h"
#include "node/reduce/sieve.h"

namespace varve {
namespace {

using boost::endian::load_little_u16;
using Fit = DeflateFollower::Fit;

constexpr size_t kMostUnfinished = 4;
constexpr size_t kMostInStrays = 8 * kMiB;
constexpr size_t kMostOverlap = 4 * kKiB;
constexpr size_t kSampleSize = 512;

// A volume's bytes pay for false starts, and for looking at writes that turn out not to come next.
constexpr size_t kBytesPerStart = 256;
constexpr size_t kBytesPerGuess = 2 * kKiB;
constexpr size_t kBytesPerGlance = 8;

constexpr uint64_t kWorkPerByte = 4;

// The size of the gzip, zlib or zip header that `bytes` begin with, or 0.
size_t size_of_wrapper(ByteView bytes) {
  constexpr size_t kZipHeader = 30;
  if (bytes.size() < kZipHeader) return 0;
  if (bytes[0] == 0x78) return (0x7800 + bytes[1]) % 31 == 0 && (bytes[1] & 0x20) == 0 ? 2 : 0;
  if (std::memcmp(bytes.data(), "PK\3\4", 4) == 0 && load_little_u16(&bytes[8]) == 8)
    return kZipHeader + load_little_u16(&bytes[26]) + load_little_u16(&bytes[28]);
  if (std::memcmp(bytes.data(), kGzipMagic.data(), kGzipMagic.size()) != 0 || bytes[3] >= 0x20) return 0;
  enum Flag : uint8_t { kChecksum = 2, kExtra = 4, kName = 8, kComment = 16 };
  bytes = bytes.first(std::min<size_t>(bytes.size(), kKiB));
  size_t size = 10 + ((bytes[3] & kExtra) != 0 ? 2 + load_little_u16(&bytes[10]) : 0);
  for (const Flag text : {kName, kComment}) {
    for (bool goes_on = (bytes[3] & text) != 0; goes_on && size < bytes.size(); ++size)
      goes_on = bytes[size] != 0;
  }
  return size + (bytes[3] & kChecksum);
}

[[gnu::always_inline]] inline auto may_begin_wrapper(Places at) {
  return ((at[0] == 0x78) & ((at[1] == 0x01) | (at[1] == 0x5e) | (at[1] >= 0x9c))) |
         ((at[0] == 'P') & (at[1] == 'K')) | ((at[0] == 0x1f) & (at[1] == 0x8b));
}

// A stream may begin anywhere in a write, but goes on only at the start of one.
struct Extent {
  const Track::Leg* leg = nullptr;
  bool follows_neighbour = false;  // Both on the volume and in time.
  bool is_entered = false;         // Whether a stream accounts for its start.
  size_t taken = 0;                // How far into it streams have been followed.
  std::optional<bool> is_compressed;

  bool is_free() const { return !is_entered && !leg->content.text().starts_with(kGzipMagic); }

  bool is_stray() {
    if (!is_compressed) is_compressed = is_free() && looks_compressed(leg->content);
    return !is_entered && *is_compressed;
  }
};

class DeflateSearch {
 public:
  DeflateSearch(std::span<const Track> tracks, std::span<const Track::Leg> strays, size_t most_text)
      : stream_(most_text) {
    for (const Track::Leg& leg : strays) extents_.push_back({&leg});
    for (const Track& track : tracks) {
      for (size_t next = Track::kEarlierBatch; const Track::Leg& leg : track.legs())
        extents_.push_back({&leg, leg.write == std::exchange(next, leg.write + 1)});
      patience_ += static_cast<int64_t>(track.size());
    }
    std::ranges::sort(std::span(extents_).subspan(strays.size()), {},
                      [](const Extent& one) { return one.leg->write; });
    for (Extent& extent : extents_) by_address_.push_back(&extent);
    std::ranges::stable_sort(by_address_, {}, address_of);
  }

  DeflateFindings run(std::vector<DeflateCut> unfinished) {
    for (DeflateCut& cut : unfinished) {
      drop_rewritten(cut);
      if (!may_go_on(cut)) {
        found_.unfinished.cuts.push_back(std::move(cut));
        continue;
      }
      stream_.begin(cut);
      chase(0);
    }
    for (size_t index = 0; index < extents_.size(); ++index) search(index);
    found_.sections = stream_.take_sections();
    if (!found_.sections.empty() || !found_.unfinished.empty()) keep_strays();
    found_.work = stream_.text() * kWorkPerByte;
    return std::move(found_);
  }

 private:
  static uint64_t address_of(const Extent* extent) { return extent->leg->address; }

  std::span<Extent* const> beginning_in(Range range) const {
    return {std::ranges::lower_bound(by_address_, range.offset, {}, address_of),
            std::ranges::lower_bound(by_address_, range.end(), {}, address_of)};
  }

  // A file's last page is written again once there is more in it.
  void drop_rewritten(DeflateCut& cut) const {
    const uint64_t end = cut.end_address;
    const auto overlap = std::min<uint64_t>({kMostOverlap, cut.rest.size(), end});
    for (const Extent* extent : beginning_in({end - overlap, overlap})) {
      if (!extent->is_free() || extent->leg->write == Track::kEarlierBatch) continue;
      cut.end_address = address_of(extent);
      cut.rest.drop_last(end - cut.end_address);
      return;
    }
  }

  // Going on begins with reading a block again, which a small batch could not pay for.
  bool may_go_on(const DeflateCut& cut) {
    return !beginning_in({cut.end_address, 1}).empty() || std::ranges::any_of(extents_, [](Extent& extent) {
      return extent.leg->write != Track::kEarlierBatch && extent.is_stray();
    });
  }

  void search(size_t index) {
    Extent& extent = extents_[index];
    const ByteView bytes = extent.leg->content;
    if (extent.leg->write == Track::kEarlierBatch) return;
    searched_ += bytes.size();
    for (size_t at = extent.taken; (at = sift(bytes, at, may_begin_wrapper)) < bytes.size();
         at = std::max(at + 1, extent.taken)) {
      const size_t start = at + size_of_wrapper(bytes.subspan(at));
      if (start == at || start > bytes.size()) continue;
      if (stream_.is_spent() || (starts_ + 1) * kBytesPerStart > searched_) return;
      ++starts_;
      stream_.begin({});
      if (const size_t taken = stream_.feed(*extent.leg, start); stream_.is_credible()) {
        extent.taken = start + taken;
        extent.is_entered |= start < kSampleSize && taken > 0;
      }
      chase(index + 1);
    }
  }

  bool spend(size_t bytes) {
    patience_ -= static_cast<int64_t>(bytes);
    return patience_ > 0 && !stream_.is_spent();
  }

  // The next address is the best guess, but proves nothing: in a VM's image it often holds another part of
  // the same file. The second best is what was written next, which is at `first`.
  Extent* find_next(size_t first) {
    Extent* possible = nullptr;
    for (Extent* extent : beginning_in({stream_.end_address(), 1})) {
      const Fit fit = extent->is_free() ? stream_.try_next(extent->leg->content) : Fit::kWrong;
      if (fit == Fit::kLikely || (fit == Fit::kPossible && extent->is_stray())) return extent;
      if (fit != Fit::kWrong) possible = extent;
      if (!spend(kBytesPerGuess)) break;
    }
    if (!stream_.is_credible()) return possible;
    for (const bool follows_neighbour : {false, true}) {
      for (size_t turn = 0; turn < extents_.size() && spend(kBytesPerGlance); ++turn) {
        Extent& extent = extents_[(first + turn) % extents_.size()];
        if (extent.follows_neighbour != follows_neighbour || !extent.is_stray()) continue;
        if (stream_.try_next(extent.leg->content) == Fit::kLikely) return &extent;
        spend(kBytesPerGuess);
      }
    }
    return possible;
  }

  void chase(size_t first) {
    for (Extent* next = nullptr; stream_.is_open() && (next = find_next(first)) != nullptr;) {
      const size_t taken = stream_.feed(*next->leg);
      next->is_entered = taken > 0;
      if (stream_.is_credible()) next->taken = std::max(next->taken, taken);
      first = next + 1 - extents_.data();
    }
    if (!stream_.is_open() || !stream_.is_credible()) return;
    std::vector<DeflateCut>& cuts = found_.unfinished.cuts;
    if (cuts.size() == kMostUnfinished) cuts.erase(cuts.begin());
    cuts.push_back(stream_.suspend());
  }

  // The latest. Those of earlier batches stay for as long as streams advance.
  void keep_strays() {
    std::vector<Track::Leg>& strays = found_.unfinished.strays;
    size_t room = kMostInStrays;
    for (size_t index = extents_.size(); index-- > 0;) {
      const Track::Leg& leg = *extents_[index].leg;
      const bool is_old = leg.write == Track::kEarlierBatch;
      if ((is_old && found_.sections.empty()) || leg.content.size() > room || !extents_[index].is_stray())
        continue;
      room -= leg.content.size();
      strays.push_back({.write = Track::kEarlierBatch,
                        .address = leg.address,
                        .content = is_old ? leg.content : Bytes::copy_of(leg.content)});
    }
    std::ranges::reverse(strays);
  }

  std::vector<Extent> extents_;  // In the order in which they came.
  std::vector<Extent*> by_address_;
  int64_t patience_ = 128 * kBytesPerGuess;
  size_t searched_ = 0;
  size_t starts_ = 0;
  DeflateFollower stream_;
  DeflateFindings found_;
};

}  // namespace

DeflateFindings find_deflate(std::span<const Track> tracks, DeflateLeftovers unfinished, size_t most_text) {
  return DeflateSearch(tracks, unfinished.strays, most_text).run(std::move(unfinished.cuts));
}

std::optional<FoundFold> unfold(const DeflateSection& section, fold::FoldWriter& writer,
                                fold::Expansion& stream) {
  const Track& track = section.cut.rest;
  const Bytes bytes = track.read({0, track.size()});
  stream.begin(fold::kMaxText, section.cut.window);
  fold::DeflateReader reader;
  reader.begin(section.cut.first_bit);
  std::vector<fold::DeflateBlock> blocks(section.blocks);
  for (fold::DeflateBlock& block : blocks) {
    if (reader.read_block(bytes, stream) != fold::Parsed::kWhole) return {};
    block = reader.block();
  }
  const size_t length = reader.position() / 8;
  if (!writer.add_deflate(bytes.view().first(length), blocks, stream)) return {};
  return FoundFold{writer.finish(), track.covers({0, length}), true};
}

}  // namespace varve
