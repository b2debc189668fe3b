// Bodies in the aws-chunked encoding, in which each chunk's signature also covers the one before.
#pragma once

#include <functional>
#include <optional>

#include "lab/store/encoding.h"

namespace varve::lab {

// What signed a request's header.
struct Signer {
  std::string key;
  std::string stamp;
  std::string scope;
  std::string signature;
};

// Calls throw S3Error. Trailers are skipped.
class ChunkDecoder {
 public:
  // Without a `signer` the chunks carry no signatures.
  ChunkDecoder(std::optional<Signer> signer, std::function<void(std::string_view)> sink)
      : signer_(std::move(signer)), sink_(std::move(sink)) {}

  void add(std::string_view encoded);
  void finish() const;

 private:
  void begin_chunk();
  void end_chunk();

  std::optional<Signer> signer_;
  std::function<void(std::string_view)> sink_;
  std::string line_;
  std::string claimed_signature_;
  Digest digest_{EVP_sha256()};
  uint64_t unread_ = 0;  // Of the chunk's data.
  bool ended_ = false;
};

}  // namespace varve::lab
