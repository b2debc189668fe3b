// A process's right to change a mirror, and the note in which it remembers what outlasts it.
#pragma once

#include "base/runtime/scope.h"
#include "node/catalogue/mirror_note.h"

namespace varve::mirror {

// Every refusal is kFenced, and final.
class Claim {
 public:
  Claim(Bucket from, Bucket to) : from_(from), to_(to) {}

  // Takes an empty bucket, or a mirror of the same cluster that nobody is keeping. A mirror's locks need
  // renewing most when the first bucket fails, so that stops only a new one.
  Task<> take();

  // Call it before anything is copied. It throws if the first bucket is not the one that is mirrored.
  Task<> copy_labels();

  // Call it before a catalogue is published, and before anything is deleted.
  Task<> confirm();

  // Spares the next process from asking whether this one is alive.
  Task<> release();

  const MirrorNote& note() const { return note_; }
  Task<> change(std::function<void(MirrorNote&)> edit);
  Task<> prune_notes();

 private:
  Task<std::map<uint32_t, uint64_t>> read_owners();
  Task<> check_first_bucket();
  Task<> require_no_cluster();
  Task<> require_no_successor();
  Task<> answer_roll_call();

  Bucket from_;
  Bucket to_;
  Series series_ = mirror_series(to_);
  uint64_t self_ = runtime().random() | 1;
  uint64_t sequence_ = 0;
  MirrorNote note_;
  bool has_checked_first_bucket_ = false;
  Semaphore saving_{1};
  Bytes answered_;
  Scope answering_;
};

// Deletes the versions that no reader needs to find `newest`.
Task<> prune(Bucket bucket, Series series, uint64_t newest);

}  // namespace varve::mirror
