#include "base/util/sealed.h"

#include "base/util/codec.h"

namespace varve {
namespace {

struct Envelope {
  std::string magic;
  uint32_t version = 0;
  uint64_t checksum = 0;  // Of the body, seeded with the version.
  Bytes body;
};

// It is read as an Envelope, which skips the last field.
struct PaddedEnvelope {
  std::string magic;
  uint32_t version = 0;
  uint64_t checksum = 0;
  Bytes body;
  std::string padding;
};

constexpr size_t kPage = 4 * kKiB;
constexpr size_t kLeastPadding = 256;  // From here up, its length takes the same room.

}  // namespace

Bytes SealedKind::seal(const Bytes& body) const {
  return encode(Envelope{std::string(magic), version, checksum(body, version), body});
}

Bytes SealedKind::seal_in_pages(const Bytes& body) const {
  PaddedEnvelope envelope{std::string(magic), version, checksum(body, version), body,
                          std::string(kLeastPadding, 0)};
  envelope.padding.append(kPage - 1 - ((encode(envelope).size() - 1) % kPage), 0);
  return encode(envelope);
}

Bytes SealedKind::open(const Bytes& sealed) const {
  const auto envelope = peek<Envelope>(sealed);
  if (envelope.magic != magic || envelope.checksum != checksum(envelope.body, envelope.version))
    throw Error(ErrorCode::kDamaged, "it fails its checksum");
  if (envelope.version != version)
    throw Error(ErrorCode::kFailed, "a {} was written by a later release of Varve", magic);
  return envelope.body;
}

}  // namespace varve
