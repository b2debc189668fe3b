// One entry of a group's log.
#pragma once

#include <array>
#include <optional>

#include "base/util/bytes.h"
#include "base/util/codec.h"
#include "base/util/ids.h"
#include "base/util/range.h"
#include "base/util/time.h"
#include "stored/format/origin_change.h"

namespace varve {

constexpr uint64_t kMaxWriteSize = 32 * kMiB;
constexpr uint64_t kMaxVolumeSize = uint64_t{1} << 50;

// The numbers are stored.
enum class RecordKind : uint8_t {
  // From a volume's splitter, each with the next WriteId.
  kWrite = 1,    // `payload` goes at `offset`.
  kZero = 2,     // `length` bytes at `offset` become zeros.
  kResize = 3,   // The size becomes `length`. What is cut off is gone, and what is added is zeros.
  kSynced = 4,   // The first copy or the resync is complete: history equals the primary again.
  kLapse = 5,    // History no longer equals the primary, so a gap opens. Payload: Lapse, or none.
  kVouch = 6,    // Payload: Vouch.
  kDetach = 7,   // A clean stop: every acknowledged write is in the log. Payload: Detach, or none.
  kChecked = 8,  // Payload: Checked.
  kStep = 9,     // Its next `length` records enter the log together. If `offset` is 1, another part follows.

  // From the leader.
  kTick = 16,      // Moves time on.
  kSnapshot = 17,  // Payload: the whole GroupState. It opens each epoch, and only here may positions jump.
  kAttach = 18,    // Payload: Attach. Adds the volume, or fences its last session.
  kAssign = 19,    // Payload: the name of the host that may attach the volume from now on.
  kRetireWithGap = 20,  // As kRetire, but the moments that it would withhold become a gap. No longer written.
  kGiveUp = 21,         // Later moments no longer wait for the volume's splitter to vouch, and are unproven.
  kRetire = 22,         // The volume leaves the group. Payload: a Session that may go on serving it, or none.

  kRollBack = 24,    // Payload: RollBack. No moment is a point until each of its volumes has gone back.
  kRolledBack = 25,  // The volume has gone back.
  kCompared = 26,    // Payload: Compared.
};

// What a write's content looks like to its leader. The numbers are stored.
enum class Texture : uint8_t {
  kUnknown,  // It is zeros, or an earlier release wrote it.
  kPlain,
  kDense,  // One of the next two. The volume's next write that has either speaks for this one too.
  kCompressed,
  kEncrypted,
  kCommit,  // Plain, and a part of a file system's commit.
};

// A place in one log. Two logs that have the same mark are equal up to it.
struct LogMark {
  Position position;
  uint64_t hash = 0;  // Zero if it is not known, as for the records of releases up to 0.3.0.

  bool contradicts(const LogMark& other) const {
    return position == other.position && hash != other.hash && hash != 0 && other.hash != 0;
  }
  bool operator==(const LogMark&) const = default;
};

struct Record {
  RecordKind kind = RecordKind::kTick;
  Position position;
  Timestamp time;  // Rises strictly along a log, so a time names a prefix.
  VolumeId volume;
  WriteId write;
  uint64_t offset = 0;
  uint64_t length = 0;
  bool is_copy = false;   // A write or zero of a first copy or resync, not of the application.
  uint64_t checksum = 0;  // Of the payload, by whoever made the record. Verified at every hop.
  Bytes payload;
  uint32_t uncommitted = 0;  // How many records before this one were uncommitted when it was made.
  std::optional<uint64_t> expanded_checksum;  // If set, the payload is compressed: see lz4_record.h.
  Texture texture = Texture::kUnknown;
  uint64_t hash = 0;  // Of this record and of the hash before it, so of the whole log up to here.

  // So many of its volume's records just before it are routine, and the last of them has this write hash
  // (write_chain.h). So it can follow its volume's last change even if no copy has them any more.
  uint32_t routine_before = 0;
  uint64_t routine_hash = 0;

