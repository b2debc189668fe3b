// A node's copies of logs: what it does when a leader, itself included, asks it to keep or give records.
#pragma once

#include <set>

#include "node/log/peer_messages.h"
#include "node/log/resequencer.h"
#include "protocol/frames.h"

namespace varve {

class Copies {
 public:
  // Of a journal. Shipping needs a leader, and a leader needs a new epoch, so the rest is kept for opening
  // them.
  static constexpr double kAppendLimit = 0.97;

  // No other record of its log is sequenced until a larger one is committed.
  static constexpr uint64_t kLargeRecord = 2 * kMiB;

  explicit Copies(Journal& journal);
  Copies(const Copies&) = delete;
  Copies& operator=(const Copies&) = delete;
  ~Copies() { journal_.on_synced({}); }

  // Takes the records of another node's AppendFrame, and answers as they are synced. Throws the refusal.
  void receive(WireLink& link, const WireFrame& frame, std::span<Record> records);

  // The same for this node's own leader, whose records come in order, and who hears through `on_synced`.
  void append(const AppendFrame& head, std::span<const Record> records);
  void follow(StreamId stream, std::function<void(LogMark)> on_synced);

  Task<OpenReply> handle(OpenRequest request);
  Task<SealReply> handle(SealRequest request);
  Task<bool> handle(IsOpenRequest request);
  Task<bool> handle(KeepRoomRequest request);
  Task<std::vector<Record>> handle(FetchRequest request);
  Task<uint64_t> handle(StoreRequest request);
  Task<bool> handle(HoldsRequest request);
  Task<Done> handle(TrimRequest request);

  // This process has gone back to a snapshot within that epoch, so its copy no longer counts as live.
  void go_back(StreamId stream);
  bool has_gone_back(StreamId stream) const;

  // Drops what the placement shows to be of no more use. It must have been read from etcd after `released`,
  // and not from a mirror. Returns the streams that are over and have records left: see leftovers.h.
  std::vector<StreamId> tidy(GroupId group, const Placement& placement, Position released,
                             const NodeName& self);

  // The epochs that were prepared here to follow that one, and have only their opening snapshots.
  std::set<StreamId> tries_after(StreamId open) const;

  // They can never be chosen.
  void drop(const std::set<StreamId>& tries);

  // As far as this process has heard, if it opened that epoch.
  std::optional<GroupState> committed(StreamId stream) const;

  // Those that still need this node.
  std::set<GroupId> groups() const;

  // Those that tidy() may have something to do for. An open epoch is kept tidy by its leader's trims.
  std::vector<GroupId> untidy_groups(const std::function<bool(StreamId)>& is_open) const;

  uint64_t life() const { return life_; }
  double fullness() const {
    return static_cast<double>(journal_.used()) / static_cast<double>(journal_.capacity());
  }
  double laps() const {
    return static_cast<double>(journal_.taken()) / static_cast<double>(journal_.capacity());
  }
  Pressure pressure() { return intake_.pressure(journal_.used(), journal_.capacity()); }
  double write_rate() const;
  bool disk_slow() const;
  std::optional<Duration> last_release_age() const {
    return last_release_ ? std::optional(now() - *last_release_) : std::nullopt;
  }

 private:
  // An epoch that this process opened. It exists in memory alone, and that is the seal on a restarted node.
  struct Live {
    GroupState committed;
    Fifo<Record> tail;  // The journal has been given all of these.
    Position synced;
    bool sealed = false;
    bool has_gone_back = false;
    double rate = 0;
    Instant heard;
    Instant trimmed;
    Timestamp harmless_after;  // See SealReply.
    uint64_t room = 0;         // Kept for its next large record.
    Instant room_until;
    Resequencer<&Record::position> arriving;
    ReturnPath leader;
    std::function<void(LogMark)> own_leader;

    Position end() const { return committed.position + tail.size(); }
    uint64_t hash_at(Position position) const {
      return position <= committed.position ? committed.hash
                                            : tail.all()[position - committed.position - 1].hash;
    }
  };

  Live& open_epoch(const AppendFrame& head);
  void extend(const AppendFrame& head, Live& live, std::span<const Record> records);
  void answer(const Live& live);
  void note_synced(StreamId stream, Position through);
  std::vector<StreamId> streams_of(GroupId group) const;
  void trim(const TrimRequest& request);
  bool has_room(uint64_t bytes, double limit) const;
  void need_room(std::span<const Record> records, double limit) const;
  Task<> require(StreamId stream, LogMark mark);
  Task<> persist(StreamId stream, std::vector<Record> records, Journal::Room room = {});
  Task<> persist_missing(StreamId stream, std::vector<Record> records, Journal::Room room = {});

  Journal& journal_;
  Intake intake_;
  uint64_t life_ = runtime().random();
  std::optional<Instant> last_release_;
  std::map<StreamId, Live> live_;
};

}  // namespace varve
