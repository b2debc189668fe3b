#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace varve {

// The last entry of a Raft log. Of two logs, the greater has every committed entry that the lesser has.
struct RaftLogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const RaftLogEnd&) const = default;

  bool empty() const { return index == 0; }
};

struct RaftDisk {
  uint64_t member_id = 0;
  RaftLogEnd log;
};

// Reads a stopped etcd member's write-ahead log, up to the first thing that does not parse.
RaftDisk read_raft_disk(const std::filesystem::path& data_dir);

}  // namespace varve
