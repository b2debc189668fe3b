// What a splitter keeps on disk about one volume, and what it may conclude from that when it starts.
#pragma once

#include "host/splitter/dirty_map.h"
#include "host/splitter/sighting.h"
#include "protocol/log_messages.h"
#include "protocol/origin_messages.h"

namespace varve::splitter {

// A running splitter saves its note at least this often, and writes to no primary on an older one.
constexpr Duration kNoteLasts = 30s;

// See recheck.h.
struct Recheck {
  uint64_t reached = 0;
  bool found_difference = false;
  bool has_every_sum = false;  // Of what has been overwritten before its turn.
};

// See recheck.h.
struct Comparison {
  bool is_asked_for = false;       // Whatever the schedule says.
  uint64_t reached = 0;            // Of the one that is under way,
  std::optional<Timestamp> began;  // and when it began, on the log's clock.
  bool is_due_again = false;       // Once that one has ended.
  bool has_cause = false;          // Another program may have written, and it is not merely the weekly one.
  Range unread;                    // It covers what was passed over, since the primary could not be read.

  // What has been compared so far counts no longer.
  void ask() { *this = {.is_asked_for = true, .has_cause = has_cause}; }
};

// See rollback.h.
struct RollbackPromise {
  uint64_t token = 0;
  Timestamp deadline;  // On the log's clock. The rollback cannot begin after it.
  GroupId group;
  VolumeId volume;
  Position target;
  bool is_shared = false;    // Other volumes have a part too, and are not known to have gone back.
  bool has_begun = false;    // This primary has been changed for it, or has finished its part.
  uint64_t declared_as = 0;  // Its token since the log lost that decision.
  Timestamp target_time;     // From the decision. A log that has lost `target` may use that position again.
};

// The numbers are stored.
enum class OriginStage : uint8_t { kEnded, kFilling, kChecking, kRefuted, kAbandoned };

// See origin_disk.h.
struct OriginNote {
  OriginStage stage = OriginStage::kEnded;
  Origin point;
  uint64_t disk = 0;            // A checksum of the identity of the primary that this is about.
  uint64_t map = 0;             // As in its PendingChanges. Zero once the map and the pin are gone.
  uint64_t most_pending = 0;    // A map with more bytes is an old copy.
  bool is_new = false;          // The disk has not been served since.
  bool has_own_writes = false;  // It came with writes that no log has.
  bool has_blind_spot = false;  // A write has replaced bytes that can no longer be checked.
  bool is_verified = false;     // By a restore or a standby, and unchanged until it was first served.

  // On the log's clock. Zero if an earlier format began it, whose check let unchecked bytes through.
  Timestamp check_began;
};

// A `--from` that a state directory has acted on.
struct UsedClaim {
  uint64_t sum = 0;
  Position position;  // What it was resolved to, or zero.
};

// What 0.1.0 kept in place of a Sighting. open_note() turns it into one.
struct Stamp {
  std::optional<Timestamp> modified;
  std::vector<uint64_t> pages;  // The checksum of each of sampled_pages().
};

struct Note {
  std::string primary;  // Its identity.
  uint64_t size = 0;
  std::vector<Session> sessions;  // The last few, each saved before it was first used.
  WriteId acknowledged;           // The log has had this one.
  Watermark synced;               // The primary durably holds every change up to here.
  Stamp stamp;
  Timestamp saved_at;
  DirtyMap::Stored dirty;

  // The primary may hold writes that never went to the log. They lie in what is dirty.
  bool ahead = false;

  // It stopped with every change on the primary, and none in flight.
  bool stopped = false;

  // Set while the log knows that this splitter may go on alone.
  std::optional<Duration> max_stall;

  // Begun, and maybe not finished.
  std::optional<uint64_t> resizing_to;
  std::optional<Position> rolling_back_to;

  GroupId group;  // Whose positions these are.
  Position unused_flushed;
  std::string boot;  // The primary's, at `synced`.
  std::optional<Recheck> recheck;
  bool found_loss = false;  // As in Lapse, until the copy has ended.
  Comparison comparison;
  std::vector<RollbackPromise> rollback_promises;
  Sighting sighting;         // Its traces are from `synced`. Its pages may be later ones, from the tally.
  CleanCheck clean;          // When `synced` was noted.
  uint64_t checkpoints = 0;  // How many there have been.
  std::optional<OutsideChange> outside_change;  // As in Lapse, until the copy has ended.
  bool started_alone = false;                   // Without the log's knowing, until the copy has ended.
  bool has_ended = false;         // The cluster has ended its protection, and left it to this host.
  uint64_t lineage = 0;           // See lineage.h.
  uint64_t replaced_lineage = 0;  // The log's, when that one was drawn.

  // What a resize is adding, if that holds data. It counts as dirty until the dirty map reaches that far.
  Range added_data;

  std::vector<uint64_t> rolled_back;  // The tokens of the last rollback that this primary has finished.

  Unused uncompared_from;

  Unused restored_at;

  std::optional<WriteId> replaced_write;  // The last record of `replaced_lineage`.
  uint64_t claim = 0;                     // A checksum of the `--from` that it was last started with.
  Unused machine;

  // Every acknowledged write is durable on the primary. A splitter before 0.4.0 did not see to that.
  bool is_written_through = false;

  Epoch epoch;  // It has vouched in no later one.

  // After a loss, numbers of writes are used again. `acknowledged` last went back in the session that began
  // at this position, and had reached this write in earlier ones.
  Watermark recount;

  // Set while the log knows that an operator may order this splitter to go on alone.
  bool may_bypass = false;

  OriginNote origin;

  std::optional<CleanCheck> went_alone;  // When it was bypassed, or started alone, until it logs again.

  std::vector<UsedClaim> used_claims;  // The last few, the oldest first. A note of 0.4.0 has only `claim`.

  bool is_part_of_device =
      false;  // The primary is larger than `size`, and only a resize makes the volume grow.

  // When the disk failed the check of its `--from`. It is not served until a rollback, or an operator's
  // consent.
  std::optional<Timestamp> refuted_at;

  // Returns whether that changes anything.
  bool forbid_going_alone() {
    const bool could_bypass = std::exchange(may_bypass, false);
    return std::exchange(max_stall, std::nullopt) || could_bypass;
  }

  // For a primary that is not as it was left: no rollback may overwrite it.
  void forget_rollback() {
    if (!rollback_promises.empty()) rolled_back.clear();
    rolling_back_to.reset();
    rollback_promises.clear();
  }

  std::optional<UsedClaim> find_claim(uint64_t sum) const;
  void use_claim(UsedClaim used);
  void forget_last_claim();

  bool is_ours(Session session) const { return std::ranges::count(sessions, session) > 0; }
};

Bytes seal_note(const Note& note);

// Throws kDamaged, or kFailed for a later release's note.
Note open_note(const Bytes& sealed);

// Why history cannot be taken for a mirror of this primary.
struct Objection {
  std::string_view text;
  bool shows_loss = false;            // The primary has had writes that the log lacks.
  bool shows_outside_change = false;  // The primary is not as the log's last session left it.
  bool outdates_note = false;         // That session ran on after the last look that the note knows of.
};

// Whether the volume's last records in the log are this primary's, even if later ones are lost.
bool log_ends_with_ours(const Note& note, const VolumeView& view);

// Whether the log has heard that a copy of this note durably held a later write.
bool lacks_noted_write(const Note& note, const VolumeView& view);

// `knows_last_write` says that no write was acknowledged after `note.acknowledged`.
std::optional<Objection> object_to_log(const Note& note, const VolumeView& view, bool knows_last_write);

}  // namespace varve::splitter
