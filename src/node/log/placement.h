// Where a group's unreleased records are, and who leads it. It lives in etcd, and changes by compare-and-set.
#pragma once

#include <algorithm>
#include <set>

#include "clients/etcd/table.h"
#include "protocol/noted_refusals.h"
#include "stored/format/group_state.h"

namespace varve {

struct Holder {
  NodeName node;
  uint64_t journal = 0;  // Journal::identity() when it took the copy.
};

// A range of the log, all from one epoch's stream.
struct LogSpan {
  Epoch epoch;
  Position first;
  Position last;  // Not known while the span is open.
  std::vector<Holder> holders;
  NodeName barred;    // It takes no copy. Only releases up to 0.3.0 set it.
  uint64_t hash = 0;  // Of the record at `last`. A holder that lacks that one may hold another log.

  LogMark end() const { return {last, hash}; }
  bool is_held_by(const NodeName& node) const {
    return std::ranges::find(holders, node, &Holder::node) != holders.end();
  }
  std::vector<NodeName> nodes() const {
    std::vector<NodeName> names;
    for (const Holder& holder : holders) names.push_back(holder.node);
    return names;
  }
};

// No longer written or used, but stored placements have it.
struct Restart {
  Position last;
  Position resumed;
  Outage when;
  std::set<Epoch> epochs;
};

// How far a log is committed, as etcd knows it: see log_notes.h.
struct LogNote {
  Epoch epoch;
  LogMark last;
  LogMark news;    // The last record that it takes a gap to lose.
  Timestamp time;  // Of `last`. It is never used again.
  NewRefusals refusals;

  // Those of the log's warnings that are not released. They too can reach back over shipped moments.
  std::vector<Outage> unproven;
  std::vector<Outage> suspect;
  std::vector<Outage> unconfirmed;  // With the refused times, whose readings the note has no room for.

  bool operator==(const LogNote&) const = default;
};

// No longer written or used, but stored placements have it.
struct Parting {
  struct Volume {
    WriteId last_write;
    Timestamp written_at;
    bool is_whole = false;
  };
  Position position;
  Timestamp time;
  std::map<VolumeId, Volume> volumes;
};

// A copy whose word was missing when its epoch was ended: see unheard_copies.h.
struct UnheardCopy {
  Holder holder;
  Epoch epoch;
  Position released;  // At that time.
  Position noted;     // Up to here the log is known to be whole.
  Parting parting;
  bool is_heard = false;  // No longer used.
};

// How much of an epoch's stream the log has taken. It outlasts the epoch's spans.
struct EpochEnd {
  Position shared;  // Up to here, every copy's saved writes are in the log.
  LogMark last;     // So they are up to here, on a copy that has this very record.

  // Of the snapshot that opened the next epoch.
  Position resumed;
  Timestamp time;
};

// See noted_vouches.h.
struct NotedVouch {
  VolumeId volume;
  Session session;
  Timestamp until;
  std::optional<Position> taken_up_at;  // The first record that knows of it.
  Position noted;                       // The log had come this far before it was saved.

  bool operator==(const NotedVouch&) const = default;
};

struct Placement {
  std::string group;
  std::vector<LogSpan> closed;  // In order. A position in no span was released, lost or jumped over.
  LogSpan open;                 // Its first holder leads. Its epoch is zero until the log has begun.
  uint64_t attachments = 0;     // Raised before a volume that was not attached is attached.
  bool deleted = false;         // The key stays, so that a node drops records only on a positive word.
  std::map<VolumeId, Attach> announced;           // Those attachments, until they are released.
  std::map<std::string, std::string> last_hosts;  // Of a deleted group, by volume, as far as they were known.
  std::set<Position> abandoned;   // Unreadable records that an operator has given up, until the next epoch.
  uint64_t tries_called_off = 0;  // No epoch is chosen that was prepared before this last rose.
  std::vector<Restart> unused_restarts;
  uint32_t era = 0;  // Of the bucket, if the log was adopted.
  LogNote opened;    // At the open epoch's snapshot, unless a release up to 0.3.0 opened that.
  std::vector<UnheardCopy> unheard;  // They keep those epochs' records while they are listed.
  std::vector<NotedVouch> vouches;
  std::map<Epoch, EpochEnd> ends;  // Of the last epochs, and of all that have spans.

  const NodeName& leader() const { return open.holders.front().node; }

  // The epochs on whose ends that node has yet to be heard.
  std::set<Epoch> unheard_epochs(const NodeName& node) const {
    std::set<Epoch> epochs;
    for (const UnheardCopy& copy : unheard) {
      if (copy.holder.node == node) epochs.insert(copy.epoch);
    }
    return epochs;
  }
};

// An epoch is a count and a random tag. Rivals may each prepare the next epoch, and the tag keeps their
// streams apart until etcd has chosen one.
inline uint64_t epoch_count(Epoch epoch) { return epoch.value >> 32; }
inline Epoch epoch_after(Epoch epoch) {
  return {((epoch_count(epoch) + 1) << 32) | (runtime().random() >> 32)};
}

// What the next epoch comes after. An adopted log counts on from beyond its earlier eras, whose streams a
// node may still have.
inline Epoch last_epoch(const Placement& placement) {
  constexpr uint64_t kEpochsInEra = 1'000'000;
  constexpr uint64_t kMostEras = 4000;
  const uint64_t before = std::min<uint64_t>(placement.era, kMostEras) * kEpochsInEra;
  return std::max(placement.open.epoch, Epoch{before << 32});
}

constexpr std::string_view kPlacementPrefix = "placement/";
inline std::string id_text(GroupId group) { return fmt::format("{:016x}", group); }
inline GroupId id_from(const std::string& text) { return {std::stoull(text, nullptr, 16)}; }
inline std::string placement_key(GroupId group) { return std::string(kPlacementPrefix) + id_text(group); }

// The GroupState at the last released record. It changes often, so it has its own key that nobody watches.
inline std::string released_key(GroupId group) { return "released/" + id_text(group); }

// A LogNote for each log that the node leads.
inline std::string notes_key(const NodeName& node) { return "notes/" + node; }

// What releases up to 0.3.0 wrote instead.
struct Served {
  Position news;
  Timestamp time;
  std::optional<GroupState> unused_refusals;
};
using Reached = std::map<GroupId, Position>;
inline std::string reached_key(const NodeName& node) { return "reached/" + node; }
inline std::string served_key(GroupId group) { return "served/" + id_text(group); }
inline std::string shipped_key(GroupId group) { return "shipped/" + id_text(group); }

}  // namespace varve
