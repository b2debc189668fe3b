// The reader's half, which is the stored format. The writer's choices are in phrase_finder.cc.
#include "stored/text/phrases.h"

#include <array>
#include <cstring>

#include "base/util/varint.h"

namespace varve::text {
namespace {

void require(bool holds) {
  if (!holds) throw Error(ErrorCode::kDamaged, "a text's phrases are malformed");
}

Bytes expand_codes(ByteView rules, ByteView codes, size_t length) {
  const std::array<Phrase, 256> phrases = phrases_of(rules);
  Buffer marked(length + kLongestPhrase);
  uint8_t* const out = marked.data();
  size_t done = 0;
  for (const uint8_t code : codes) {
    require(done < length);
    std::memcpy(out + done, phrases[code].bytes.data(), kLongestPhrase);
    done += phrases[code].size;
  }
  require(done == length);
  return marked.share(0, length);
}

}  // namespace

std::array<Phrase, 256> phrases_of(ByteView rules) {
  std::array<Phrase, 256> phrases;
  for (size_t name = 0; name < phrases.size(); ++name) phrases[name].bytes[0] = phrases[name].name = name;
  require(rules.size() % 3 == 0);
  for (; !rules.empty(); rules = rules.subspan(3)) {
    Phrase joined = phrases[rules[1]];
    const Phrase& second = phrases[rules[2]];
    require(size_t{joined.size} + second.size <= kLongestPhrase);
    std::copy_n(second.bytes.begin(), second.size, &joined.bytes[joined.size]);
    joined.size += second.size;
    joined.name = rules[0];
    phrases[joined.name] = joined;
  }
  std::ranges::sort(phrases);
  return phrases;
}

Bytes spell_out(const Phrased& phrased) {
  const Bytes marked = expand_codes(phrased.rules, phrased.codes, phrased.marked_length);
  VarintReader aside(phrased.aside);
  Buffer text(phrased.length);
  uint8_t* out = text.data();
  const uint8_t* const end = out + text.size();
  const auto put = [&](ByteView bytes) {
    require(std::ssize(bytes) <= end - out);
    out = copy_bytes(bytes, out);
  };
  std::string_view rest = marked.text();
  for (size_t plain = 0; (plain = rest.find(static_cast<char>(kMark))) != std::string_view::npos;) {
    put(as_view(rest.substr(0, plain)));
    require(plain + 1 < rest.size());
    const uint8_t kind = rest[plain + 1];
    rest.remove_prefix(plain + 2);
    if (kind == 0) {
      put(aside.get_bytes(1));
      continue;
    }
    const ByteView pairs = aside.get_bytes(kind % kInUpperCase);
    require(2 * std::ssize(pairs) <= end - out);
    const char* digits = kind < kInUpperCase ? "0123456789abcdef" : "0123456789ABCDEF";
    for (const uint8_t pair : pairs) {
      *out++ = digits[pair >> 4];
      *out++ = digits[pair & 15];
    }
  }
  put(as_view(rest));
  require(out == end && aside.done());
  return text.share();
}

}  // namespace varve::text
