// Makes this process a volume's only writer, and decides whether history still mirrors its primary.
#pragma once

#include "host/splitter/lineage.h"
#include "stored/format/write_chain.h"

namespace varve::splitter {

class SessionOpener {
 public:
  explicit SessionOpener(Replica& replica)
      : replica_(replica), note_(replica.ledger.note()), lineage_(replica) {}

  // Attaches a new session, after the decision and the session are on disk. If history is not to be
  // trusted, the replica is all dirty afterwards. A session stays the same until spend().
  Task<VolumeView> attach(bool knows_last_write, bool is_served, Duration patience);
  void spend() { next_session_ = {}; }

  // Whether the cluster has a record that it has ended the volume's protection, and left it to this host.
  // `error` is why the volume is not attached.
  Task<bool> was_left_to_us(Error error, Duration patience);

  Lineage& lineage() { return lineage_; }

  // Zero before the first attachment.
  VolumeId volume() const { return volume_; }
  Session session() const { return session_; }

  // When an attachment ends. The next one must find the volume at one of these.
  void remember(OwnWrites own) { own_writes_ = std::move(own); }
  void note_last_answer(Timestamp time) { answered_at_ = time; }

  // The log's time by which it had saved a record that it was found to lack; or zero.
  Timestamp lost_by() const { return lost_by_; }

 private:
  Task<> judge(const VolumeView& view, bool knows_last_write);
  Task<> refuse_to_fence_a_live_splitter(WriteId last_write, Duration patience);
  Task<bool> answers_an_order();
  void draw_session(Session current);

  Replica& replica_;
  Note& note_;
  Lineage lineage_;
  VolumeId volume_;
  Session session_;
  Position began_;         // Of that session,
  Timestamp attached_at_;  // and the log's time then.
  Session next_session_;   // Noted, and perhaps attached without our knowing.
  OwnWrites own_writes_;
  Timestamp answered_at_;
  Timestamp lost_by_;
};

}  // namespace varve::splitter
