// What the faults so far can excuse. A gap is a legal way to lose anything, so each one needs a cause that
// touched its group at its time.
#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "simulator/truth.h"

namespace varve::sim {

struct Excuses {
  // A splitter that does not know its last write may be told that the log's end is in doubt.
  bool may_doubt_a_log() const { return !harmed_nodes.empty() && stopped_nodes.size() >= 2; }

  bool allows_gap(const std::string& group, Window gap) const {
    return (lost_until && gap.from <= *lost_until) || meets(lapses, group, gap) ||
           std::ranges::any_of(bypasses, [&](const Bypass& bypass) {
             return bypass.group == group && !intersect({bypass.order}, {gap}).empty();
           });
  }

  bool was_bypassed(const std::string& group) const {
    return std::ranges::count(bypasses, group, &Bypass::group) > 0;
  }

  bool is_bypassed_after(const std::string& group, Timestamp time) const {
    return std::ranges::any_of(
        bypasses, [&](const Bypass& bypass) { return bypass.group == group && bypass.ended > time; });
  }

  void note_unheard(const std::string& group, Timestamp since) {
    Timestamp& first = unheard_since.try_emplace(group, since).first->second;
    first = std::min(first, since);
  }

  bool lacked_objects_since(Timestamp time) const { return !intersect(objects_away, {{time}}).empty(); }
  bool was_bucket_old(Window during) const { return !intersect(old_buckets, {during}).empty(); }

  void note_away(const std::string& key) {
    if (key.starts_with("packs/")) may_be_rebuilt.insert(key);
  }

  // The store has both of its objects.
  void note_catalogue(const std::string& key, Timestamp time) {
    for (LostCatalogue& lost : lost_catalogues) {
      const bool is_later = key > lost.key && key.starts_with(lost.key.substr(0, lost.key.rfind('/')));
      if (is_later) lost.replaced = std::min(lost.replaced, time);
    }
  }

  bool lacked_a_catalogue_since(const std::string& folder, Timestamp time) const {
    return std::ranges::any_of(lost_catalogues, [&](const LostCatalogue& lost) {
      return lost.key.starts_with(folder) && lost.replaced >= time;
    });
  }

  static bool meets(const std::map<std::string, Windows>& by_group, const std::string& group, Window window) {
    const auto found = by_group.find(group);
    return found != by_group.end() && !intersect(found->second, {window}).empty();
  }

  std::set<std::string> harmed_nodes;   // They may have lost what they had synced.
  std::set<std::string> stopped_nodes;  // At any time.
  std::optional<Timestamp> lost_until;  // Every copy of a write from before this may be gone.

  // From here on, every disk forgot what it was given. Writes may be gone that nothing remembers.
  std::optional<Timestamp> forgotten_since;

  std::set<std::string> confused_hosts;  // They lost their state directory.

  std::set<std::string> gap_groups;       // At any time.
  std::map<std::string, Windows> lapses;  // By group: when one of its splitters had a reason for a gap.

  struct Bypass {
    std::string group;
    Window order;
    Timestamp kept_until = Timestamp::min();  // Its gap may take no earlier moment.
    Timestamp ended = Timestamp::max();       // Its gap was seen closed, so it excuses nothing later.
  };
  std::list<Bypass> bypasses;

  std::set<std::string> stopped_groups;  // One of their splitters has been stopped cleanly.

  // By group: a host has forgotten that it went on alone. Moments from then on may lack writes, if they are
  // marked as unproven.
  std::map<std::string, Timestamp> unheard_since;

  // By group: stretches that a restore has warned of, also if it was then cut short, or that the log listed
  // just before a host was meddled with.
  std::map<std::string, Windows> called_unproven;

  Windows objects_away;  // A reader may then fail, but never be wrong.
  Windows old_buckets;   // A reader with only the bucket then has no way to know of later moments.
  std::set<std::string> may_be_rebuilt;  // The keys of the packs that were away.

  // The store took it while it ran without its disk. It is missed until a later one of its group is whole.
  struct LostCatalogue {
    std::string key;
    Timestamp replaced = Timestamp::max();
  };
  std::vector<LostCatalogue> lost_catalogues;

  Windows failing_reads;  // Of a disk or of the store.

  Windows wrong_clocks;  // Of any machine. Outside these, no time may be unconfirmed.

  // A clock was wrong while a second node was down, or messages were held up. Only these times may be
  // refused.
  Windows too_few_clocks;
  std::map<std::string, Windows> standstills;  // And, by group, those around a pause of its leader's machine.
  Duration longest_standstill{};  // A record that no host sent may be labelled this much too early.

  bool etcd_upset = false;
  bool is_adopted = false;  // Another cluster has begun to take the bucket over.
};

}  // namespace varve::sim
