// Keeps one volume attached to its group's log, and its history equal to its primary. Its start and its
// stop are in protection.cc, and the rest in the other files protection_*.cc.
#pragma once

#include "host/splitter/session_opener.h"

namespace varve::splitter {

class Protection {
 public:
  explicit Protection(Replica& replica);
  Protection(const Protection&) = delete;
  Protection& operator=(const Protection&) = delete;
  ~Protection();

  // Returns once the volume may be served. A volume that this host has protected before waits for the
  // cluster for as long as it takes, unless its group lets it go on alone.
  Task<> start();

  // Returns why the volume can be served no longer.
  Task<Error> wait_for_failure();

  // Leaves everything so that the next start has nothing to do, as far as the cluster answers.
  Task<> stop();

  // Call it before stop(), and the log is told that the stop is a handover. A volume that is not kept will
  // not start alone, so that it holds back no moment of its group.
  void expect_successor(bool is_kept) {
    is_replaced_ = is_kept;
    if (!is_kept) stays_until_ = Instant::max();
  }

  // Returns once the log knows that this splitter will not go on alone, whatever its group allows. That lasts
  // for a few seconds, in which its volume can be retired or moved with no moment left in doubt.
  Task<> promise_to_stay();

  // Or tells the log more about the one that is open. Without a log, the next attachment does.
  void open_gap();

  // While it is held, its first copy does not end, or else a gap is open.
  void hold(bool is_held);

  // For ranges that history has wrong: records a gap, and returns once they have been copied.
  Task<> correct(const std::vector<Range>& ranges);

  // Resizes the volume inside a gap, since history has zeros where the added room holds `data`.
  Task<> grow_over(Range data, uint64_t size);

  // For ranges that history has right, but stored badly: sends them again, with no gap.
  Task<> resend(std::vector<Range> ranges);

  Task<> wait_until_mirrored();

  // Whether writes are logged, and history holds all of the primary.
  bool is_mirrored() const { return replica_.path.logging_period() && !has_to_copy(); }

  // And no copy is unfinished, on this host's disk either.
  bool is_protected() const { return is_mirrored() && history_ == History::kWhole; }

  // It has failed, or passes through for good.
  bool has_ended() const {
    return replica_.path.failure() || (replica_.path.passes_through() && !awaits_word_);
  }

  // For bypass.cc. A volume that goes alone attaches again, and then reports the bypass.
  bool takes_writes() const;
  bool may_bypass() const;
  std::optional<Timestamp> log_time() const;  // Now, or less.
  Task<> until_log_answers();
  void go_alone();

  VolumeId volume() const { return opener_.volume(); }
  Session session() const { return opener_.session(); }

 private:
  static constexpr Duration kGlance = 100ms;
  static constexpr Duration kVouchEvery = 400ms;
  static constexpr Duration kCheckpointEvery = kNoteLasts / 3;
  static constexpr Duration kPatience = 15s;

  // It only ever moves down this list. After a crash, a splitter does not know which write it acknowledged
  // last until it has joined the log again.
  enum class Stage : uint8_t {
    kRecovering,       // Starting after a crash.
    kServingUnjoined,  // Started alone after a crash, and has not reached the log since.
    kStarting,         // After a clean stop, or having just joined.
    kServing,
  };

  // What the log has been told of the volume's history.
  enum class History : uint8_t {
    kWhole,
    kAwaitsCopy,  // It is in a first copy or a gap, until a kSynced.
  };

  bool has_to_copy() const { return replica_.ledger.dirty().any() || !note_.added_data.empty(); }
  bool is_serving() const { return stage_ == Stage::kServingUnjoined || stage_ == Stage::kServing; }
  bool knows_last_write() const { return stage_ >= Stage::kStarting; }

  void begin_looking();
  void begin_upkeep();
  Task<> glance();
  Task<> live();
  Task<bool> try_again_after(Error error);
  Task<> start_alone();
  Task<> end_protection();
  Task<> join();
  bool admit_differences(VolumeView& view);
  Task<> until_log_fails();
  Task<> stay();
  Task<> until_allowed_to_go_alone();
  Task<> vouch();
  Task<> vouch_in_etcd();
  bool can_end_doubt_before_gap(const VolumeState& volume) const;
  Task<> repeat_vouch_of_etcd();
  Task<> keep_copying();
  Task<> copy();
  Task<> wait_for_calm();
  Task<> name_the_way_back();
  Task<> keep_looking();
  void report_check();
  Task<> send_check(Acknowledged acknowledged);
  Task<> save_and_serve();
  void lapse(std::optional<Timestamp> heard_before_bypass = {});
  void leave();
  void fail(const Error& reason);
  void note_acknowledged();
  bool may_start_alone() const;
  bool has_stood_still() const;
  Duration patience() const;
  std::optional<UnreportedBypass> unreported_bypass() const;
  bool can_ask_to_bypass(const WriteReply& progress) const;
  Timestamp no_bypass_until() const;
  void promise_on_demand();

  Replica& replica_;
  Note& note_;
  SessionOpener opener_;
  std::unique_ptr<Attachment> log_;
  Stage stage_ = Stage::kRecovering;
  History history_ = History::kWhole;
  uint64_t admitted_ = 0;             // The ledger's generation when history_ was last worked out.
  Vouch promised_;                    // The last one that the log has saved.
  bool was_away_ = true;              // As in Vouch.
  std::optional<Duration> log_lead_;  // The log's clock was at most so far ahead of ours at that vouch.
  WriteId reported_;                  // What the last kChecked said the state directory has,
  Instant reported_at_;               // and when.
  Duration calm_{};                   // How long the primary had to behave before the last gap closed,
  std::optional<Instant> calm_at_;    // and when that was.
  std::optional<Replica::HostTime> alone_since_;
  Instant stays_until_;
  Instant withdrawn_at_;  // No vouch that takes going alone back can be saved after this.
  bool is_replaced_ = false;
  bool has_changed_disks_ = false;     // The log last heard of another primary, when this one attached.
  bool has_found_difference_ = false;  // As `differs` in Lapse, until the way back has been named.
  bool awaits_word_ = false;           // It passes through, and has not yet heard whether its group is back.
  Signal changed_;
  Scope resending_;  // These two use log_.
  Scope reporting_;
  Scope noting_failure_;
  Scope life_;
  Scope budget_;
};

}  // namespace varve::splitter
