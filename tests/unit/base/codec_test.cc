#include "base/util/codec.h"

#include <gtest/gtest.h>

#include <map>

#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve {
namespace {

struct Older {
  Position position;
  std::string name;
};

struct Newer {
  Position position;
  std::string name;
  std::map<VolumeId, std::optional<Timestamp>> times;
  std::vector<Bytes> payloads;
  std::array<int8_t, 2> small{};
  double rate = 2.5;
  bool flag = false;
  bool operator==(const Newer&) const = default;
};

Newer sample() {
  return {{7}, "name", {{{1}, Timestamp(-5s)}, {{2}, {}}}, {Bytes(std::string(4096, 'x')), {}}, {-1, 2},
          3,   true};
}

TEST(Codec, RoundTripsAndSharesLargePayloads) {
  const Bytes encoded = encode(sample());
  const auto decoded = decode<Newer>(encoded);
  EXPECT_EQ(decoded, sample());
  EXPECT_LT(decoded.payloads[0].data() - encoded.data(), 100);
}

TEST(Codec, FieldsCanBeAppended) {
  EXPECT_EQ(decode<Newer>(encode(Older{{7}, "name"})).rate, 2.5);
  EXPECT_EQ(peek<Older>(encode(sample())).name, "name");
}

// It is no damage: what is damaged gets mended or replaced.
TEST(Codec, RefusesAValueOfWhichItKnowsOnlyPart) {
  const auto outcome = [](auto read) -> std::optional<ErrorCode> {
    try {
      read();
      return std::nullopt;
    } catch (const Error& error) {
      return error.code();
    }
  };
  EXPECT_EQ(outcome([] { decode<Older>(encode(sample())); }), ErrorCode::kFailed);
  const Bytes nested = encode(std::map<int, std::optional<Newer>>{{1, sample()}});
  EXPECT_EQ(outcome([&] { decode<std::map<int, std::optional<Older>>>(nested); }), ErrorCode::kFailed);
}

TEST(Codec, AnUnusedFieldKeepsItsPlace) {
  struct Retired {
    Unused first;
    std::string name;
  };
  const auto read = decode<Retired>(encode(Older{{7}, "name"}));
  EXPECT_EQ(decode<Retired>(encode(read)).name, "name");
}

TEST(Codec, RefusesTruncatedAndMistypedInput) {
  const Bytes encoded = encode(sample());
  for (size_t size = 0; size < encoded.size(); ++size)
    EXPECT_THROW(decode<Newer>(encoded.slice(0, size)), Error);
  EXPECT_THROW(decode<uint8_t>(encode(256)), Error);
  EXPECT_THROW(decode<uint64_t>(encode(-1)), Error);
  EXPECT_THROW(decode<Older>(encode(std::string("text"))), Error);
}

}  // namespace
}  // namespace varve
