#include "stored/format/cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <limits>

#include "base/util/error.h"

namespace varve {
namespace {

constexpr uint8_t kVersion = 1;
constexpr int kNonceSize = 12;
constexpr size_t kHeadSize = 1 + kNonceSize;

using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

// With these arguments, only want of memory makes OpenSSL fail.
void require(int result) {
  if (result != 1) throw std::bad_alloc();
}

// Transforms `in` into `out`, and leaves the tag to the caller.
Context run(const Key& key, std::string_view place, const uint8_t* head, bool encrypting, const Chain& in,
            uint8_t* out) {
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  if (!context) throw std::bad_alloc();
  const Key derived = derive_key(key, place);
  int size = 0;
  require(EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, derived.data(), head + 1,
                            encrypting ? 1 : 0));
  require(EVP_CipherUpdate(context.get(), nullptr, &size, head, 1));
  for (const Bytes& part : in) {
    invariant(part.size() <= std::numeric_limits<int>::max(), "an encrypted part is under 2 GiB");
    if (!part.empty())
      require(EVP_CipherUpdate(context.get(), out, &size, part.data(), static_cast<int>(part.size())));
    out += part.size();
  }
  return context;
}

void put_tag(EVP_CIPHER_CTX* context, uint8_t* tag) {
  int size = 0;
  require(EVP_CipherFinal_ex(context, tag, &size));
  require(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagSize, tag));
}

bool has_right_tag(EVP_CIPHER_CTX* context, ByteView encrypted) {
  std::array<uint8_t, kTagSize> tag{};
  std::ranges::copy(encrypted.last(kTagSize), tag.begin());
  require(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kTagSize, tag.data()));
  int size = 0;
  return EVP_CipherFinal_ex(context, tag.data(), &size) == 1;
}

}  // namespace

Key random_key() {
  Key key{};
  invariant(RAND_bytes(key.data(), static_cast<int>(key.size())) == 1, "OpenSSL can draw a key");
  return key;
}

Key derive_key(const Key& key, std::string_view purpose) {
  Key derived{};
  const auto* result = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), as_view(purpose).data(),
                            purpose.size(), derived.data(), nullptr);
  if (result == nullptr) throw std::bad_alloc();
  return derived;
}

Bytes encrypt(const Key& key, std::string_view place, ByteView plain) {
  return encrypt(key, place, Chain{{nullptr, plain}});
}

Bytes encrypt(const Key& key, std::string_view place, const Chain& plain) {
  Buffer out(size_of(plain) + kCipherOverhead);
  out.data()[0] = kVersion;
  require(RAND_bytes(out.data() + 1, kNonceSize));
  const Context context = run(key, place, out.data(), true, plain, out.data() + kHeadSize);
  put_tag(context.get(), out.data() + out.size() - kTagSize);
  return out.share();
}

Bytes decrypt(const Key& key, std::string_view place, ByteView encrypted) {
  if (encrypted.size() < kCipherOverhead) throw Error(ErrorCode::kDamaged, "{} is cut short", place);
  if (encrypted[0] != kVersion) {
    throw Error(ErrorCode::kDamaged, "{} is damaged, or was written by a later release of Varve", place);
  }
  Buffer out(encrypted.size() - kCipherOverhead);
  const Context context = run(key, place, encrypted.data(), false,
                              {{nullptr, encrypted.subspan(kHeadSize, out.size())}}, out.data());
  if (!has_right_tag(context.get(), encrypted))
    throw Error(ErrorCode::kDamaged, "{} is damaged: it fails its checksum", place);
  return out.share();
}

NumberedCipher::NumberedCipher(const Key& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (!context_) throw std::bad_alloc();
  require(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key.data(), nullptr, 1));
}

void NumberedCipher::run(uint64_t number, bool encrypting, ByteView in, uint8_t* out) {
  std::array<uint8_t, kNonceSize> nonce{};
  boost::endian::store_little_u64(nonce.data(), number);
  require(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), encrypting ? 1 : 0));
  int size = 0;
  if (!in.empty())
    require(EVP_CipherUpdate(context_.get(), out, &size, in.data(), static_cast<int>(in.size())));
}

void NumberedCipher::encrypt(uint64_t number, ByteView plain, uint8_t* out) {
  run(number, true, plain, out);
  put_tag(context_.get(), out + plain.size());
}

void NumberedCipher::decrypt(uint64_t number, ByteView encrypted, uint8_t* out) {
  run(number, false, encrypted.first(encrypted.size() - kTagSize), out);
  if (!has_right_tag(context_.get(), encrypted))
    throw Error(ErrorCode::kDamaged, "part {} is damaged: it fails its checksum", number);
}

}  // namespace varve
