// Text in about half as many bytes, which a compressor then takes faster and further. Ids in hexadecimal and
// rare bytes are set aside, and the byte values that this leaves unused stand for frequent phrases. See
// docs/format/text.md.
#pragma once

#include <array>

#include "base/util/bytes.h"

namespace varve::text {

constexpr size_t kLongestPhrase = 32;

// Stands for what was set aside. The next byte is zero for one byte, and otherwise counts pairs of digits.
constexpr uint8_t kMark = 255;
constexpr uint8_t kInUpperCase = 128;

struct Phrased {
  size_t length = 0;  // Of the text.
  size_t marked_length = 0;
  Bytes rules;  // Three bytes each: a name, and the two whose phrases it joins.
  Bytes codes;  // Each is a phrase's place in their order.
  Bytes aside;
};

struct Phrase {
  std::array<uint8_t, kLongestPhrase> bytes{};
  uint8_t size = 1;
  uint8_t name = 0;
  auto operator<=>(const Phrase&) const = default;
};

// By code. Sorting the codes then sorts their text, nearly, which makes it 2% smaller. Throws kDamaged.
std::array<Phrase, 256> phrases_of(ByteView rules);

// Takes any bytes, if there are some.
Phrased find_phrases(ByteView text);

// Throws kDamaged if the parts do not fit together. It takes the memory that the two lengths say.
Bytes spell_out(const Phrased& phrased);

}  // namespace varve::text
