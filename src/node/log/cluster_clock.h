// The time that labels records: the median of the nodes' wall clocks, carried between rounds of readings on
// the monotonic clock. It judges no label. It says what the clocks read, and logs keep that for their readers
// (stored/format/clock_readings.h). outside_clocks.cc has the store's and the hosts' part, clock_skew.cc what
// is no fault, and clock_exchange.cc what other machines remember. See docs/design/time.md.
#pragma once

#include "clients/net/rpc.h"
#include "clients/s3/object_store.h"
#include "node/log/clock_exchange.h"
#include "node/log/echoes.h"
#include "node/log/host_clocks.h"
#include "node/log/peer_messages.h"
#include "node/log/unlogged_steps.h"
#include "protocol/directory.h"
#include "stored/format/group_state.h"

namespace varve {

struct HeardClock {
  ClockWord word;
  Instant asked;
  Instant answered;
};

class ClusterClock {
 public:
  static constexpr Duration kLongestPause = 10s;  // Between two rounds.

  ClusterClock(NodeName self, uint64_t life, Directory& directory, RpcClient& rpc, ObjectStore* store,
               Echoes& echoes, MachineMemory memory);

  void serve(RpcServer& server);

  Timestamp time() const { return Timestamp(now().time_since_epoch() + offset_); }

  // For a message that is about to leave.
  ClockSample sample();

  // Another machine has had a message with this date: see echoes.h.
  void hear_echo(uint64_t life, Duration date);

  // If not, time() is this node's word alone, and must label nothing: the node has just started, or its
  // machine may have stood still or leapt.
  bool is_checked() const;
  Task<> wait_until_checked();

  // Most of all nodes have borne it out, and none of those that answer disputes it.
  bool is_agreed() const;

  // Call it before a host's frame is labelled. No write is made after its label, so a host's clock that has
  // gained shows a pause of this machine, or a step of its own.
  void hear(const std::string& host, Timestamp sent, Duration lead_at_most);

  // Call it before a record is committed. A copy read its clock between the label and now. If it shows
  // another time, one of the two machines is off, and this clock is not checked until a round has said which.
  void hear_copy(const NodeName& node, Timestamp label, Timestamp answered);

  // Throws kUnavailable unless the checked clock refuses just the times that `log` does.
  Task<> confirm(GroupState log);

  // Later times of `log` must not be served yet: the hosts show a lead on which the store has yet to speak,
  // or `log` lacks the verdict. A store that does not answer is not waited for.
  std::optional<Timestamp> unjudged_after(const GroupState& log);

  // Whether `log` lacks the present reading.
  bool has_news_for(const GroupState& log) const;

  // The present reading, for the next record of `log`, which is labelled `time`.
  ClockReading read_for(const GroupState& log, Timestamp time) const;

  // What `log` must have as its `unconfirmed_after` before its next record. It is set while the hosts object
  // to this clock, and the store has not spoken on that. Or while the store does, and most nodes have not.
  std::optional<Timestamp> unconfirmed_after(const GroupState& log) const;

  // A node that reaches the others finds a pause of its own within this time.
  Duration time_to_notice() const;

  // When most nodes last bore this clock out, if that is longer ago.
  std::optional<Timestamp> overdue_since() const;

  // Reads the other nodes, unless most have borne this clock out since `label`.
  Task<> compare_after(Timestamp label);

  ClockWord word() const;

  // If the clock that gave that word is wrong, or was at `label`: when it was last known to be right. That is
  // `fallback` if its node has restarted since.
  std::optional<Timestamp> wrong_since(const HeardClock& heard, Timestamp label, Timestamp fallback) const;

  // Whether most nodes show that this machine has neither stood still nor leapt since `label`. Going back to
  // a snapshot with its memory does the one or the other.
  Task<bool> has_run_since(Timestamp label);

  // If this machine may have gone back to a snapshot with its memory since `label`: a time from before that.
  // Another clock has then gained on its own, it has not run for seconds, or it has forgotten a message.
  std::optional<Timestamp> standstill_since(Timestamp label) const;

  // Looks for such signs in the store's last date, and on each node that it has not asked since `label`.
  Task<> ask_witnesses(Timestamp label);

  // See HostVotesRequest.
  std::map<std::string, bool> host_votes(Duration lead) const;

  // Notified after each round.
  Signal& compared() { return compared_; }

  // This node's wall clock, less the cluster's. In a dispute, less the one that is furthest from it.
  Duration own_error() const;

 private:
  // A node's wall clock.
  struct Peer {
    Duration offset{};  // From our monotonic clock. It stays until a round trip rules it out.
    Duration round_trip{};
    uint64_t life = 0;
    Duration over_steady{};   // From its own monotonic clock. Only a step changes that.
    bool keeps_pace = false;  // That monotonic clock has run evenly with ours.
    LeadBounds possible;      // The offsets that the last round trip leaves open.
    LeadBounds steady;        // The same for its monotonic clock, by the earlier round trips too.
    Instant read_at = now();
    Duration skew{};                    // Its lead over the cluster's time, when it last agreed.
    std::optional<Instant> changed_at;  // It has stepped or parted from ours since.
    bool is_undecided = false;          // It only stands for the other side of a dispute.

