// Where a group's unreleased records are, and who leads it. It lives in etcd, and changes by compare-and-set.
#pragma once

#include <algorithm>
#include <set>

#include "clients/etcd/table.h"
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
  NodeName barred;  // Its journal may have other records at these positions, so it can take no copy.

  void bar(const NodeName& node) {
    std::erase_if(holders, [&](const Holder& holder) { return holder.node == node; });
    barred = node;
  }
  bool is_held_by(const NodeName& node) const {
    return std::ranges::find(holders, node, &Holder::node) != holders.end();
  }
  std::vector<NodeName> nodes() const {
    std::vector<NodeName> names;
    for (const Holder& holder : holders) names.push_back(holder.node);
    return names;
  }
};

// A recovery from disks. No record lies between its two positions, or in its stretch of time.
struct Restart {
  Position last;
  Position resumed;
  Outage when;
  std::set<Epoch> epochs;  // Those that may have had records after `last`.
};

struct Placement {
  std::string group;
  std::vector<LogSpan> closed;  // In order. A position in no span was released, lost or jumped over.
  LogSpan open;                 // Its first holder leads. Its epoch is zero until the log has begun.
  uint64_t attachments = 0;     // Raised before a volume that was not attached is attached.
  bool deleted = false;         // The key stays, so that a node drops records only on a positive word.
  std::map<VolumeId, Attach> announced;           // Those attachments, until they are released.
  std::map<std::string, std::string> last_hosts;  // Of a deleted group, by volume, as far as they were known.
  std::set<Position> abandoned;    // Unreadable records that an operator has given up, until the next epoch.
  uint64_t tries_called_off = 0;   // No epoch is chosen that was prepared before this last rose.
  std::vector<Restart> unchecked;  // In order. See store_witness.h.
  uint32_t era = 0;                // Of the bucket, if the log was adopted.

  const NodeName& leader() const { return open.holders.front().node; }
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

// How far readers have been given the log. A write in that may never have been acknowledged, so no splitter
// can speak for it, and clocks may go back. Yet the same point must always give the same bytes.
struct Served {
  Position news;
  Timestamp time;
  std::optional<GroupState> refusals;  // At the last gap or step of the clock that was not shipped at once.
};

// In etcd. For what was given while etcd was down, see store_witness.h.
constexpr std::string_view kServedPrefix = "served/";
inline std::string served_key(GroupId group) { return std::string(kServedPrefix) + id_text(group); }

// The time of the last record in the store. It joins the transaction that commits it, which comes before the
// release.
inline std::string shipped_key(GroupId group) { return "shipped/" + id_text(group); }

// The last committed news of each log that a node leads, as of a moment ago. See witness.h.
using Reached = std::map<GroupId, Position>;
inline std::string reached_key(const NodeName& node) { return "reached/" + node; }

}  // namespace varve
