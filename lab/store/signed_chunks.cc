#include "lab/store/signed_chunks.h"

#include <fmt/format.h>

#include <regex>
#include <utility>

#include "lab/store/s3_error.h"

namespace varve::lab {

constexpr size_t kLongestLine = 200;

void ChunkDecoder::add(std::string_view encoded) {
  while (!encoded.empty() && !ended_) {
    if (unread_ > 0) {
      const std::string_view data = encoded.substr(0, unread_);
      digest_.add(data);
      sink_(data);
      encoded.remove_prefix(data.size());
      unread_ -= data.size();
      if (unread_ == 0) end_chunk();
      continue;
    }
    line_ += encoded.front();
    encoded.remove_prefix(1);
    if (line_.back() == '\n' || line_.size() > kLongestLine) begin_chunk();
  }
}

void ChunkDecoder::finish() const {
  if (!ended_) throw S3Error(400, "IncompleteBody", "The last chunk is missing.");
}

void ChunkDecoder::begin_chunk() {
  static const std::regex kHeader("([0-9a-fA-F]{1,15})(?:;chunk-signature=([0-9a-f]{64}))?\r\n");
  const std::string line = std::exchange(line_, "");
  if (line == "\r\n") return;
  std::smatch match;
  if (!std::regex_match(line, match, kHeader))
    throw S3Error(400, "InvalidRequest", "A chunk's header is malformed.");
  unread_ = std::stoull(match[1], nullptr, 16);
  claimed_signature_ = match[2];
  ended_ = unread_ == 0;
  if (ended_) end_chunk();
}

void ChunkDecoder::end_chunk() {
  const std::string hash = to_hex(std::exchange(digest_, Digest(EVP_sha256())).finish());
  if (!signer_) return;
  const std::string to_sign =
      fmt::format("AWS4-HMAC-SHA256-PAYLOAD\n{}\n{}\n{}\n{}\n{}", signer_->stamp, signer_->scope,
                  signer_->signature, to_hex(Digest(EVP_sha256()).finish()), hash);
  signer_->signature = to_hex(hmac_sha256(signer_->key, to_sign));
  if (signer_->signature != claimed_signature_)
    throw S3Error(403, "SignatureDoesNotMatch", "A chunk's signature is wrong.");
}

}  // namespace varve::lab