  LogMark mark() const { return {position, hash}; }
  uint64_t hash_after(uint64_t parent) const;

  // False if it is the next record after `before` in another log only.
  bool may_follow(const LogMark& before) const {
    return position != before.position + 1 || before.hash == 0 || hash == 0 ||
           hash == hash_after(before.hash);
  }

  bool changes_content() const {
    return kind == RecordKind::kWrite || kind == RecordKind::kZero || kind == RecordKind::kResize;
  }
  bool is_routine() const { return kind == RecordKind::kChecked || kind == RecordKind::kVouch; }
  bool is_intact() const { return varve::checksum(payload) == checksum; }

  // About what it takes in a journal or a message.
  size_t footprint() const { return payload.size() + 64; }
  size_t expanded_footprint() const { return expanded_checksum ? length + 64 : footprint(); }
};

// Compression does not change it, and it is never zero.
inline uint64_t Record::hash_after(uint64_t parent) const {
  const std::array<uint64_t, 9> words = {parent,
                                         (static_cast<uint64_t>(kind) << 1) | (is_copy ? 1 : 0),
                                         position.value,
                                         static_cast<uint64_t>(time.time_since_epoch().count()),
                                         volume.value,
                                         write.value,
                                         offset,
                                         length,
                                         expanded_checksum.value_or(checksum)};
  return varve::checksum({reinterpret_cast<const uint8_t*>(words.data()), sizeof words}) | 1;
}

inline size_t footprint_of(std::span<const Record> records) {
  size_t bytes = 0;
  for (const Record& record : records) bytes += record.footprint();
  return bytes;
}

struct Attach {
  std::string volume;
  std::string host;
  Session session;
  uint64_t size = 0;  // Used only for a new volume.
  uint64_t attachments = 0;
  uint64_t lineage = 0;  // See host/splitter/lineage.h.
  Unused primary;
  Timestamp last_seen;    // By its splitter. It stands in for the `clean_at` that a state of 0.1.0 lacks.
  uint64_t state_id = 0;  // Names the splitter's state directory. Zero before 0.4.0.
  std::optional<OriginChange> origin_change;
  std::vector<std::string> no_longer_named;  // Awaited volumes that its splitter has been started without.
  bool awaits_promises = false;              // See bypass_rule.h. No splitter up to 0.5.0 does.

  // The last splitter of its state directory has ended on this machine, and had no order to bypass.
  bool was_not_bypassed = false;
};

// The splitter says that every write it has acknowledged up to now is in the log.
struct Vouch {
  // If it may later go on alone: the newest log time that it has heard of. Moments after that stay
  // unsettled until its next vouch. If not set, it promises never to go on alone.
  std::optional<Timestamp> until;

  // It says so on the word of the journals alone, and is still comparing its primary with history.
  bool rechecks = false;

  // It has started, or its host has stood still, since its last vouch. So it may be a snapshot of a splitter
  // that went on alone, and it cannot speak for the time in between.
  bool was_away = false;

  // If an operator may later order a bypass: the newest log time that it has heard of. See bypass_rule.h.
  std::optional<Timestamp> may_bypass_after;

  // Its recheck has ended, and has compared every byte, also those that were overwritten before their turn.
  bool has_compared_all = false;

  // Nothing unchecked of its disk has been read or copied, or else a restore or a standby had verified that.
  bool used_only_checked = false;
};

struct Detach {
  // If the splitter may go on alone, it may start alone too. So later moments wait for its next vouch.
  bool holds_later_moments = false;

