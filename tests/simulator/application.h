// One volume on its host, and the application that writes to it.
#pragma once

#include "host/splitter/volume.h"
#include "simulator/estate.h"
#include "simulator/truth.h"
#include "world/sim_primary.h"

namespace varve::sim {

// What someone did to a volume's primary, or to its host's state directory, behind the splitter's back.
struct Meddling {
  Timestamp at;
  std::optional<Timestamp> down_since;  // Of a host that was down,
  std::optional<Timestamp> next_start;  // and its next start.
  Timestamp served_again = Timestamp::max();
  Timestamp safe_until;                   // No gap may take back an earlier point,
  Timestamp found_by = Timestamp::max();  // or a later one than this.

  // The evidence is certain, so a gap must cover the time since.
  bool is_evident = false;

  // If it is: when that gap must have begun. Known once the host has started.
  std::optional<Timestamp> gap_due;

  std::optional<Timestamp> state_of;  // The state directory has gone back to then.
  bool went_back = false;             // The primary has gone back to a snapshot.

  // The host has forgotten all that could show it: its whole state.
  bool is_forgotten = false;

  // It has gone back to before it went on alone, so those writes are on no disk.
  bool forgets_lapse = false;

  // Both disks have gone back to one time between the stop that the log heard last and the next write.
  bool is_as_stopped = false;

  // It need not be found before the weekly comparison.
  bool is_hidden = false;
};

Task<> wait_until_served(splitter::Volume& volume);

bool asks_to_supersede(std::string_view error);

class Application {
 public:
  Application(Estate& estate, const VolumePlan& of);

  // Gives the volume what it holds before it is protected.
  Task<> install();

  // Around each start of the splitter. The second checks what the primary has come back as.
  void before_start();
  void after_start();
  void after_stop();

  // The splitter has asked for `--supersede`.
  void note_refusal(std::string_view why) const;

  // Returns after stop(), once nothing is in flight. Any error from the volume fails the run.
  Task<> run(splitter::Volume& volume, ClusterClient& cluster);
  void stop();

  // Each at most once in a run. The first is for a host that is down, whose primary was `before`,
  // and whose disks may have gone back to the times `state_of` and `primary_of`.
  void note_meddling(const Image& before, std::optional<Timestamp> detached_at,
                     std::optional<Timestamp> state_of, std::optional<Timestamp> primary_of);
  void let_another_program_write();  // Between two bursts.

  Record make_foreign_write();
  Image primary_content() const;
  Timestamp last_saved_was_sent() const { return last_saved_was_sent_; }

  // Whether its host has lost its state, or may take the primary for another's work.
  bool is_confused() const;

  const VolumePlan plan;
  const GroupInfo& group;
  SimPrimary primary;
  VolumeTruth truth;
  std::optional<Meddling> meddling;
  Windows absences;  // From each end of its splitter until it was served again. The first is from the start.
  Windows reboots;   // Those in which its host lost power.
  bool ended_unserved = false;      // A splitter of it ended during the first absence.
  Windows absences_so_far() const;  // With one that is still going on.

 private:
  bool may_lapse() const;
  bool may_lapse_at_start() const;
  Task<> burst(splitter::Volume& volume);
  Task<> commit_steadily(splitter::Volume& volume);
  Task<> change(splitter::Volume& volume, std::optional<Range> where = {});
  Task<> resize(splitter::Volume& volume);
  Task<> remember(ClusterClient& cluster);
  Task<> roll_back(splitter::Volume& volume, ClusterClient& cluster);
  void check_that_nothing_was_written() const;
  void note_wait(Instant since);
  Task<> suffer_another_program();
  Image make_content(Range range);
  Image make_file(size_t length);

  Estate& estate_;
  World& world_;
  const bool rolls_back_ = estate_.plan.harm != Harm::kBeyond && !estate_.plan.short_memory &&
                           !estate_.plan.meddling && world_.chance(0.3);
  std::optional<std::tuple<VolumeId, Position, Image>> keepsake_;
  Timestamp starting_since_;
  std::optional<std::string> boot_;  // Of its host, when it was last served, or else first started.
  std::optional<Timestamp> down_since_ = world_.true_time();
  Timestamp last_saved_was_sent_ = Timestamp::min();
  Timestamp first_served_ = Timestamp::max();
  uint64_t edits_before_start_ = 0;
  bool may_owe_a_rollback_ = false;  // The one command that a start carries on with.
  bool awaits_evident_gap_ = false;  // Until the next start has ended.
  bool awaits_another_program_ = false;
  bool has_started_ = false;
  bool stopping_ = false;
};

}  // namespace varve::sim
