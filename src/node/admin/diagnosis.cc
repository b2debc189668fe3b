#include "node/admin/diagnosis.h"

#include <algorithm>

#include "base/util/units.h"
#include "config/renewal.h"
#include "node/lock/lock_schedule.h"
#include "node/log/intake.h"
#include "protocol/timeouts.h"
#include "stored/format/clock_readings.h"
#include "stored/format/strays.h"

namespace varve {
namespace {

using enum Cause;
using Symptoms = std::vector<Symptom>;

constexpr Duration kWorstClockError = 1s;

// A splitter that runs says so every five minutes. One that has ended may be of a volume that was moved away.
constexpr Duration kRefusalLasts = 11min;

// A shipper's error is only a retry, until it has held writes back for this long.
constexpr Duration kRetriesTake = 8s;

Cause cause_of(BucketTrouble::Kind kind) {
  if (kind == BucketTrouble::Kind::kFenced) return kFenced;
  return kind == BucketTrouble::Kind::kOutrun ? kOutrun : kBucketEmptied;
}

Cause cause_of(Presence presence) {
  if (presence == Presence::kRevoked) return kSplitterRevoked;
  return presence == Presence::kStopped ? kSplitterStopped : kSplitterSilent;
}

// Those that touch every group.
Symptoms of_whole_cluster(const ClusterReport& report) {
  Symptoms found;
  std::map<std::string, std::string> unanswered = report.unanswered;
  if (!report.etcd_answered) {
    const auto refusal = unanswered.extract("etcd");
    found.push_back({kEtcdDown, "", {}, refusal ? refusal.mapped() : ""});
  }
  for (const auto& [subject, error] : unanswered) found.push_back({kUnanswered, subject, {}, error});
  if (!report.doubt_of_revocations.empty())
    found.push_back({kRevocationsUnread, "", {}, report.doubt_of_revocations});
  if (const auto& trouble = report.bucket_trouble) {
    const bool is_dated = trouble->since != Timestamp{};
    found.push_back({cause_of(trouble->kind), "", is_dated ? std::optional(trouble->since) : std::nullopt});
  }
  if (const auto& collector = report.collector; collector && !collector->trouble.empty())
    found.push_back({kCollectionFailing, "", collector->failing_since, collector->trouble});
  if (const auto& collector = report.collector; collector && !collector->lifecycle_rules.empty())
    found.push_back({kLifecycleRule, "", {}, fmt::to_string(fmt::join(collector->lifecycle_rules, "; "))});
  if (const auto& collector = report.collector; collector && !collector->upkeep_node_trouble.empty())
    found.push_back({kUpkeepNodeUnused, "", {}, collector->upkeep_node_trouble});
  if (report.collector && report.collector->locks) {
    const LockStatus& locks = *report.collector->locks;
    const Timestamp due = locks.renewed_at.value_or(report.time) + locks.period / kRenewalsInPeriod;
    if (!locks.trouble.empty() || report.time > due)
      found.push_back({kLocksNotRenewed, "", locks.failing_since.value_or(due), locks.trouble});
  }
  return found;
}

Symptom failing_store(const NodeReport& node, Timestamp time) {
  return {kStoreFailing, node.info.name, time - *node.store->failing_for, node.store->error};
}

// What can keep it from holding a log.
void examine_journal(const NodeReport& node, Symptoms& found) {
  const NodeName& name = node.info.name;
  if (!node.health) return found.push_back({kNodeDown, name, {}, node.shipped.trouble});
  if (node.health->disk_failed) found.push_back({kDiskFailed, name});
  if (node.health->fullness() > Intake::kSlowFrom) found.push_back({kJournalFilling, name});
}

Symptom unheard_store(const NodeReport& node) {
  return {kUnanswered, node.info.name, {}, node.shipped.trouble};
}

void examine_node(const NodeReport& node, const ClusterReport& report, Symptoms& found) {
  examine_journal(node, found);
  if (!node.health) return;
  const NodeName& name = node.info.name;
  const NodeHealth& health = *node.health;
  if (health.etcd == Contact::kFails && report.etcd_answered) found.push_back({kNodeWithoutEtcd, name});
  if (node.shipped.mistakes > 0) found.push_back({kMistakeCaught, name});
  if (health.loses_packets) found.push_back({kPacketLoss, name});
  if (health.slow_part) found.push_back({kNodeSlow, name, {}, health.slow_part->describe(name)});
  if (!health.slow_part && health.delays.disk > kAppendTimeout)  // Too many may have stepped aside already.
    found.push_back({kNodeSlow,
                     name,
                     {},
                     fmt::format("{}'s disk has kept a write waiting for {}", name,
                                 format_rough_duration(health.delays.disk))});
  if (abs(health.clock_error) >= kWorstClockError)
    found.push_back(
        {kClockWrong, name, {}, name + " is off by " + format_rough_duration(health.clock_error)});
  if (!node.store) return found.push_back(unheard_store(node));
  if (node.store->failing_for) found.push_back(failing_store(node, report.time));
}

// A leader that has had nothing to upload is taken to fare as the others do.
std::optional<Symptom> failing_store_for(const NodeName& leader, const ClusterReport& report) {
  const NodeReport* longest = nullptr;
  Duration leaders_last_write = Duration::max();
  for (const NodeReport& node : report.nodes) {
    if (!node.store && node.info.name == leader) return unheard_store(node);
    if (!node.store) continue;
    if (node.info.name == leader) {
      if (node.store->failing_for) return failing_store(node, report.time);
      leaders_last_write = node.store->last_write_age.value_or(Duration::max());
    } else if (node.store->failing_for &&
               (!longest || node.store->failing_for > longest->store->failing_for)) {
      longest = &node;
    }
  }
  if (longest == nullptr || leaders_last_write < *longest->store->failing_for) return std::nullopt;
  return failing_store(*longest, report.time);
}

// A group is restored to one moment, which must be clean for all of its volumes.
void examine_alerts(GroupReport& group) {
  const std::string& name = group.group.name;
  const auto alerts = group.log->state.live_alerts();
  Timestamp last_clean = Timestamp::max();
  for (const auto& [volume, alert] : alerts) last_clean = std::min(last_clean, alert.last_clean);
  for (const auto& [volume, alert] : alerts) {
    group.symptoms.push_back({kEncryption, fmt::format("{}/{}", name, volume), alert.raised,
                              fmt::format("The last clean moment is {}@{}", name, format_time(last_clean))});
  }
}

void examine_log(GroupReport& group) {
  const std::string& name = group.group.name;
  const GroupState& state = group.log->state;
  Symptoms& found = group.symptoms;
  bool is_in_doubt = false;
  bool is_resyncing = false;
  for (const auto& [id, volume] : state.volumes) {
    if (volume.must_vouch()) found.push_back({kDoubt, volume.host, volume.held_since});
    if (volume.given_up) found.push_back({kGivenUp, volume.host, volume.doubted_since});
    const std::string path = name + "/" + volume.name;
    if (volume.rechecked_since) found.push_back({kComparing, path, volume.rechecked_since});
    if (const auto& mismatch = volume.mismatch) {
      found.push_back({kVerifyFailed, path, mismatch->since,
                       fmt::format("{} of {} is {}", format_size(mismatch->bytes), path,
                                   mismatch->is_damaged ? "wrong or damaged" : "wrong")});
    }
    if (volume.rollback && !volume.rollback->is_done)
      found.push_back({kRollingBack, path, volume.rollback->began});
    is_in_doubt = is_in_doubt || volume.must_vouch();
    is_resyncing = is_resyncing || volume.phase == VolumePhase::kResync;
    if (volume.phase == VolumePhase::kFirstCopy && !group.has(kFirstCopy))
      found.push_back({kFirstCopy, name});
  }
  examine_alerts(group);
  const std::vector<Outage> gaps = group.gaps();
  if (is_resyncing || (!is_in_doubt && !gaps.empty() && !gaps.back().to))
    found.push_back({kGap, name, gaps.empty() ? std::nullopt : std::optional(gaps.back().from)});
  const std::vector<Outage> unplaced = unplaced_times(state);
  if (const Outage* stretch = find_outage(unplaced, state.time)) {
    found.push_back(
        {kTimesRefused, name, {}, stretch->to ? "That lasts until " + format_time(*stretch->to) : ""});
  }
  if (state.volumes.empty()) return;
  // Whatever else keeps the log from calling it protected must not pass for green.
  if (!state.is_protected() && group.is_protected()) found.push_back({kGap, name});
  if (group.log->degraded) found.push_back({kFewCopies, name});
  if (group.log->write_limit) found.push_back({kSlowed, name});
}

void examine_splitters(GroupReport& group) {
  for (const SplitterNews& news : *group.splitters) {
    group.symptoms.push_back(news.presence == Presence::kLive
                                 ? Symptom{kHostTrouble,
                                           group.group.name + "/" + news.volume,
                                           {},
                                           fmt::format("{} says: {}", news.host, news.trouble)}
                                 : Symptom{cause_of(news.presence), news.host, news.last_heard});
  }
}

// One that the group has from that host shows in its splitter's silence.
void examine_failed_volumes(ClusterReport& report) {
  for (const FailedVolume& failed : report.failed_volumes) {
    const auto& [name, host, reason, announced] = failed;
    const auto group = std::ranges::find(report.groups, name.substr(0, name.find('/')),
                                         [](const GroupReport& each) { return each.group.name; });
    Symptom symptom{kVolumeFailed, name, {}, fmt::format("{} says: {}", host, reason)};
    if (group != report.groups.end()) {
      if (!group->log) continue;
      const std::optional<VolumeId> id = failed.find_in(group->state());
      if (!id) group->symptoms.push_back(symptom);
      if (!id || group->state().volumes.at(*id).host == host) continue;
    }
    symptom.cause = kVolumeRefused;
    if (report.time - announced < kRefusalLasts) report.symptoms.push_back(symptom);
  }
}

// A group without a leader does not say whose volumes it has. A second site has hosts long before any group.
void examine_idle_hosts(ClusterReport& report) {
  if (report.groups.empty()) return;
  std::set<std::string_view> serving;
  for (const GroupReport& group : report.groups) {
    if (!group.log) return;
    for (const auto& [id, volume] : group.state().volumes) serving.insert(volume.host);
  }
  for (const EnrolledHost& host : report.hosts) {
    if (host.expires > report.time && !host.has_hidden_groups && !host.awaits_its_config &&
        !serving.contains(host.record.name))
      report.symptoms.push_back({kHostIdle, host.record.name});
  }
}

// A host that protects nothing may be gone, and stops no write.
void examine_certificates(ClusterReport& report) {
  const auto examine = [&](const std::string& subject, Timestamp end) {
    if (end - report.time >= kRenewWithin) return;
    report.symptoms.push_back(
        {kCertificateExpiring, subject, {}, fmt::format("That of {} ends at {}", subject, format_time(end))});
  };
  for (const auto& [role, holder, end] : report.expiries)
    examine(role == "node" ? holder : fmt::format("{}/{}", role, holder), end);
  for (const EnrolledHost& host : report.hosts) {
    const auto is_its = [&](const auto& entry) { return entry.second.host == host.record.name; };
    const auto serves = [&](const GroupReport& group) {
      return group.log && std::ranges::any_of(group.state().volumes, is_its);
    };
    if (host.expires && *host.expires - report.time < kRenewWithin &&
        std::ranges::any_of(report.groups, serves))
      examine(host.record.name, *host.expires);
  }
}

void examine_shipping(GroupReport& group, const ClusterReport& report) {
  const ShipStatus& ship = group.ship;
  const Duration lag = ship.lag.value_or(Duration::max());
  if (const auto failing = failing_store_for(group.log->leader, report)) group.symptoms.push_back(*failing);
  if (group.ships() && !ship.trouble.empty() && lag >= kRetriesTake)
    group.symptoms.push_back({kShippingFails, group.group.name, {}, ship.trouble});
  if (group.is_protected() && lag > kLongestLag) group.symptoms.push_back({kLagging, group.group.name});

  const std::optional<Duration> full_in = report.forecast(group).full_in;
  for (Symptom& symptom : group.symptoms) {
    if (full_in && (symptom.cause == kLagging || text_of(symptom.cause).effect == Effect::kStopsShipping))
      symptom.deadline = report.time + *full_in;
  }
}

// Any node may be the one that its log waits for, and the store may be why the journals are full.
void examine_leaderless(GroupReport& group, const ClusterReport& report) {
  for (const NodeReport& node : report.nodes) examine_journal(node, group.symptoms);
  if (const auto failing = failing_store_for({}, report)) group.symptoms.push_back(*failing);
}

void examine_schedule(GroupReport& group) {
  if (group.group.policy.bookmark_every == 0s || !group.splitters) return;
  const std::string& name = group.group.name;
  if (!group.schedule) return group.symptoms.push_back({kUnanswered, name, {}, group.ship.trouble});
  if (group.schedule->failing_since)
    group.symptoms.push_back({kBookmarksFail, name, group.schedule->failing_since, group.schedule->error});
}

void examine_drill(GroupReport& group, const ClusterReport& report) {
  const auto found = report.drills.find(group.group.name);
  if (found == report.drills.end()) return;
  const auto& [name, drill] = *found;
  if (!drill.passed) group.symptoms.push_back({kDrillFailed, name, drill.ended, drill.message});
  if (drill.is_overdue(report.time))
    group.symptoms.push_back({kDrillOverdue, name, drill.ended + drill.every});
}

void examine_strays(GroupReport& group, const ClusterReport& report) {
  const std::string folder = strays_folder(group.group.id);
  auto object = std::ranges::lower_bound(report.strays, folder, {}, &ListedObject::key);
  if (object == report.strays.end() || !object->key.starts_with(folder)) return;
  const std::vector<Outage> inexact = inexact_stretches(group.log->state);
  std::optional<Timestamp> since;
  uint64_t bytes = 0;
  for (; object != report.strays.end() && object->key.starts_with(folder); ++object) {
    const std::optional<StrayName> name = StrayName::parse(object->key);
    if (!name || !name->meets(inexact)) continue;
    since = since.value_or(name->first);
    bytes += object->size;
  }
  if (since) group.symptoms.push_back({kStrays, group.group.name, since, format_size(bytes) + " are stored"});
}

void examine_damage(ClusterReport& report) {
  if (!report.collector || report.collector->damage.empty()) return;
  Symptom symptom{kDamage, "", {}, format_count(report.collector->damage.size(), "object")};
  const auto archived = std::ranges::count_if(report.collector->damage, [](const Damage& damage) {
    return damage.what.find("InvalidObjectState") != std::string::npos;
  });
  if (archived > 0)
    symptom.detail +=
        fmt::format(", {} only archived: bring those back, and end the bucket's transition rules", archived);
  report.symptoms.push_back(symptom);
  std::set<std::string> spoiled;
  for (const Damage& damage : report.collector->damage) {
    for (const SpoiledPoints& points : damage.spoils) spoiled.insert(points.group);
  }
  for (GroupReport& group : report.groups) {
    if (spoiled.contains(group.group.name)) group.symptoms.push_back(symptom);
  }
}

}  // namespace

void diagnose(ClusterReport& report) {
  report.symptoms = of_whole_cluster(report);
  for (GroupReport& group : report.groups) {
    group.symptoms = report.symptoms;
    if (!group.log || !group.splitters)
      group.symptoms.push_back({kNoLeader, group.group.name, {}, group.ship.trouble});
    if (group.splitters) examine_splitters(group);
    if (group.log) {
      examine_log(group);
      examine_shipping(group, report);
      examine_strays(group, report);
    } else {
      examine_leaderless(group, report);
    }
    examine_schedule(group);
    examine_drill(group, report);
  }
  examine_failed_volumes(report);
  examine_idle_hosts(report);
  examine_certificates(report);
  if (report.webhook_fails_since)
    report.symptoms.push_back({kWebhookFailing, "", report.webhook_fails_since});
  examine_damage(report);
  for (const NodeReport& node : report.nodes) examine_node(node, report, report.symptoms);
  for (const Address& member : report.silent_etcd_members)
    report.symptoms.push_back({kEtcdMemberDown, member});
}

void date_symptoms(ClusterReport& report, const FirstSeen& seen) {
  const auto date = [&](Symptoms& symptoms) {
    for (Symptom& symptom : symptoms) {
      const auto known = seen.find({symptom.cause, symptom.subject});
      if (!symptom.since) symptom.since = known == seen.end() ? report.time : known->second;
    }
  };
  date(report.symptoms);
  for (GroupReport& group : report.groups) date(group.symptoms);
}

}  // namespace varve
