// A standby's redo batches are fuzzed behind their seal.
#include "base/util/codec.h"
#include "fuzz/target.h"
#include "history/standby/redo.h"

namespace varve::fuzz {
namespace {

constexpr VolumeId kVolume{1};

void parse_batch(const Bytes& input) {
  const standby::RedoBatch batch = standby::decode_batch(input, {{kVolume, {"v", kMiB}}});
  for (const auto& [volume, range] : batch.zeros)
    invariant(volume == kVolume && range.offset <= range.end() && range.end() <= kMiB, "zeros lie inside");
  for (const auto& [spot, content] : batch.writes)
    invariant(spot.volume == kVolume && spot.offset + content.size() <= kMiB, "a write lies inside");
}

std::vector<Bytes> example_batches() {
  standby::RedoBatch batch;
  batch.zeros.emplace_back(kVolume, Range{4096, 512});
  batch.writes.push_back({{kVolume, 100}, Bytes(std::string("content"))});
  return {encode(batch)};
}

const Registration kRedo("standby_redo", {parse_batch, example_batches});

}  // namespace
}  // namespace varve::fuzz
