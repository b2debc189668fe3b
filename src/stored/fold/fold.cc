#include "stored/fold/fold.h"

#include "stored/fold/block_codecs.h"

namespace varve::fold {
namespace {

struct Codec {
  uint8_t variants = 0;
  std::unique_ptr<Predictor> (*make_predictor)() = nullptr;
  void (*write)(ByteView, Repeats, VarintReader& layout, Output&) = nullptr;
  size_t bytes_per_correction = 0;  // A block may take one byte of corrections for so many of its own.
  uint64_t work_per_byte = 0;
  uint64_t work_to_begin = 0;  // For clearing tables.
};

template <auto write>
void without_layout(ByteView text, Repeats repeats, VarintReader& /*layout*/, Output& out) {
  write(text, repeats, out);
}

// Sealing gains little on the text of deflate and zstd, so poor predictions would cost more there than they
// save.
constexpr std::array<Codec, kSchemes> kCodecs{
    {{kSnappyVariants, make_snappy_predictor, without_layout<write_snappy>, 3, 4, 100},
     {kLz4Variants, make_lz4_predictor, without_layout<write_counted_lz4>, 3, 4, 500},
     {kLz4Variants, make_lz4_predictor, without_layout<write_lz4>, 3, 4, 500},
     {kLzfVariants, make_lzf_predictor, without_layout<write_lzf>, 3, 5, 100},
     {kDeflateVariants, make_deflate_predictor, nullptr, 8, 10, 4000},
     {kZstdVariants, make_zstd_predictor, write_zstd, 8, 10, 10'000}}};

constexpr uint64_t kWorkPerComparison = 1;
constexpr uint64_t kVariantsOfScheme = 16;
constexpr int kMostFlawed = 2;

const Codec& codec_of(Scheme scheme) { return kCodecs.at(static_cast<size_t>(scheme)); }

void write_deflate(ByteView text, uint32_t start, Repeats repeats, VarintReader& hints, Output& out) {
  BitWriter bits(out);
  const auto lead = static_cast<int>(hints.get_below(8));
  bits.put(hints.get_below(1U << lead), lead);
  auto next = repeats.begin();
  for (uint64_t blocks = hints.get(); blocks > 0; --blocks) {
    const uint32_t end = start + hints.get_below(text.size() - start + 1);
    const uint64_t header_bits = hints.get_below(kMaxHeaderBits);
    const auto first =
        std::exchange(next, std::ranges::lower_bound(next, repeats.end(), end, {}, &Repeat::start));
    write_deflate_block(hints.get_bytes((header_bits + 7) / 8), header_bits, text.first(end), start,
                        {first, next}, bits);
    start = end;
  }
}

// `real` is as for read_repeats().
void refold_part(VarintReader& texts, VarintReader& hints, Predictors& predictors,
                 std::vector<Repeat>& repeats, Output& out, std::optional<Repeats> real) {
  const uint64_t method = hints.get_below(kSchemes * kVariantsOfScheme);
  const auto scheme = static_cast<Scheme>(method / kVariantsOfScheme);
  const auto variant = static_cast<uint8_t>(method % kVariantsOfScheme);
  require(variant < codec_of(scheme).variants);
  append(out, texts.get_bytes(hints.get()));
  const ByteView text = texts.get_bytes(hints.get());
  const bool is_deflate = scheme == Scheme::kDeflate;
  const uint32_t window = is_deflate ? hints.get_below(std::min<size_t>(kDeflateWindow, text.size()) + 1) : 0;
  Predictor& predictor = predictors.of(scheme);
  predictor.begin(text, window, variant);
  read_repeats(predictor, window, text.size(), hints, repeats, real);
  is_deflate ? write_deflate(text, window, repeats, hints, out)
             : codec_of(scheme).write(text, repeats, hints, out);
}

}  // namespace

Predictor& Predictors::of(Scheme scheme) {
  std::unique_ptr<Predictor>& predictor = made_.at(static_cast<size_t>(scheme));
  if (!predictor) predictor = codec_of(scheme).make_predictor();
  return *predictor;
}

uint64_t Predictors::comparisons() const {
  uint64_t count = 0;
  for (const auto& predictor : made_) count += predictor ? predictor->comparisons() : 0;
  return count;
}

Output refold(ByteView content, uint32_t text_length, uint32_t length, Predictors& predictors) {
  require(content.size() <= kMaxContent && text_length <= content.size());
  VarintReader texts(content.first(text_length));
  VarintReader hints(content.subspan(text_length));
  Output out;
  out.reserve(std::min(length, kMaxContent));
  std::vector<Repeat> repeats;
  while (!hints.done()) refold_part(texts, hints, predictors, repeats, out, {});
  require(texts.done() && out.size() == length);
  return out;
}

void ProvedFolds::add(const Unfolded& fold) { refolded_.emplace(fold.checksum, fold.refolded); }

ByteView ProvedFolds::refold(ByteView content, uint32_t text_length, uint32_t length) const {
  const auto found = refolded_.find(checksum(content, text_length));
  if (found == refolded_.end() || found->second.size() != length)
    throw Error(ErrorCode::kDamaged, "a fold is not as it was made");
  return found->second;
}

// Each variant is given up at its first few mistakes. If all are, the one that got furthest is taken.
bool FoldWriter::predict(const Part& part) {
  const Scheme scheme = part.scheme;
  const Expansion& block = part.block;
  const uint32_t start = part.window;
  const size_t size = part.bytes.size();
  const Codec& codec = codec_of(scheme);
  Predictor& predictor = predictors_.of(scheme);
  const auto attempt = [&](uint8_t variant, size_t most_bytes) {
    corrections_.clear();
    predictor.begin(block.text(), start, variant);
    const uint32_t reached =
        write_corrections(predictor, start, block.size(), block.repeats(), most_bytes, corrections_);
    work_ += codec.work_to_begin + (reached * codec.work_per_byte);
    return reached;
  };
  uint8_t& best = variants_.at(static_cast<size_t>(scheme));
  const size_t most_bytes = size / codec.bytes_per_correction;
  const size_t few_bytes = std::min(most_bytes, 8 + (size / 512));
  uint32_t furthest = 0;
  for (uint8_t first = best, tried = 0; codec.variants > 1 && tried < codec.variants; ++tried) {
    const auto variant = static_cast<uint8_t>((first + tried) % codec.variants);
    if (const uint32_t reached = attempt(variant, few_bytes); reached > furthest) {
      best = variant;
      furthest = reached;
    }
    if (furthest == block.size()) return true;
  }
  return attempt(best, most_bytes) == block.size();
}

// Adds the part with the present corrections, if a reader's code then gives its bytes back.
bool FoldWriter::try_part(const Part& part) {
  const auto scheme = static_cast<size_t>(part.scheme);
  own_hints_.clear();
  own_hints_.put((scheme * kVariantsOfScheme) + variants_.at(scheme));
  own_hints_.put(part.gap.size());
  own_hints_.put(part.block.size());
  if (part.scheme == Scheme::kDeflate) own_hints_.put(part.window);
  own_hints_.put_bytes(corrections_.view());
  own_hints_.put_bytes(part.layout);
  if (content_size() + part.gap.size() + part.block.size() + own_hints_.view().size() > kMaxContent)
    return false;

  const size_t before = text_.size();
  append(text_, part.gap);
  append(text_, part.block.text());
  const bool comes_back = gives_back(part, ByteView(text_).subspan(before));
  const Codec& codec = codec_of(part.scheme);
  const uint32_t reached = comes_back ? part.block.size() : repeats_.empty() ? 0 : repeats_.back().end();
  work_ += codec.work_to_begin + (reached * codec.work_per_byte);
  if (comes_back) {
    hints_.put_bytes(own_hints_.view());
    append(refolded_, rewritten_);
  } else {
    text_.resize(before);
  }
  return comes_back;
}

bool FoldWriter::gives_back(const Part& part, ByteView text) try {
  VarintReader texts(text);
  VarintReader hints(own_hints_.view());
  rewritten_.clear();
  refold_part(texts, hints, predictors_, repeats_, rewritten_, part.block.repeats());
  const Bytes rewritten(nullptr, rewritten_);
  return texts.done() && hints.done() && rewritten.size() == part.gap.size() + part.bytes.size() &&
         rewritten.slice(0, part.gap.size()) == Bytes(nullptr, part.gap) &&
         rewritten.slice(part.gap.size()) == Bytes(nullptr, part.bytes);
} catch (const Error&) {
  return false;
}

// Most blocks need no correction. Trying that first spares them one of the predictor's two passes.
bool FoldWriter::add(const Part& part) {
  int& flawed = flawed_lately_.at(static_cast<size_t>(part.scheme));
  corrections_.clear();
  corrections_.put(kAllRight);
  if (flawed < kMostFlawed && try_part(part)) {
    flawed = 0;
    return true;
  }
  if (!predict(part)) return false;
  flawed = corrections_.view().size() == 1 ? 0 : std::min(flawed + 1, kMostFlawed);
  return try_part(part);
}

bool FoldWriter::add_block(Scheme scheme, ByteView gap, ByteView bytes, const Expansion& block) {
  return add({scheme, gap, bytes, block, 0, block.layout()});
}

bool FoldWriter::add_deflate(ByteView bytes, std::span<const DeflateBlock> blocks, const Expansion& stream) {
  VarintWriter layout;
  const auto lead = static_cast<int>(blocks.front().header_start);
  layout.put(lead);
  layout.put(BitReader(bytes).take(lead));
  layout.put(blocks.size());
  uint32_t window = stream.size();
  for (const DeflateBlock& block : blocks) {
    window -= block.text_length;
    layout.put(block.text_length);
    layout.put(block.header_bits);
    rewritten_.clear();
    {
      BitWriter header(rewritten_);
      header.copy(BitReader(bytes, block.header_start), block.header_bits);
      header.finish_byte();
    }
    layout.put_bytes(rewritten_);
  }
  return add({Scheme::kDeflate, {}, bytes, stream, window, layout.view()});
}

Unfolded FoldWriter::finish() {
  Buffer content(content_size());
  copy_bytes(hints_.view(), copy_bytes(text_, content.data()));
  Unfolded fold{content.share(), static_cast<uint32_t>(text_.size()), static_cast<uint32_t>(refolded_.size()),
                Bytes::copy_of(refolded_), checksum(content.span(), text_.size())};
  discard();
  return fold;
}

void FoldWriter::discard() {
  text_.clear();
  hints_.clear();
  refolded_.clear();
}

uint64_t FoldWriter::work() const { return work_ + (predictors_.comparisons() * kWorkPerComparison); }

}  // namespace varve::fold
