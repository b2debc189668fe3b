#include "node/etcd/raft_log.h"

#include <boost/endian/buffers.hpp>
#include <fstream>
#include <protozero/pbf_reader.hpp>
#include <set>

#include "base/util/bytes.h"

namespace varve {
namespace {

// etcd's walpb.Record is {1: type, 3: data}. An entry is {2: term, 3: index}; a snapshot {1: index, 2: term}.
// The metadata is {1: member}, and the state {1: term, 2: vote}.
constexpr uint64_t kMetadataRecord = 1;
constexpr uint64_t kEntryRecord = 2;
constexpr uint64_t kStateRecord = 3;
constexpr uint64_t kSnapshotRecord = 5;

uint64_t number_in(protozero::pbf_reader message, uint32_t field) {
  return message.next(field, protozero::pbf_wire_type::varint) ? message.get_uint64() : 0;
}

// An entry of {1: 1} has a change of members as {4: data}. That is {2: kind, 4: the member}, and kind 0 adds.
void note_change_of_members(protozero::pbf_reader entry, RaftDisk& disk) {
  if (disk.log.index <= disk.last_added_at) disk.last_added.clear();  // A later leader has replaced it.
  if (number_in(entry, 1) != 1 || !entry.next(4, protozero::pbf_wire_type::length_delimited)) return;
  protozero::pbf_reader change = entry.get_message();
  const bool adds = number_in(change, 2) == 0 && change.next(4, protozero::pbf_wire_type::length_delimited);
  disk.last_added = adds ? change.get_string() : "";
  disk.last_added_at = disk.log.index;
}

void apply(protozero::pbf_reader record, RaftDisk& disk) {
  const uint64_t type = number_in(record, 1);
  if (!record.next(3, protozero::pbf_wire_type::length_delimited)) return;
  const protozero::pbf_reader data = record.get_message();
  if (type == kMetadataRecord) disk.member_id = number_in(data, 1);
  if (type == kEntryRecord) disk.log = {number_in(data, 2), number_in(data, 3)};
  if (type == kEntryRecord) note_change_of_members(data, disk);
  if (type == kStateRecord) disk.ballot = {number_in(data, 1), number_in(data, 2) != 0};
  if (type != kSnapshotRecord) return;
  if (const RaftLogEnd end{number_in(data, 2), number_in(data, 1)}; end > disk.log) {
    disk.log = end;
    disk.last_added.clear();  // The entries that it has skipped may have removed that one.
  }
}

// Each record follows its length, whose top byte says how much padding comes after it.
void read_segment(const std::filesystem::path& segment, RaftDisk& disk) {
  std::ifstream file(segment, std::ios::binary);
  boost::endian::little_uint64_buf_t frame{};
  while (file.read(reinterpret_cast<char*>(&frame), sizeof frame)) {
    const uint64_t length = frame.value() << 8 >> 8;
    if (length == 0 || length > 16 * kMiB) return;
    std::string record(length + (frame.value() >> 56 & 7), '\0');
    if (!file.read(record.data(), std::ssize(record))) return;
    try {
      apply({record.data(), length}, disk);
    } catch (const protozero::exception&) {
      return;
    }
  }
}

}  // namespace

RaftDisk read_raft_disk(const std::filesystem::path& data_dir) {
  std::set<std::filesystem::path> segments;
  std::error_code missing;
  for (const auto& entry : std::filesystem::directory_iterator(data_dir / "member" / "wal", missing)) {
    if (entry.path().extension() == ".wal") segments.insert(entry.path());
  }
  RaftDisk disk;
  for (const auto& segment : segments) read_segment(segment, disk);
  disk.ballot = std::max(disk.ballot, {disk.log.term, true});
  return disk;
}

}  // namespace varve
