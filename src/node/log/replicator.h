// Sends one epoch's records to all of its copies, and commits each once all have synced it.
#pragma once

#include <list>

#include "base/runtime/deferred.h"
#include "base/runtime/rate_meter.h"
#include "node/log/context.h"

namespace varve {

class Replicator {
 public:
  // Groups share each link and journal. What a loud one has beyond this waits in its own queue.
  static constexpr size_t kWindow = 2 * kMiB;

  // What stops records from being committed, or soon will.
  struct Trouble {
    std::set<NodeName> gone;  // Down, restarted or with a failed disk.
    std::set<NodeName> late;  // Far behind another copy.
    std::set<NodeName>
        stuck;  // Those of them that make no progress at all, lose packets or have a full disk.
    std::optional<Instant> sealed_at;
  };

  // It gets the records in order. It may append, but not destroy the replicator.
  using Commit = std::function<void(std::span<const Record>)>;

  // Whether the labels up to there may count. Call advance() when a no may have become a yes.
  using IsConfirmed = std::function<bool(Position)>;

  // `opened` is the epoch's snapshot, and `lives` has its copies. `rate` is the log's, for them to report.
  Replicator(LogContext& context, StreamId stream, Position opened, const std::map<NodeName, uint64_t>& lives,
             const RateMeter& rate, Commit commit, IsConfirmed is_confirmed);
  Replicator(const Replicator&) = delete;
  Replicator& operator=(const Replicator&) = delete;
  ~Replicator();

  // All that is appended in one turn of the loop is sent together.
  void append(Record record);
  void advance();

  std::span<const Record> uncommitted() const { return uncommitted_.all(); }
  size_t uncommitted_bytes() const { return uncommitted_bytes_; }
  Instant progressed() const { return progressed_; }  // The last commit, or the first append after a pause.
  Trouble trouble() const;

 private:
  struct Copy final : Channel::Listener {
    Copy(Replicator& of, NodeName on, uint64_t in_life, Position opened);
    void on_open() override { owner.sending_.request(); }
    void on_answer(const FrameBody& answer) override;
    void on_failure(const Error& error) override { owner.note_failure(*this, error); }

    Replicator& owner;
    NodeName node;
    uint64_t life = 0;
    std::optional<Channel> channel;  // Never for this node's own copy.
    Position sent;
    Position synced;
    size_t in_flight = 0;  // The bytes between those two.
    Position told_committed;
    Position held;  // It waits to hear that the labels up to there are confirmed.
    Position confirmed;
    Duration allowance;                    // See AppendFrame.
    Duration next_allowance;               // By its last answer, which may not be confirmed yet.
    bool needs_news = false;               // It gets a frame even if there is no record for it.
    std::optional<Instant> waiting_since;  // Without progress.
    std::optional<Instant> behind_since;   // The same, while another copy has synced more.
    int failures = 0;                      // In a row.
    std::unique_ptr<Runtime::Timer> retry;
    bool gone = false;
    RateMeter sluggish{3s};  // Nanoseconds in each second.
  };

  Position end() const { return committed_ + uncommitted_.size(); }
  std::span<const Record> between(Position after, Position through) const;
  void feed(Copy& copy);
  void hear_clock(Copy& copy, Position received, Timestamp wall_time);
  void distrust_if_down(Copy& copy);
  void look_after(Copy& copy);
  void note_failure(Copy& copy, const Error& error);
  void note_synced(Copy& copy, LogMark mark);

  LogContext& context_;
  StreamId stream_;
  const RateMeter& rate_;
  Commit commit_;
  IsConfirmed is_confirmed_;
  Position committed_;
  Fifo<Record> uncommitted_;
  size_t uncommitted_bytes_ = 0;
  Instant progressed_;
  std::vector<Record> committing_;
  std::list<Copy> copies_;
  std::optional<Instant> sealed_at_;
  Deferred sending_{[this] {
    for (Copy& copy : copies_) feed(copy);
  }};
  Scope tasks_;
};

}  // namespace varve
