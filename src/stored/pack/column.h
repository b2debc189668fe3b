// A byte string and the codec that it is stored with.
#pragma once

#include <optional>

#include "base/util/bytes.h"

namespace varve {

// The numbers are stored.
enum class Codec : uint8_t { kRaw = 0, kZstd = 1, kSorted = 2, kText = 3 };

struct Column {
  Codec codec = Codec::kRaw;
  Bytes stored;
};

// Passes on what a zstd call returned, or throws kFailed for an error.
size_t check_zstd(size_t result);

// Raw without a `level`, or if zstd gains nothing. A raw column points into `content`.
Column compress_column(const Bytes& content, std::optional<int> level);

// From this level on text is sorted, which makes it a seventh smaller. That takes three times as long, and
// reading it back four times.
constexpr int kSortingLevel = 7;

// For text, which it first turns into phrases. See docs/format/text.md.
Column compress_text_column(const Bytes& text, int level);

// Throws kDamaged, also if the content is longer than `limit`.
Bytes expand_column(const Column& column, size_t limit);

}  // namespace varve
