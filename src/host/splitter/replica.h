// One volume on its host: the primary, what is noted about it, and the path of its writes.
// Its start is in replica_start.cc, and its checks while it runs in replica_checks.cc.
#pragma once

#include "host/splitter/host.h"
#include "host/splitter/origin_disk.h"
#include "host/splitter/proof.h"

namespace varve::splitter {

// What needs an operator on the host, the most pressing first.
enum class Trouble : uint8_t {
  kRollback,
  kWrongDisk,
  kUnnamed,
  kFill,
  kCopy,
  kState,
  kOtherWriter,
  kBadSector,
  kComparison,
  kMachine
};

class Replica {
 public:
  Replica(Host& shared, VolumeName of, Primary& on);

  // Loads the note, and sees whether the primary is as it was left.
  Task<> open();

  // Makes everything dirty: history is not to be taken for a mirror of this primary.
  void distrust(Objection why);

  // Nothing shows that the primary differs from history, and nothing proves that it does not. It lasts from
  // the next save of the note.
  void ask_for_comparison(std::string_view why);
  void end_recheck();  // All of the primary has been compared.

  // After a crash, sees whether the primary is as the log says. Returns the ranges in which it may lawfully
  // differ, the newest first. `view` is of our own attachment.
  Task<std::vector<Range>> judge_primary(const VolumeView& view, Duration patience);

  // History equals the primary, but for what is dirty.
  void trust() { reconciled_ = true; }
  bool is_reconciled() const { return reconciled_; }

  bool is_last_splitter_dead(const VolumeView& view) const { return proof_.is_last_splitter_dead(view); }

  // Reads the known pages and the traces again, and saves them in the note.
  Task<> checkpoint();

  // The same, for a caller that has more to note, and then saves the note itself.
  Task<> take_stock();

  // A cheap check that nobody else writes the primary. Checkpoints make it too, and read some pages.
  Task<> look();

  // The log has passed `time` by now.
  void hear_time(Timestamp time);
  CleanCheck clean_now() const;

  // What the log's time was then, or less. Either of the host's clocks may have stood still since, and the
  // log's may have stepped.
  struct HostTime {
    Instant steady;
    Timestamp wall;
    CleanCheck earlier;  // From before the log was last out of reach.
  };
  Timestamp log_time_at(HostTime then) const;

  // It is logged, and the cluster's status shows the most pressing. An empty text ends it.
  void note_trouble(Trouble kind, std::string text);
  std::string trouble() const { return troubles_.empty() ? "" : troubles_.begin()->second; }

  // The primary will be written with no record of where.
  void give_up_history();

  // Called when a look or a checkpoint has found another's write, and made everything dirty.
  std::function<void()> on_outside_write;

  // Awaited before the log is told that history equals the primary again.
  std::function<Task<>()> before_synced;

  Host& host;
  const VolumeName name;
  const DiskTerms terms = host.terms_of(name);
  Ledger ledger;
  Sentry sentry;
  OriginDisk origin;
  Primary& primary = origin;
  WritePath path;
  bool is_held = false;  // Its application does not write it alone yet, so no moment may be a point.
  bool has_another_primary = false;     // Than the note was written for.
  bool was_changed_while_away = false;  // As this start has found.
  Timestamp asked_at;                   // When the last attachment was asked for, by the host's clock.
  bool was_attached_in_rollback = false;
  std::optional<OriginChange> origin_change;  // For the next attachment.
  bool began_origin_change = false;           // This process has made that one.

  // When each point was first asked for, by the group and the volume's last record then.
  std::map<std::tuple<GroupId, WriteId, std::string>, Timestamp> pins_asked;

  // Its start has followed the primary where a write that the journals lost would look like an early
  // one. The next vouch says so.
  bool may_have_hidden_a_loss = false;

  bool has_compared_all = false;  // As in Vouch, of the last recheck.
  uint32_t other_writer = 0;      // A process that has the primary open for writing.
  Timestamp withdrawn_until;      // For the next Checked.

  // Another program could write the primary then, and the log has yet to save that.
  struct Shared {
    Instant from;
    Instant to;
    bool operator==(const Shared&) const = default;
  };
  std::optional<Shared> shared;

  // The time of its last vouch there, unless history lacked something then or has been distrusted since.
  std::optional<Timestamp> vouched_in_etcd;

 private:
  struct Heard {
    Timestamp time;
    Instant at;
    bool stands_still = false;
  };

  void carry_out(const Verdict& verdict);
  void date_outside_change(const VolumeView& view);
  Task<Traces> check_traces();
  void heed_other_programs(const Traces& traces, Instant asked);
  void admit_outside_write(Timestamp after);

  bool reconciled_ = false;
  bool is_note_outdated_ = false;
  bool is_change_undated_ = false;  // This start has found one, and has not heard the log since.
  Proof proof_;
  std::optional<Heard> heard_;
  CleanCheck clean_;
  uint64_t outside_writes_ = 0;
  uint64_t closes_ = 0;
  Instant next_comparison_ = Instant::min();  // For a program that keeps the primary open.
  std::map<Trouble, std::string> troubles_;
  LastLookFile last_look_;
  Semaphore checkpointing_{1};
};

}  // namespace varve::splitter
