#include "stored/pack/column.h"

#include "base/util/error.h"
#include "base/util/zstd_result.h"
#include "stored/pack/sorted_text.h"

namespace varve {
namespace {

// Wide enough for any frame's literals, at every level.
constexpr int kWindowLog = 23;

// Every read of a sorted text takes twenty times as long, so it must leave at most this of what zstd does.
constexpr double kWorthSorting = 0.85;
constexpr int kLevelToBeat = 3;

}  // namespace

size_t check_zstd(size_t result) {
  if (ZSTD_isError(result) != 0) throw Error(ErrorCode::kFailed, "zstd: {}", ZSTD_getErrorName(result));
  return result;
}

Column compress_column(const Bytes& content, std::optional<int> level) {
  if (!level) return {Codec::kRaw, content};
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(unless_out_of_memory(ZSTD_createCCtx()),
                                                                     ZSTD_freeCCtx);
  check_zstd(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, *level));
  check_zstd(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, kWindowLog));
  Buffer out(ZSTD_compressBound(content.size()));
  const size_t size =
      check_zstd(ZSTD_compress2(context.get(), out.data(), out.size(), content.data(), content.size()));
  if (size >= content.size()) return {Codec::kRaw, content};
  return {Codec::kZstd, out.share(0, size)};
}

Column compress_text_column(const Bytes& text, int level) {
  if (text.empty() || text.size() > kMaxSortedText) return compress_column(text, level);
  const auto to_beat = static_cast<double>(compress_column(text, kLevelToBeat).stored.size());
  Bytes sorted = compress_sorted(text);
  if (static_cast<double>(sorted.size()) <= kWorthSorting * to_beat &&
      expand_sorted(sorted, text.size()) == text)
    return {Codec::kSorted, std::move(sorted)};
  return compress_column(text, level);
}

Bytes expand_column(const Column& column, size_t limit) {
  if (column.codec == Codec::kRaw) return column.stored;
  if (column.codec == Codec::kSorted) return expand_sorted(column.stored, limit);
  if (column.codec != Codec::kZstd) {
    throw Error(ErrorCode::kFailed, "codec {} needs a newer release of Varve",
                static_cast<int>(column.codec));
  }
  const auto size = ZSTD_getFrameContentSize(column.stored.data(), column.stored.size());
  if (size > limit) throw Error(ErrorCode::kDamaged, "a compressed column has no valid size");
  Buffer out(size);
  if (unless_out_of_memory(ZSTD_decompress(out.data(), size, column.stored.data(), column.stored.size())) !=
      size) {
    throw Error(ErrorCode::kDamaged, "a compressed column does not expand");
  }
  return out.share();
}

}  // namespace varve
