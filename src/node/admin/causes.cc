#include "node/admin/causes.h"

#include <array>

namespace varve {
namespace {

using enum Cause;
using enum Effect;
using enum Severity;

constexpr auto kCauses = std::to_array<CauseText>({
    {kEncryption, "encryption-suspected", kProblem, kNone, "",
     "Plain data is giving way to encrypted data in {}",
     "Check the host. If it was attacked, restore or roll back to the last clean moment, which is pinned: "
     "see "
     "`varve volume list`. Then, or if it is harmless, run `varve volume dismiss`."},
    {kNoLeader, "no-leader", kProblem, kUnprotects, "unavailable",
     "No leader answers for {}, so writes wait and the lag is unknown",
     "A log needs etcd, and two nodes with working disks and room in their journals. Mend the other causes "
     "that are listed. If there are none, read the nodes' logs."},
    {kFenced, "fenced", kProblem, kStopsShipping, "fenced",
     "Another cluster has adopted the bucket, so nothing ships from this one",
     "Move the hosts to that cluster, and restore there or with `--from-store KIT`."},
    {kOutrun, "outrun", kProblem, kStopsShipping, "fenced",
     "The bucket has newer history than this cluster knows, so nothing ships",
     "Its etcd is an old copy: restore with `--from-store KIT`, or start a new cluster and run `varve "
     "adopt`."},
    {kBucketEmptied, "bucket-emptied", kProblem, kStopsShipping, "not-shipping",
     "The bucket has lost this cluster's history, so nothing ships",
     "Check store.url on the nodes. If the bucket was emptied, put its objects back, or start over with "
     "`varve adopt`. If it has Object Lock, see `--as-of` first."},
    {kDoubt, "doubt", kProblem, kUnprotects, "in-doubt",
     "Every copy of a log has restarted, and later moments are refused until the splitter on {} vouches for "
     "them",
     "Start `varve protect` there. If the host is gone for good, use `varve give-up`."},
    {kGap, "gap", kProblem, kUnprotects, "gap", "A gap is open in {}, so new moments cannot be restored",
     "It closes once the splitters reach the nodes and have copied what changed: see `varve volume list`. "
     "For a host that is gone for good, use `varve give-up`."},
    {kGivenUp, "host-given-up", kProblem, kUnprotects, "no-splitter",
     "The cluster no longer waits for {}, and new moments restore only with --unproven",
     "Start `varve protect` there, or use `varve volume move` or `varve volume retire`."},
    {kSplitterRevoked, "splitter-revoked", kProblem, kUnprotects, "no-splitter",
     "The credentials of {} are revoked, so no splitter there can save a write",
     "Issue new ones with `varve enrol` and restart `varve protect`, or retire the volumes."},
    {kSplitterSilent, "splitter-silent", kProblem, kUnprotects, "no-splitter", "The splitter on {} is silent",
     "Check that the host is up, that `varve protect` runs there, and that it reaches the nodes."},
    {kSplitterStopped, "splitter-stopped", kProblem, kUnprotects, "no-splitter",
     "The splitter on {} has been stopped",
     "Start `varve protect` there, or use `varve volume retire` for volumes that are gone for good."},
    {kVolumeFailed, "volume-failed", kProblem, kUnprotects, "no-splitter",
     "A host was told to protect {} and cannot, so no restore has it",
     "Mend what `varve host list` names, or take the volume off that host's list, and start its splitter "
     "again. If the host is gone for good, revoke it."},
    {kEtcdDown, "etcd-down", kProblem, kStopsShipping, "not-shipping",
     "No node can use etcd. Writes go on, but nothing ships, and no group can fail over",
     "If the nodes say that it has forgotten changes, see Losing etcd in operate.md. If not, start "
     "varve-etcd on a majority of its members."},
    {kStoreFailing, "store-failing", kProblem, kStopsShipping, "not-shipping",
     "The store takes no writes from {}, so saved writes stay in the journals",
     "Check the store and the link to it. `varve doctor` with a node's config tests its keys."},
    {kShippingFails, "shipping-fails", kProblem, kStopsShipping, "not-shipping", "Shipping fails for {}",
     "It is tried again by itself. If that does not help, read the leader's log."},
    {kVerifyFailed, "verify-failed", kProblem, kUnprotects, "verify-failed",
     "The history of {} was found to differ from the primary",
     "If the primary is right, run `varve verify --repair`. If not, restore or roll back, and verify again."},
    {kDamage, "damage", kProblem, kNone, "", "Stored objects are damaged or missing",
     "`varve check` names the points that they spoil."},
    {kMistakeCaught, "mistake-caught", kProblem, kNone, "",
     "Data that {} was about to store did not read back, and was refused. Nothing is lost",
     "That is a bug or faulty memory. Report the node's log, test its memory, and restart it."},
    {kLifecycleRule, "lifecycle-rule", kProblem, kNone, "",
     "A lifecycle rule of the bucket will take history away",
     "Remove the rule, or keep it off this cluster's prefix: the newest point can need the oldest object."},
    {kLocksNotRenewed, "locks-not-renewed", kProblem, kNone, "",
     "The bucket's locks are not being renewed, so a stolen key will be able to erase history",
     "Check store.lock or the bucket's default retention, and that the nodes' keys may list versions and set "
     "their retention."},
    {kRevocationsUnread, "revocations-unread", kProblem, kNone, "",
     "The bucket's revocations cannot all be read, so people are shut out until their configs are renewed",
     "Mend the store. If that list is lost for good, repeat the latest revocations, and then delete it and "
     "its copy."},
    {kDrillFailed, "drill-failed", kProblem, kNone, "", "The last drill of {} failed",
     "Run that `varve drill` by hand."},
    {kDiskFailed, "disk-failed", kProblem, kNone, "", "The journal's disk has failed on {}",
     "Replace the disk, and restart the node."},
    {kNodeDown, "node-down", kProblem, kNone, "", "No answer comes from {}",
     "Start varve-node there, or use `varve node remove` if it is gone for good."},
    {kEtcdMemberDown, "etcd-member-down", kProblem, kNone, "", "The etcd member at {} does not answer",
     "Start varve-etcd there."},
    {kNodeWithoutEtcd, "node-without-etcd", kProblem, kNone, "",
     "etcd works, but {} cannot reach it, and so cannot lead",
     "Check its link to etcd's members. `varve doctor` with its config tests each."},
    {kBookmarksFail, "bookmarks-fail", kProblem, kNone, "", "Scheduled bookmarks of {} are not being made",
     "Mend what the error names. `varve bookmark create` tries one by hand, with --freeze if they freeze."},
    {kDrillOverdue, "drill-overdue", kProblem, kNone, "", "The drill of {} is overdue",
     "Check that its `varve drill --every` still runs."},
    {kClockWrong, "clock-wrong", kProblem, kNone, "", "The clock of {} is wrong", "Check its time service."},
    {kTimesRefused, "times-refused", kWarning, kNone, "",
     "The present of {} cannot be restored by time, as the clocks disagree or have gone back",
     "Mend the clocks of the nodes, the hosts and the store. Meanwhile use `latest`, bookmarks and "
     "positions."},
    {kPacketLoss, "packet-loss", kProblem, kNone, "", "Packets are lost at {}, so no groups are placed there",
     "Check its link."},
    {kNodeSlow, "node-slow", kWarning, kNone, "",
     "Writes wait far longer at {} than at other nodes, so those take its groups",
     "Check the part that is named. The node takes groups again once it has been well for a while, or is "
     "restarted."},
    {kHostTrouble, "host-trouble", kProblem, kNone, "", "The splitter of {} needs an operator",
     "See to it on that host. This ends by itself once it is mended."},
    {kVolumeRefused, "volume-refused", kWarning, kNone, "",
     "A host was told to protect {}, but there is no such group, or that volume is another host's",
     "Its disk is not protected. Mend the name on that host, or create the group, and start its splitter "
     "again."},
    {kCertificateExpiring, "certificate-expiring", kWarning, kNone, "",
     "The certificate of {} expires within 30 days, or has expired",
     "Run `varve credentials renew` on its config, and put that where it is used. For a console, replace "
     "web.certificate. No restart is needed."},
    {kWebhookFailing, "webhook-failing", kWarning, kNone, "",
     "The webhook takes no events, so nobody may be hearing of trouble",
     "`varve webhook show` says why. The events are tried again for a day."},
    {kHostIdle, "host-idle", kWarning, kNone, "", "No volume is protected on {}, though enrolled",
     "Start `varve protect` there. If a host is not needed, end it with `varve credentials revoke HOST`."},
    {kUnanswered, "unanswered", kWarning, kNone, "",
     "No news of {} came in time, so trouble there would not be listed",
     "Ask again. If it lasts, check the load on the nodes and on etcd."},
    {kRollingBack, "rolling-back", kWarning, kUnprotects, "rolling-back",
     "A rollback waits for {}, and moments until it ends cannot be restored",
     "It goes on by itself while the splitters run, unless one asks for another. Retire a volume that is "
     "gone for good."},
    {kFirstCopy, "first-copy", kWarning, kUnprotects, "first-copy",
     "A first copy is under way in {}, and moments until it ends cannot be restored",
     "`varve volume list` shows what is left of it."},
    {kComparing, "comparing", kWarning, kUnprotects, "in-doubt",
     "After a crash, {} is being compared with its history, and new moments are refused until that ends",
     "It goes on by itself while the splitter runs. `varve wait --protected` waits for it."},
    {kStrays, "strays", kWarning, kNone, "", "The journals had writes to {} that may be in no point",
     "`varve rescue --to DIR` gives them back. Once they are not needed, as when the hosts' disks still have "
     "them, run `varve rescue --drop`."},
    {kFewCopies, "few-copies", kWarning, kNone, "degraded",
     "Some writes of {} have fewer copies than the policy asks",
     "They are copied again by themselves, if enough nodes are up."},
    {kSlowed, "slowed", kWarning, kNone, "slowed",
     "The hosts of {} are being slowed, as journals are filling",
     "If the store works, the writes outrun the uplink: see `varve plan --measure`."},
    {kCollectionFailing, "collection-failing", kProblem, kNone, "gc-failing",
     "Garbage collection fails, so the store only grows",
     "Mend what the error names. It is tried again by itself, or at once by `varve gc`."},
    {kUpkeepNodeUnused, "upkeep-node-unused", kWarning, kNone, "",
     "The last collection did without the upkeep node, so the store holds more garbage",
     "Start `varve upkeep` of this release at store.upkeep_node, or remove that setting."},
    {kJournalFilling, "journal-filling", kWarning, kNone, "",
     "The journal of {} is full enough to slow hosts", "Size it with `varve plan --measure`."},
    {kLagging, "lagging", kWarning, kNone, "", "The lag of {} is unknown, or over five minutes",
     "If it does not drain, the writes outrun the uplink: see `varve plan --measure`."},
});

constexpr bool has_each_cause_in_order() {
  for (size_t index = 0; index < kCauses.size(); ++index) {
    if (static_cast<size_t>(kCauses.at(index).cause) != index) return false;
  }
  return kCauses.back().cause == kLagging;
}
static_assert(has_each_cause_in_order());

}  // namespace

std::span<const CauseText> all_causes() { return kCauses; }

const CauseText& text_of(Cause cause) { return kCauses.at(static_cast<size_t>(cause)); }

std::string_view severity_name(Severity severity) {
  if (severity == kOk) return "ok";
  return severity == kWarning ? "warning" : "problem";
}

}  // namespace varve
