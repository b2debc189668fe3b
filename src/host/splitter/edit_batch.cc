#include "host/splitter/edit_batch.h"

namespace varve::splitter {

void answer_all(std::span<nbd::Ticket> tickets, const Error* failure) {
  std::shared_ptr<nbd::Writer> last;
  for (nbd::Ticket& ticket : tickets) {
    std::shared_ptr<nbd::Writer> writer = std::move(ticket.writer);
    if (!writer) continue;
    if (last && last != writer) last->send_answers();
    writer->answer(ticket.cookie, failure);
    last = std::move(writer);
  }
  if (last) last->send_answers();
}

uint64_t AnswerLine::join(std::vector<nbd::Ticket> tickets, std::function<void()> prelude) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back({std::move(tickets), std::move(prelude)});
  return first_ + waiting_.size() - 1;
}

uint64_t AnswerLine::join_early(std::vector<nbd::Ticket> tickets) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back({.tickets = std::move(tickets), .is_saved = false});
  return first_ + waiting_.size() - 1;
}

bool AnswerLine::note_saved(uint64_t place, std::function<void()> prelude) {
  const std::lock_guard lock(mutex_);
  Waiting& batch = waiting_.at(place - first_);
  batch.prelude = std::move(prelude);
  batch.is_saved = true;
  return batch.is_durable;
}

std::vector<nbd::Ticket> AnswerLine::take_tickets(uint64_t place) {
  const std::lock_guard lock(mutex_);
  return std::exchange(waiting_.at(place - first_).tickets, {});
}

void AnswerLine::note_durable(uint64_t place) {
  std::unique_lock lock(mutex_);
  Waiting& batch = waiting_.at(place - first_);
  batch.is_durable = true;
  batch.is_due = batch.is_saved;
  if (batch.is_due && !std::exchange(is_answering_, true)) answer_due(lock, place);
}

std::optional<uint64_t> AnswerLine::pass_if_stuck() {
  std::unique_lock lock(mutex_);
  if (!prelude_ || !std::exchange(prelude_->was_seen, true) || std::exchange(prelude_->was_passed, true))
    return std::nullopt;
  const uint64_t caller = prelude_->caller;
  answer_due(lock, std::nullopt);
  return caller;
}

// Whoever passes a prelude takes the turn to answer over from its caller, and begins no prelude itself.
void AnswerLine::answer_due(std::unique_lock<std::mutex>& lock, std::optional<uint64_t> caller) {
  const auto is_next_due = [this] { return !waiting_.empty() && waiting_.front().is_due; };
  while (is_next_due() || !due_.empty()) {
    std::function<void()> prelude;
    for (; is_next_due(); waiting_.pop_front(), ++first_) {
      std::ranges::move(waiting_.front().tickets, std::back_inserter(due_));
      if (waiting_.front().prelude) prelude = std::move(waiting_.front().prelude);
    }
    if (prelude && caller && !prelude_) {
      const Prelude& own = prelude_.emplace(Prelude{*caller});
      lock.unlock();
      prelude();
      lock.lock();
      const bool was_passed = own.was_passed;
      prelude_.reset();
      if (was_passed) return;
    }
    std::vector<nbd::Ticket> due = std::exchange(due_, {});
    lock.unlock();
    answer_all(due, nullptr);
    lock.lock();
  }
  is_answering_ = false;
}

std::vector<nbd::Ticket> AnswerLine::leave(uint64_t place) {
  const std::lock_guard lock(mutex_);
  if (place < first_) return {};
  std::vector<nbd::Ticket> tickets = std::move(waiting_.front().tickets);
  waiting_.pop_front();
  ++first_;
  return tickets;
}

void AnswerLine::cancel_preludes() {
  const std::lock_guard lock(mutex_);
  for (Waiting& waiting : waiting_) waiting.prelude = nullptr;
}

}  // namespace varve::splitter
