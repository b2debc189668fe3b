// Which records a splitter may append.
#include "stored/format/group_state.h"

namespace varve {

void check_record(const VolumeState& volume, const Record& record) {
  if (!record.is_intact())
    throw Error(ErrorCode::kDamaged, "a record for {} fails its checksum", volume.name);
  const auto require = [&](bool holds, std::string_view rule) {
    if (!holds) throw Error(ErrorCode::kUsage, "a record for {} is refused: {}", volume.name, rule);
  };
  require(record.kind >= RecordKind::kWrite && record.kind <= RecordKind::kStep,
          "a splitter may not send its kind");
  if (record.kind == RecordKind::kWrite) {
    const size_t size = record.payload.size();
    require((record.expanded_checksum ? size < record.length : size == record.length) &&
                record.length <= kMaxWriteSize,
            "its length is wrong");
  } else {
    require(record.payload.size() < kKiB && !record.expanded_checksum, "its payload is too large");
  }
  if (record.kind == RecordKind::kWrite || record.kind == RecordKind::kZero) {
    require(record.length > 0 && record.offset <= volume.size && record.length <= volume.size - record.offset,
            "it is empty, or goes past the volume's end");
  }
  if (record.kind == RecordKind::kResize) require(record.length <= kMaxVolumeSize, "the size is too large");
  if (record.kind == RecordKind::kLapse && record.offset != 0)
    require(!record.payload.empty(), "it reaches back, and says nothing more");
  if (record.kind == RecordKind::kVouch) decode<Vouch>(record.payload);
  if (record.kind == RecordKind::kChecked) decode<Checked>(record.payload);
  if (record.kind == RecordKind::kLapse && !record.payload.empty()) decode<Lapse>(record.payload);
  if (record.kind == RecordKind::kDetach && !record.payload.empty()) decode<Detach>(record.payload);
}

}  // namespace varve
