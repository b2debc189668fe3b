#include "stored/fold/deflate.h"

namespace varve::fold {
namespace {

enum Type : uint8_t { kStored, kFixed, kDynamic };

constexpr uint32_t kEndOfBlock = 256;
constexpr uint32_t kFirstLength = 257;
constexpr uint32_t kLongestSymbol = 285;
constexpr uint32_t kDistanceSymbols = 30;
constexpr uint32_t kShortestRepeat = 3;
constexpr uint32_t kLongestRepeat = kLongestDeflateRepeat;

// Lengths and distances are written alike: a symbol for the highest bits, of which `kept` follow the leading
// one, and then the other bits as they are.
constexpr int kKeptOfLength = 2;
constexpr int kKeptOfDistance = 1;

using Header = DeflateHeader;
using Code = HuffmanCode::Code;
using Meaning = HuffmanCode::Meaning;
using Meanings = std::array<Meaning, HuffmanCode::kMostSymbols>;

constexpr Meaning meaning_of(uint32_t symbol, int kept, uint32_t least) {
  const int extra = std::max(static_cast<int>(symbol >> kept) - 1, 0);
  return {static_cast<uint16_t>(least + ((symbol - (extra << kept)) << extra)), static_cast<uint8_t>(extra)};
}

// Up to kEndOfBlock they stand for themselves, and the others for that plus a length.
constexpr Meanings kSymbols = [] {
  Meanings all{};
  all.fill({HuffmanCode::kNothing});
  for (uint16_t symbol = 0; symbol < kLongestSymbol; ++symbol) {
    all[symbol] = symbol < kFirstLength
                      ? Meaning{symbol}
                      : meaning_of(symbol - kFirstLength, kKeptOfLength, kEndOfBlock + kShortestRepeat);
  }
  all[kLongestSymbol] = {kEndOfBlock + kLongestRepeat};
  return all;
}();

constexpr Meanings kDistances = [] {
  Meanings all{};
  all.fill({HuffmanCode::kNothing});
  for (uint32_t symbol = 0; symbol < kDistanceSymbols; ++symbol)
    all[symbol] = meaning_of(symbol, kKeptOfDistance, 1);
  return all;
}();

Code code_of_number(uint32_t number, int kept, const HuffmanCode& codes, uint32_t first_symbol) {
  const int extra = static_cast<int>(std::bit_width(number | (1U << kept))) - kept - 1;
  const Code code = codes.code_of(first_symbol + (extra << kept) + (number >> extra));
  return {code.bits | ((number & ((1U << extra) - 1)) << code.length), code.length + extra};
}

bool parse_codes(BitReader& bits, Header& header) {
  constexpr std::array<uint8_t, 19> kOrder{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
  const uint32_t symbols = bits.take(5) + kFirstLength;
  const uint32_t total = symbols + bits.take(5) + 1;
  if (symbols > kLongestSymbol + 1 || total - symbols > kDistanceSymbols) return false;
  std::array<uint8_t, kOrder.size()> own_lengths{};
  for (const uint8_t symbol : std::span(kOrder).first(bits.take(4) + 4)) own_lengths[symbol] = bits.take(3);
  HuffmanCode code;
  if (!code.define(own_lengths)) return false;
  code.index(kSymbols);

  std::array<uint8_t, kLongestSymbol + 1 + kDistanceSymbols> lengths{};
  for (uint32_t done = 0; done < total;) {
    uint64_t word = bits.peek();
    int used = 0;
    const uint32_t symbol = code.decode(word, used);
    bits.skip(used);
    if (symbol == HuffmanCode::kNothing || (symbol == 16 && done == 0)) return false;
    const uint32_t count = symbol < 16    ? 1
                           : symbol == 18 ? bits.take(7) + 11
                                          : bits.take(symbol == 16 ? 2 : 3) + 3;
    if (count > total - done) return false;
    const uint8_t length = symbol < 16 ? symbol : symbol == 16 ? lengths[done - 1] : 0;
    std::fill_n(&lengths[done], count, length);
    done += count;
  }
  return lengths[kEndOfBlock] != 0 && header.symbols.define(std::span(lengths).first(symbols)) &&
         header.distances.define(std::span(lengths).subspan(symbols, total - symbols));
}

void define_fixed_codes(Header& header) {
  std::array<uint8_t, HuffmanCode::kMostSymbols> lengths{};
  lengths.fill(8);
  std::fill(&lengths[144], &lengths[256], 9);
  std::fill(&lengths[256], &lengths[280], 7);
  header.symbols.define(lengths);
  lengths.fill(5);
  header.distances.define(std::span(lengths).first(32));
}

// Of a stored block's header it reads only the type.
bool parse_type_and_codes(BitReader& bits, Header& header) {
  header.is_last = bits.take(1) != 0;
  header.type = bits.take(2);
  if (header.type == kFixed) define_fixed_codes(header);
  return header.type == kDynamic ? parse_codes(bits, header) : header.type < kDynamic;
}

bool parse_header(BitReader& bits, Header& header) {
  if (!parse_type_and_codes(bits, header)) return false;
  if (header.type != kStored) return true;
  bits.skip((8 - (bits.position() % 8)) % 8);
  header.stored_length = bits.take(16);
  return (header.stored_length ^ bits.take(16)) == 0xffff;
}

// `position` stays behind the last whole symbol.
[[gnu::flatten, gnu::noinline]] Parsed parse_symbols(ByteView bytes, uint64_t& __restrict position,
                                                     const Header& header, Expansion& __restrict stream) {
  const uint64_t end = bytes.size() * 8;
  while (true) {
    uint64_t word = BitReader(bytes, position).peek();
    int used = 0;
    const uint32_t symbol = header.symbols.decode(word, used);
    if (symbol <= kEndOfBlock) {
      if (position + used > end) return Parsed::kCutShort;
      position += used;
      if (symbol == kEndOfBlock) return Parsed::kWhole;
      if (!stream.add_literal(symbol)) return Parsed::kInvalid;
      continue;
    }
    const uint32_t distance = header.distances.decode(word, used);
    if (symbol == HuffmanCode::kNothing || distance == HuffmanCode::kNothing)
      return position + BitReader::kMostPeeked > end ? Parsed::kCutShort : Parsed::kInvalid;
    if (position + used > end) return Parsed::kCutShort;
    position += used;
    if (!stream.add_repeat(symbol - kEndOfBlock, distance)) return Parsed::kInvalid;
  }
}

}  // namespace

Parsed DeflateReader::read_block(ByteView bytes, Expansion& stream) {
  if (!is_in_block_) {
    BitReader bits(bytes, position_);
    const bool is_sound = parse_header(bits, header_);
    if (bits.is_past_end()) return Parsed::kCutShort;
    if (!is_sound) return Parsed::kInvalid;
    block_ = {position_, bits.position() - position_, 0, header_.is_last};
    position_ = bits.position();
    is_in_block_ = true;
    if (header_.type != kStored) {
      header_.symbols.index(kSymbols);
      header_.distances.index(kDistances);
    }
  }
  const uint32_t start = stream.size();
  Parsed parsed = Parsed::kCutShort;
  if (header_.type != kStored) {
    parsed = parse_symbols(bytes, position_, header_, stream);
  } else if (const ByteView rest = bytes.subspan(position_ / 8); rest.size() >= header_.stored_length) {
    parsed = stream.add_literals(rest, header_.stored_length) ? Parsed::kWhole : Parsed::kInvalid;
    position_ += uint64_t{8} * header_.stored_length;
  }
  block_.text_length += stream.size() - start;
  is_in_block_ = parsed != Parsed::kWhole;
  return parsed;
}

[[gnu::flatten]] void write_deflate_block(ByteView header, uint64_t header_bits, ByteView text,
                                          uint32_t start, Repeats repeats, BitWriter& __restrict out) {
  Header codes;
  BitReader bits(header);
  require(parse_type_and_codes(bits, codes));
  out.copy(BitReader(header), header_bits);
  if (codes.type == kStored) {
    require(repeats.empty());
    for (const uint8_t byte : text.subspan(start)) out.put(byte, 8);
    return;
  }
  const auto write_symbol = [&](uint32_t symbol) {
    const Code code = codes.symbols.code_of(symbol);
    out.put(code.bits, code.length);
  };
  uint32_t done = start;
  for (const Repeat& repeat : repeats) {
    require(repeat.end() <= text.size() && repeat.length >= kShortestRepeat &&
            repeat.length <= kLongestRepeat && repeat.distance <= kDeflateWindow);
    for (; done < repeat.start; ++done) write_symbol(text[done]);
    const Code length =
        repeat.length == kLongestRepeat
            ? codes.symbols.code_of(kLongestSymbol)
            : code_of_number(repeat.length - kShortestRepeat, kKeptOfLength, codes.symbols, kFirstLength);
    const Code distance = code_of_number(repeat.distance - 1, kKeptOfDistance, codes.distances, 0);
    out.put(length.bits | (uint64_t{distance.bits} << length.length), length.length + distance.length);
    done = repeat.end();
  }
  for (; done < text.size(); ++done) write_symbol(text[done]);
  write_symbol(kEndOfBlock);
}

}  // namespace varve::fold
