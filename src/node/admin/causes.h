// Everything that can need an operator's attention, with what is said about it. A group's state, `status`,
// `doctor`, the metrics and the console all take their words from this table.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace varve {

enum class Severity : uint8_t { kOk, kWarning, kProblem };

// The gravest first. That is the order of the list, and a group has the state of its first cause with one.
enum class Cause : uint8_t {
  kEncryption,
  kNoLeader,
  kFenced,
  kOutrun,
  kBucketEmptied,
  kDoubt,
  kGap,
  kGivenUp,
  kSplitterRevoked,
  kSplitterSilent,
  kSplitterStopped,
  kVolumeFailed,
  kEtcdDown,
  kStoreFailing,
  kShippingFails,
  kVerifyFailed,
  kDamage,
  kMistakeCaught,
  kLifecycleRule,
  kLocksNotRenewed,
  kRevocationsUnread,
  kDrillFailed,
  kDiskFailed,
  kNodeDown,
  kEtcdMemberDown,
  kNodeWithoutEtcd,
  kBookmarksFail,
  kDrillOverdue,
  kClockWrong,
  kTimesRefused,
  kPacketLoss,
  kNodeSlow,
  kHostTrouble,
  kVolumeRefused,
  kCertificateExpiring,
  kWebhookFailing,
  kHostIdle,
  kUnanswered,
  kRollingBack,
  kFirstCopy,
  kComparing,
  kStrays,
  kFewCopies,
  kSlowed,
  kCollectionFailing,
  kUpkeepNodeUnused,
  kJournalFilling,
  kLagging,
};

enum class Effect : uint8_t {
  kNone,
  kUnprotects,     // The groups that it touches are not protected,
  kStopsShipping,  // and nothing of theirs reaches the store.
};

struct CauseText {
  Cause cause;
  std::string_view name;  // In JSON and in the metrics. Users depend on it.
  Severity severity;
  Effect effect;
  std::string_view state;  // Of the groups that it touches. Empty if it leaves their state alone.
  std::string_view fact;   // `{}` stands for its subjects: hosts, nodes, volumes or groups.
  std::string_view remedy;
};

std::span<const CauseText> all_causes();
const CauseText& text_of(Cause cause);
std::string_view severity_name(Severity severity);

}  // namespace varve
