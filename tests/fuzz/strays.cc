// Batches of strays are fuzzed behind their envelope, and so are their keys.
#include "stored/format/strays.h"

#include "fuzz/target.h"

namespace varve::fuzz {
namespace {

const StrayName kName{GroupId{1}, Timestamp(1s), Timestamp(2s), 3};

void parse_strays(const Bytes& input) {
  if (const auto name = StrayName::parse(input.text())) {
    invariant(name->key() == input.text(), "a name has one key");
    return;
  }
  const StrayBatch batch = decode_strays(kName, input);
  for (const auto& [id, volume] : batch.volumes)
    invariant(volume.find('/') == std::string::npos, "a volume's name stays inside a folder");
  for (const Record& write : batch.writes) {
    invariant(write.offset + write.length <= kMaxVolumeSize, "a write lies inside");
    invariant(write.kind != RecordKind::kWrite || write.payload.size() == write.length, "a write is whole");
  }
}

std::vector<Bytes> example_strays() {
  StrayBatch batch{{{VolumeId{1}, "v"}},
                   {make_write(100, Bytes(std::string("content"))), make_zero(4096, 512)}};
  batch.writes.front().time = kName.first;
  batch.writes.back().time = kName.last;
  return {encode(batch), Bytes(kName.key())};
}

const Registration kStrays("strays", {parse_strays, example_strays});

}  // namespace
}  // namespace varve::fuzz