  bool is_replaced = false;  // It hands its clients over to a splitter that is about to attach.
};

// Every write up to this one is durable on the primary.
struct Acknowledged {
  WriteId write;
  Range page;             // A sample of that write, or empty,
  uint64_t checksum = 0;  // and its checksum.
};

// The splitter has just found no sign that anyone else writes its primary.
struct Checked {
  WriteId noted;  // Its state directory durably knows of this write, so one that does not is an old copy.
  Position unused_synced;
  Timestamp withdrawn_until;  // It takes back its promises to rollbacks whose deadlines are no later.
  Unused overwritten;
  Unused host_time;
  std::optional<Acknowledged> acknowledged;  // A splitter before 0.4.0 does not say.
  uint64_t whole_disk = 0;  // A checksum of its primary's identity, unless that is being filled or checked.
  std::optional<Timestamp> no_bypass_until;  // See bypass_rule.h. A splitter up to 0.4.0 does not say.
  bool used_only_checked = false;            // As in Vouch.
};

// Someone else has changed the primary, or put another in its place.
struct OutsideChange {
  Timestamp after;          // It was last seen unchanged then.
  bool while_away = false;  // No splitter ran, so it was also after the last that the log has heard.
  std::optional<Timestamp> unseen_since;  // A write that left no trace may be as old as this.
  bool may_precede_silence = false;  // Records that had waited through a cut may have arrived just before.
  bool is_counted_on = false;        // `after` takes the log's time to have run on since it was last heard.
};

// The gap begins at the last settled moment, unless the splitter has found that a recovery lost writes.
struct Lapse {
  bool found_by_recheck = false;  // It begins where the recheck's doubt did.
  bool found_loss = false;        // It begins where the volume's doubt did, even if it was given up.
  std::optional<OutsideChange> outside_change;  // It begins before that.

  // It does not know what the last splitter did. The moments that waited for that one are withheld.
  bool cannot_vouch = false;
  bool forestalls_comparison =
      false;  // The copy erases what one was to look for, so all since the last is suspect.

  // Set by the leader. Settled moments up to here are withheld, whatever the splitter says, and are no gap.
  std::optional<Timestamp> spares_until;

  bool differs = false;  // The primary was found to differ from history, so the moment before is pinned.

  // The splitter has bypassed the log, with all its volumes of the group. The gap begins no later than this.
  std::optional<Timestamp> bypassed_at;

  // For a disk that is served on the word of `protect --from`: see host/splitter/origin_disk.h.
  bool is_unchecked = false;       // Moments from here on are unproven until the check ends.
  bool fails_check = false;        // It begins where that check did.
  uint64_t unfilled_disk = 0;      // As Checked's `whole_disk`, of one that is being filled.
  Position origin;                 // In its first lapse: the point of this volume that it is to hold.
  bool abandons_check = false;     // Part of it can never be compared, so the moments so far stay unproven.
  bool checked_each_read = false;  // With `fails_check`: the moments that were exact stay so.

  // With `bypassed_at`: the log has every write that was acknowledged before then, which ends a doubt.
  bool has_lost_nothing = false;
};

// The decision to take volumes back to an earlier point, which stays retained until all of them have gone.
struct RollBack {
  uint64_t token = 0;  // Random.
  Position target;
  Timestamp target_time;
  std::vector<VolumeId> volumes;
};

// What a comparison of a volume's primary with its history has found.
struct Compared {
  Timestamp began;
  uint64_t differing = 0;      // Bytes of history that are not the primary's.
  uint64_t damaged = 0;        // The same for those that cannot be read.
  bool is_complete = false;    // It has covered the whole volume.
  bool has_read_data = false;  // It has read history's bytes, and not only their checksums.
  bool is_repaired = false;    // What it has found is about to be copied again.
};

inline Record make_record(RecordKind kind, Bytes payload = {}) {
  return {.kind = kind, .checksum = checksum(payload), .payload = std::move(payload)};
}

inline Record make_write(uint64_t offset, Bytes content) {
  Record record = make_record(RecordKind::kWrite, std::move(content));
  record.offset = offset;
  record.length = record.payload.size();
  return record;
}

inline Record make_resize(uint64_t size) {
  Record record = make_record(RecordKind::kResize);
  record.length = size;
  return record;
}

inline Record make_zero(uint64_t offset, uint64_t length) {
  Record record = make_record(RecordKind::kZero);
  record.offset = offset;
  record.length = length;
  return record;
}

}  // namespace varve
