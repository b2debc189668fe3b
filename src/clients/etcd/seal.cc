#include "clients/etcd/seal.h"

#include <boost/endian/buffers.hpp>

#include "base/util/error.h"

namespace varve {
namespace {

// No encoded value begins with this byte.
constexpr std::string_view kMagic = "\xffvs1";
constexpr size_t kSealSize = kMagic.size() + sizeof(uint64_t);

std::string sum_of(std::string_view key, std::string_view value) {
  const boost::endian::little_uint64_buf_t sum(checksum(as_view(value), checksum(as_view(key))));
  return {sum.data(), sum.data() + sizeof sum};
}

}  // namespace

std::string seal_value(std::string_view key, std::string_view value) {
  return std::string(kMagic).append(sum_of(key, value)).append(value);
}

// Either half shows that there is a seal, and so does the start of the magic. So damage to the rest cannot
// pass for a value without one.
SealState check_seal(std::string_view key, std::string_view stored) {
  const bool has_magic = stored.starts_with(kMagic);
  const bool has_sum = stored.size() >= kSealSize &&
                       stored.substr(kMagic.size()).starts_with(sum_of(key, stored.substr(kSealSize)));
  if (has_magic != has_sum) return SealState::kBroken;
  if (has_sum) return SealState::kSound;
  return stored.starts_with(kMagic.substr(0, 2)) ? SealState::kBroken : SealState::kAbsent;
}

Bytes unseal_value(std::string_view key, Bytes stored) {
  const SealState state = check_seal(key, stored.text());
  if (state == SealState::kBroken)
    throw Error(ErrorCode::kUnavailable, "the value of {:?} is damaged in etcd", key);
  return state == SealState::kSound ? stored.slice(kSealSize) : stored;
}

}  // namespace varve
