// Admits the records of attached volumes to a leader's log, and tells their splitters what is committed.
//
// Every acknowledgement rests on a commit that was made after a frame of its channel arrived, so a deposed
// leader gives none.
#pragma once

#include "node/log/leader.h"
#include "node/log/resequencer.h"
#include "node/log/room_keeper.h"
#include "node/log/throttle.h"

namespace varve {

class WriteAdmission {
 public:
  WriteAdmission(LogContext& context, std::shared_ptr<Leader> leader);

  // Takes the records of a WritesFrame.
  void receive(WireLink& link, const WireFrame& frame, std::span<Record> records);

  // Drops what that host's volume has waiting for its turn. A live splitter sends it again at once, so
  // whatever the log takes from then on shows that one lives.
  void drop_waiting(const std::string& host, const std::string& volume);

  // Call it before adding to a volume from a journal. A live splitter sends the rest again.
  void ask_to_resend(VolumeId volume);

 private:
  struct Answer;

  // What one volume's newest channel has sent.
  struct Feed {
    ReturnPath back;
    std::string host;
    WritesFrame head;  // With the highest `acknowledged`.
    Resequencer<&Record::write> records;
    bool has_asked = false;  // It wants an answer, also if it has nothing new.
    bool has_resent = false;
    bool is_refused = false;
    bool is_timed = false;  // A frame has come promptly, or with both bounds of its host's clock.
    bool has_paid = false;  // The throttle has let its next frame pass.
    std::optional<Instant> waiting_since;  // Set while it is in `waiting_`.
    Position last_answer;
    const Answer* due = nullptr;  // Only for follow_log().

    bool has_work() const { return is_timed && (has_asked || !next_to_append(records.ready()).empty()); }
  };

  struct Answer {
    Feed* feed = nullptr;
    Session session;
    ChannelId channel;
    WriteReply reply;
  };

  const VolumeState& session_of(const std::string& host, const WritesFrame& frame) const;
  void admit_waiting();
  bool admit(Feed& feed, bool is_groups_turn);
  bool may_append(uint64_t bytes);
  void append(Feed& feed, size_t count);
  void follow_log();
  void refuse(Feed& feed, const Error& error);
  void refuse(const ReturnPath& back, VolumeId volume, const Error& error);
  Task<> give_verdict(ReturnPath back, VolumeId volume, Error verdict);
  Task<> record_lost_writes(VolumeId volume);

  LogContext& context_;
  std::shared_ptr<Leader> leader_;
  Throttle throttle_;
  Instant next_warning_;
  std::map<VolumeId, Feed> feeds_;  // Never erased.
  Fifo<Feed*> waiting_;             // They take turns at the group's limit, a frame each.
  Instant slowed_until_;
  std::unique_ptr<Runtime::Timer> next_look_;
  Fifo<Answer> answers_;  // Until their positions are committed.
  std::list<ReturnPath> awaiting_verdicts_;
  RoomKeeper room_{context_, *leader_, [this] { admit_waiting(); }};
  Scope verdicts_;
};

}  // namespace varve
