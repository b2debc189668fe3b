#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <string>

namespace varve {

// The last entry of a Raft log. Of two logs, the greater has every committed entry that the lesser has.
struct RaftLogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const RaftLogEnd&) const = default;

  bool empty() const { return index == 0; }
};

// How far a member has come in Raft's elections. The greater refuses every vote that the lesser refuses.
struct RaftBallot {
  uint64_t term = 0;
  bool is_spent = false;  // It has voted in that term, or has an entry of its leader.
  auto operator<=>(const RaftBallot&) const = default;
};

struct RaftDisk {
  uint64_t member_id = 0;
  RaftLogEnd log;
  RaftBallot ballot;
  std::string last_added;  // In etcd's JSON, if the last change of members in the log adds one.
  uint64_t last_added_at = 0;
};

// Reads a stopped etcd member's write-ahead log, up to the first thing that does not parse.
RaftDisk read_raft_disk(const std::filesystem::path& data_dir);

}  // namespace varve
