// The splitter's end of a log: one volume's records, sent in order, and sent again through any failover
// until they are saved. Each is applied once.
#pragma once

#include "base/runtime/deferred.h"
#include "base/util/fifo.h"
#include "protocol/cluster_client.h"
#include "protocol/step_witness.h"
#include "protocol/vouch_messages.h"
#include "stored/format/write_chain.h"

namespace varve {

class Attachment final : Channel::Listener {
 public:
  // `attached` is the reply to an AttachRequest. Even after a crash, a splitter must not go back to an
  // earlier epoch than it has vouched in. So `keep` makes an epoch durable, and `kept` is the last such.
  Attachment(ClusterClient& cluster, const VolumeView& attached, Epoch kept = {},
             std::function<Task<>(Epoch)> keep = {});

  // Await it just before a kVouch is appended.
  Task<> keep_epoch();

  // Queues the record, and fills in its volume and write id. All that is appended in one turn of the loop is
  // sent together. The caller bounds how much is unsaved. Another thread may share the payload a little
  // longer.
  WriteId append(Record record);
  WriteId last_appended() const { return progress_.saved + unsaved_.size(); }
  OwnWrites own_writes() const;

  // The newest answer: which records are saved, the log's time, and the group's policy. It is refreshed
  // twice a second even without writes. When `doubted` is set, append a kVouch.
  const WriteReply& progress() const { return progress_; }

  // Saved writes after this one arrived late, and must not be acknowledged before the log has a promise that
  // lasts until awaited_promise(). See bypass_rule.h.
  WriteId promised() const { return promised_; }
  std::optional<Timestamp> awaited_promise() const {
    return late_ ? std::optional(late_->time) : std::nullopt;
  }

  NoteVouchRequest vouch_for_etcd() const { return {group_.id, volume_, session_, progress_.time}; }

  // Notified when progress() or failure() changes.
  Signal& changed() { return changed_; }

  // The same, but at once. `watcher` may append, and must not destroy the attachment.
  void on_progress(std::function<void()> watcher) { watcher_ = std::move(watcher); }

  // Set once the attachment is over, and nothing more will be saved:
  //   kFenced    another session has the volume, it was retired or given to another host, or it has records
  //              that this attachment has not made
  //   kInGap     the log has lost saved writes: attach again, append a kLapse, and copy everything
  //   kNotFound  the group was deleted
  const std::optional<Error>& failure() const { return failure_; }

  // Waits for as long as it takes. Throws failure().
  Task<> wait_until_saved(WriteId write);

 private:
  Task<> run();
  Task<Location> stream_to(Location at);
  Task<Location> watch_for_successor(Location at);
  Task<Location> keep_asking(Address leader);
  Task<> report_steps(Address leader);
  bool awaits_answer() const { return has_asked_ || !unsaved_.empty(); }
  void ask();
  void send_unsent();
  void follow_promises();
  void tell_of_change();

  void on_open() override { sending_.request(); }
  void on_answer(const FrameBody& answer) override;
  void on_failure(const Error& error) override { ended_.fail(std::make_exception_ptr(error)); }

  ClusterClient& cluster_;
  GroupInfo group_;
  VolumeId volume_;
  std::string volume_name_;
  Epoch epoch_;  // Of the last leader that it has sent to.
  Epoch kept_;
  std::function<Task<>(Epoch)> keep_;
  Session session_;
  WriteReply progress_;
  WriteId promised_ = progress_.saved;
  std::optional<WriteReply> late_;  // The oldest answer that awaits a promise.
  Duration lead_at_most_ = WritesFrame{}.lead_at_most;
  ClockSample heard_;
  StepWitness witness_;
  Fifo<Record> unsaved_;
  WriteId step_ends_;  // The leader answers no part of a step, so the window must not hold one back.
  Position began_;
  std::optional<Error> failure_;
  Signal changed_;
  std::function<void()> watcher_;

  // The present attempt to reach a leader.
  std::optional<Channel> channel_;
  Promise<Location> ended_;
  std::optional<uint64_t> reported_;  // The witness's version.
  WriteId sent_;
  size_t in_flight_ = 0;  // Bytes that are sent and not saved.
  bool must_ask_ = false;
  bool has_asked_ = false;
  Instant quiet_since_;  // The last answer, or when one was first due after it.

  Deferred sending_{[this] { send_unsent(); }};
  Scope tasks_;
};

}  // namespace varve
