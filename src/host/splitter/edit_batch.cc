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

void AnswerLine::note_durable(uint64_t place) {
  std::unique_lock lock(mutex_);
  waiting_.at(place - first_).is_durable = true;
  if (std::exchange(is_answering_, true)) return;
  const auto is_next_due = [this] { return !waiting_.empty() && waiting_.front().is_durable; };
  while (is_next_due()) {
    Waiting due;
    for (; is_next_due(); waiting_.pop_front(), ++first_) {
      std::ranges::move(waiting_.front().tickets, std::back_inserter(due.tickets));
      if (waiting_.front().prelude) due.prelude = std::move(waiting_.front().prelude);
    }
    lock.unlock();
    if (due.prelude) due.prelude();
    answer_all(due.tickets, nullptr);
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
