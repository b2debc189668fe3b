#include "stored/pack/column.h"

#include "base/util/error.h"
#include "base/util/varint.h"
#include "base/util/zstd_result.h"
#include "stored/pack/sorted_text.h"
#include "stored/text/phrases.h"
#include "stored/text/sorted_runs.h"

namespace varve {
namespace {

// Wide enough for any frame's literals, at every level.
constexpr int kWindowLog = 23;

constexpr size_t kMaxText = text::kMaxSorted;
constexpr int kLevelForAside = 1;

// How a part of a text is stored, if not with the codec kRaw or kZstd.
constexpr uint64_t kInRuns = 2;

Bytes expand_part(VarintReader& parts, size_t limit) {
  const uint64_t form = parts.get_below(kInRuns + 1);
  const Bytes stored(nullptr, parts.get_bytes(parts.get()));
  return form == kInRuns ? text::unsort_runs(stored, limit)
                         : expand_column({static_cast<Codec>(form), stored}, limit);
}

Bytes expand_text(ByteView stored, size_t limit) {
  VarintReader parts(stored);
  text::Phrased phrased;
  phrased.length = parts.get_below(std::min(limit, kMaxText) + 1);
  phrased.marked_length = parts.get_below((2 * phrased.length) + 1);
  phrased.rules = Bytes(nullptr, parts.get_bytes(3 * parts.get_below(256)));
  phrased.codes = expand_part(parts, phrased.marked_length);
  phrased.aside = expand_part(parts, phrased.length);
  if (!parts.done()) throw Error(ErrorCode::kDamaged, "a text has bytes after its end");
  return text::spell_out(phrased);
}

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
  if (text.empty() || text.size() > kMaxText) return compress_column(text, level);
  const text::Phrased phrased = text::find_phrases(text);
  VarintWriter parts;
  const auto put_part = [&](uint64_t form, ByteView stored) {
    parts.put(form);
    parts.put(stored.size());
    parts.put_bytes(stored);
  };
  const auto put_column = [&](const Column& column) {
    put_part(static_cast<uint64_t>(column.codec), column.stored);
  };
  parts.put(phrased.length);
  parts.put(phrased.marked_length);
  parts.put(phrased.rules.size() / 3);
  parts.put_bytes(phrased.rules);
  if (level >= kSortingLevel && phrased.codes.size() <= text::kMaxSorted) {
    put_part(kInRuns, text::sort_into_runs(phrased.codes));
  } else {
    put_column(compress_column(phrased.codes, level));
  }
  put_column(compress_column(phrased.aside, kLevelForAside));
  if (parts.view().size() >= text.size()) return compress_column(text, level);
  return {Codec::kText, Bytes::copy_of(parts.view())};
}

Bytes expand_column(const Column& column, size_t limit) {
  if (column.codec == Codec::kRaw) return column.stored;
  if (column.codec == Codec::kSorted) return expand_sorted(column.stored, limit);
  if (column.codec == Codec::kText) return expand_text(column.stored, limit);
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
