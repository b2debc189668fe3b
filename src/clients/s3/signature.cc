#include "clients/s3/signature.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/runtime/offload.h"
#include "base/util/base64.h"

namespace varve {
namespace {

constexpr size_t kMostHashedOnLoop = 16 * kKiB;
constexpr size_t kHashStep = 4 * kMiB;  // Cancelling waits for one step.

class Digest {
 public:
  explicit Digest(const EVP_MD* algorithm) { EVP_DigestInit(context_.get(), algorithm); }

  Digest(const Digest& other) { EVP_MD_CTX_copy(context_.get(), other.context_.get()); }

  Digest& add(std::string_view part) {
    EVP_DigestUpdate(context_.get(), part.data(), part.size());
    return *this;
  }

  std::string finish() {
    std::string digest(EVP_MD_CTX_get_size(context_.get()), '\0');
    EVP_DigestFinal(context_.get(), reinterpret_cast<uint8_t*>(digest.data()), nullptr);
    return digest;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

std::string hex(std::string_view bytes) { return fmt::format("{:02x}", fmt::join(as_view(bytes), "")); }

std::string hmac(std::string_view key, std::string_view message) {
  std::string code(32, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), as_view(message).data(), message.size(),
       reinterpret_cast<uint8_t*>(code.data()), nullptr);
  return code;
}

Task<> add_in_steps(Digest& digest, const Chain& content) {
  size_t piece = 0;
  size_t offset = 0;
  const auto step = [&] {
    for (size_t room = kHashStep; room != 0 && piece < content.size();) {
      const std::string_view part = content[piece].text().substr(offset, room);
      digest.add(part);
      room -= part.size();
      offset += part.size();
      if (offset == content[piece].size()) {
        ++piece;
        offset = 0;
      }
    }
  };
  if (size_of(content) <= kMostHashedOnLoop) step();
  while (piece < content.size()) co_await offload(Pool::kBrief, step);
}

Task<std::string> digest_of(const Chain& content, const EVP_MD* algorithm) {
  Digest digest(algorithm);
  co_await add_in_steps(digest, content);
  co_return digest.finish();
}

}  // namespace

std::string hmac_in_hex(std::string_view key, std::string_view message) { return hex(hmac(key, message)); }

std::string uri_encode(std::string_view text, std::string_view keep) {
  constexpr std::string_view kUnreserved =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~";
  std::string encoded;
  for (const char letter : text) {
    if (kUnreserved.find(letter) != std::string_view::npos || keep.find(letter) != std::string_view::npos) {
      encoded += letter;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(letter));
    }
  }
  return encoded;
}

Task<std::string> sha256_of(const Chain& content) {
  co_return hex(co_await digest_of(content, EVP_sha256()));
}

Task<std::string> md5_of(const Chain& content) {
  co_return to_base64(co_await digest_of(content, EVP_md5()));
}

Task<UploadDigests> upload_digests_of(Chain content, bool with_md5) {
  std::erase_if(content, [](const Bytes& part) { return part.empty(); });
  Bytes last;
  if (!content.empty()) {
    last = content.back().slice(content.back().size() - 1);
    content.back() = content.back().slice(0, content.back().size() - 1);
  }
  Digest front(EVP_sha256());
  co_await add_in_steps(front, content);
  UploadDigests digests{.sha256 = hex(Digest(front).add(last.text()).finish()),
                        .front_sha256 = hex(front.finish()),
                        .last_byte = hex(last.text())};
  if (with_md5) digests.front_md5 = hex(co_await digest_of(content, EVP_md5()));
  co_return digests;
}

void sign(HttpHeaders& headers, std::string_view method, std::string_view path, std::string_view query,
          const SigningKey& key, Timestamp time) {
  const std::time_t seconds = std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
  const std::string stamp = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(seconds));
  const std::string day = stamp.substr(0, 8);
  headers["x-amz-date"] = stamp;

  std::string names;
  std::string lines;
  for (const auto& [name, value] : headers) {
    names += (names.empty() ? "" : ";") + name;
    lines += fmt::format("{}:{}\n", name, value);
  }
  const std::string request = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", method, path, query, lines, names,
                                          headers.at("x-amz-content-sha256"));
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", day, key.region);
  const std::string text = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", stamp, scope,
                                       hex(Digest(EVP_sha256()).add(request).finish()));
  const std::string secret =
      hmac(hmac(hmac(hmac("AWS4" + key.secret_key, day), key.region), "s3"), "aws4_request");
  headers["authorization"] = fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                                         key.access_key, scope, names, hex(hmac(secret, text)));
}

}  // namespace varve
