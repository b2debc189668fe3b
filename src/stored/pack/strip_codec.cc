#include "stored/pack/strip_codec.h"

#include <boost/endian/conversion.hpp>

#include "base/util/error.h"
#include "stored/pack/column.h"

namespace varve {
namespace {

// With zstd's own choices for short inputs, its fast levels take twice as long.
constexpr int kFastHashLog = 10;
constexpr int kFastMatch = 7;

}  // namespace

ByteView StripCompressor::dictionary_from(ByteView content) {
  return boost::endian::load_little_u32(content.data()) == ZSTD_MAGIC_DICTIONARY ? ByteView() : content;
}

StripCompressor::StripCompressor(ByteView dictionary, std::optional<int> level) {
  if (!level) return;
  context_.reset(unless_out_of_memory(ZSTD_createCCtx()));
  check_zstd(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, *level));
  check_zstd(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_contentSizeFlag, 0));
  if (dictionary.empty()) return;
  if (*level <= 1) {
    check_zstd(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_hashLog, kFastHashLog));
    check_zstd(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_minMatch, kFastMatch));
  }
  check_zstd(ZSTD_CCtx_loadDictionary(context_.get(), dictionary.data(), dictionary.size()));
}

ByteView StripCompressor::compress(ByteView content) {
  if (!context_) return content;
  out_.resize(ZSTD_compressBound(content.size()));
  const size_t size =
      check_zstd(ZSTD_compress2(context_.get(), out_.data(), out_.size(), content.data(), content.size()));
  return size < content.size() ? ByteView(out_).first(size) : content;
}

void StripExpander::expand(ByteView compressed, std::span<uint8_t> out) {
  if (unless_out_of_memory(ZSTD_decompress_usingDict(context_.get(), out.data(), out.size(),
                                                     compressed.data(), compressed.size(), dictionary_.data(),
                                                     dictionary_.size())) != out.size()) {
    throw Error(ErrorCode::kDamaged, "a compressed strip does not expand");
  }
}

}  // namespace varve
