// zstd for many short strings that share one dictionary.
#pragma once

#include <zstd.h>

#include <optional>

#include "base/util/bytes.h"
#include "base/util/zstd_result.h"

namespace varve {

class StripCompressor {
 public:
  // All of `content`, or nothing if zstd would not take it for plain bytes.
  static ByteView dictionary_from(ByteView content);

  // The dictionary may be empty. Without a `level`, nothing is compressed.
  StripCompressor(ByteView dictionary, std::optional<int> level);

  // `content` itself, unless zstd makes it shorter. The result lasts until the next call.
  ByteView compress(ByteView content);

 private:
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{nullptr, ZSTD_freeCCtx};
  std::vector<uint8_t> out_;
};

class StripExpander {
 public:
  // `dictionary` must outlive it.
  explicit StripExpander(ByteView dictionary) : dictionary_(dictionary) {}

  // Throws kDamaged unless it fills `out` exactly.
  void expand(ByteView compressed, std::span<uint8_t> out);

 private:
  ByteView dictionary_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{unless_out_of_memory(ZSTD_createDCtx()),
                                                                ZSTD_freeDCtx};
};

}  // namespace varve