    void follow(const Peer& before);
    Peer without_skew(Duration time) const;
  };
  using Round = std::map<NodeName, Peer>;

  // A copy's answer that fitted.
  struct Witness {
    NodeName node;
    Timestamp label;
    Timestamp answered;
  };

  // The last time that the store was asked about a lead of the hosts.
  struct Search {
    Duration lead{};  // Zero if its answer no longer counts.
    Instant began;
    Instant ended;
    bool has_failed = false;
  };

  // What has passed between this process and another node.
  struct Exchange {
    Duration checked{};  // These two are for the next ClockRequest.
    uint64_t reports_tag = 0;
    Instant looked_at = Instant::min();  // By ask_witnesses().
    Instant even_at = Instant::min();    // The same, if that node's clock had not gained.
    uint64_t unanswered = 0;             // Readings in a row.
  };

  struct Standstill {
    Timestamp after;
    Instant noticed;
  };

  struct StoreClock {
    Duration greatest{};  // Its greatest recent offset,
    Instant greatest_at;  // and when that was read.
    Instant read_at;
  };

  Task<> run();
  Duration between_rounds() const;
  void raise_alarm();
  Task<> watch();
  void watch_store();
  void note_awake();
  void note_standstill(Instant after);
  std::optional<Outage> last_standstill() const;
  Task<bool> do_hosts_share(Duration lead);
  Task<ClockReply> read_clock(RpcClient& rpc, NodeName node, Duration patience);
  Task<> ask_witness(RpcClient& rpc, NodeName node, Peer known);
  Task<Round> read_clocks(std::vector<NodeName> nodes);
  Peer update(const NodeName& node, Peer read, Duration earliest);
  void follow_skew(Round& round, size_t listed);
  void note_skews(const Round& round, bool is_borne_out);
  Duration widest_skew() const;
  Task<> compare(Round round, size_t listed);
  Task<std::optional<LeadBounds>> ask_store();
  Task<> follow_outside();
  Duration proven_lead(LeadBounds hosts) const;
  bool was_sought(Duration lead) const;
  std::vector<Outage> unplaced_with_news(GroupState log) const;
  Task<std::optional<bool>> does_store_back(LeadBounds hosts);
  bool rules_out(LeadBounds bounds, Duration lead) const;
  OutsideLeads read_outside();
  void move_to(Duration offset, const Round& round);
  void note_event();
  void note_outside();
  void weigh_objection();
  void note_verdict(Duration lead);

  NodeName self_;
  Directory& directory_;
  RpcClient& rpc_;
  ObjectStore* store_;
  Echoes& echoes_;
  Duration offset_;
  Duration margin_{};  // How far a round trip may have left `offset_` off.
  Instant started_ = now();
  Instant awake_ = now();
  Instant upset_at_ = now();     // The last stall, or sign that any clock does not keep pace.
  bool backed_by_most_ = false;  // Most of the listed nodes have once agreed with it.
  bool has_time_ = false;        // `offset_` is more than its own clock's word.
  uint64_t alarms_ = 1;          // Each is answered by a round that begins after it.
  uint64_t answered_ = 0;
  Round peers_;
  HostClocks hosts_;
  std::map<std::string, Instant> false_alarms_;  // By host.
  std::map<NodeName, Duration> odd_copies_;      // The offsets of those whose answers have raised an alarm.
  std::optional<Witness> witness_;
  Duration dispute_{};         // See own_error().
  Timestamp borne_out_;        // When the last round began in which most of all nodes agreed with this one.
  bool is_contested_ = false;  // The last round was no such one, and had a clock that differs.
  std::optional<Outage> last_pause_;  // From the last such round before it, until the time was put right.
  std::optional<Standstill> standstill_;
  std::map<NodeName, Exchange> exchanges_;  // Entries are never erased.
  std::optional<Instant> forgotten_after_;  // By the last echo that it did not know.
  Semaphore witness_turn_{1};
  std::optional<StoreClock> store_clock_;
  bool is_behind_store_ = false;  // The store's clock has gained, and most nodes have not been read since.

  // Since the last round that changed nothing:
  Timestamp confirmed_;      // When that began.
  bool has_parted_ = false;  // Another node's monotonic clock has gained or lost on ours.
  bool has_leapt_ = false;

  ClockReading reading_;
  Instant event_at_ = Instant::min();  // The last move or dispute. Outside clocks must be read again then.
  Instant outside_noted_at_;
  uint64_t error_version_ = 0;  // The last reading that ended an error, and when that may have begun.
  Timestamp error_after_;
  Duration outside_rival_{};    // A lead that both the store and the hosts have shown,
  uint64_t rival_version_ = 0;  // the reading that first had it,
  Timestamp rival_after_;       // and when it may have begun.
  bool is_shared_ = false;      // Several hosts have shown it, so it needs no store.
  std::optional<Search> poll_;  // The last time that other nodes were asked about their hosts.
  std::optional<Search> search_;
  Duration objection_{};    // A lead of the hosts on which the store has not spoken.
  Duration judged_lead_{};  // The last one on which it has.
  Timestamp judged_at_;     // When there last was no objection. Zero after a start or a step.
  Signal alarmed_;
  Signal compared_;
  UnloggedSteps steps_;
  Scope tasks_;
};

}  // namespace varve
