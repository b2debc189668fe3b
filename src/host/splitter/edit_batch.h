// Edits on their way to a primary, and the answers to them. The thread that makes a batch durable gives its
// answers too, so that none waits for the loop.
#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "host/nbd/export.h"
#include "stored/format/record.h"

namespace varve::splitter {

struct Edit {
  Record record;  // A kWrite, kZero or kResize.
  bool keep_allocated = false;
};

// Gives the same answer to each of those that has a writer, and takes the writer away.
void answer_all(std::span<nbd::Ticket> tickets, const Error* failure);

// Batches become durable in any order, and are answered in the order of the log. So one write id says which
// writes have been acknowledged.
class AnswerLine {
 public:
  // `prelude` writes the state directory just before the answers. It is skipped if a later batch is answered
  // together with this one. Returns the batch's place.
  uint64_t join(std::vector<nbd::Ticket> tickets, std::function<void()> prelude);

  // For a batch that the log has not saved yet, and that is not answered before note_saved() either.
  uint64_t join_early(std::vector<nbd::Ticket> tickets);

  // It never answers. So if the batch is durable already, it returns true, and note_durable() is due again.
  bool note_saved(uint64_t place, std::function<void()> prelude);

  // For an early batch that will never be saved.
  std::vector<nbd::Ticket> take_tickets(uint64_t place);

  // Any thread may call it. It blocks, and only one thread at a time is in a prelude.
  void note_durable(uint64_t place);

  // If the prelude that the last call saw is still under way, answers go on without preludes until it ends.
  // Returns the place whose note_durable() is stuck in it.
  std::optional<uint64_t> pass_if_stuck();

  // For the oldest batch, once the primary is done with it. Returns the tickets that are left to answer.
  std::vector<nbd::Ticket> leave(uint64_t place);

  void cancel_preludes();

 private:
  struct Waiting {
    std::vector<nbd::Ticket> tickets;
    std::function<void()> prelude;
    bool is_saved = true;
    bool is_durable = false;
    bool is_due = false;
  };

  struct Prelude {
    uint64_t caller = 0;
    bool was_seen = false;
    bool was_passed = false;
  };

  void answer_due(std::unique_lock<std::mutex>& lock, std::optional<uint64_t> caller);

  std::mutex mutex_;  // Guards all below, and is never held while anything blocks.
  std::deque<Waiting> waiting_;
  uint64_t first_ = 0;  // The place of the first of those.
  bool is_answering_ = false;
  std::vector<nbd::Ticket> due_;    // They have left the line, and are answered next.
  std::optional<Prelude> prelude_;  // The one that is under way.
};

struct EditBatch {
  std::vector<Edit> edits;
  std::shared_ptr<AnswerLine> line;
  uint64_t place = 0;
};

}  // namespace varve::splitter
