#include "stored/catalogue/envelope.h"

#include "base/util/error.h"
#include "base/util/zstd_result.h"

namespace varve {
namespace {

constexpr uint8_t kFormat = 1;
constexpr uint64_t kMaxPlainSize = 64 * kMiB;

}  // namespace

Bytes wrap(const Key& key, std::string_view object_key, ByteView plain) {
  Buffer packed(1 + ZSTD_compressBound(plain.size()));
  packed.data()[0] = kFormat;
  const size_t size = ZSTD_compress(packed.data() + 1, packed.size() - 1, plain.data(), plain.size(), 1);
  invariant(ZSTD_isError(size) == 0, "compression into a full-sized buffer succeeds");
  return encrypt(key, object_key, packed.share(0, 1 + size));
}

Bytes unwrap(const Key& key, std::string_view object_key, ByteView stored) {
  const Bytes packed = decrypt(key, object_key, stored);
  if (packed.empty() || packed.data()[0] != kFormat)
    throw Error(ErrorCode::kFailed, "{} was written by a later release of Varve: upgrade", object_key);
  const Bytes frame = packed.slice(1);
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size <= kMaxPlainSize) {
    Buffer plain(size);
    if (unless_out_of_memory(ZSTD_decompress(plain.data(), size, frame.data(), frame.size())) == size)
      return plain.share();
  }
  throw Error(ErrorCode::kDamaged, "{} does not decompress", object_key);
}

}  // namespace varve
