#include "lab/load/driver.h"

#include <poll.h>
#include <sys/prctl.h>

#include <algorithm>

namespace varve::lab {
namespace {

constexpr Nanos kLongestSleep = 5'000'000;

// Choices that follow from a write's key, so that they do not depend on the order of acknowledgements.
enum Choice : uint8_t { kFua = 1, kHasDependent };
bool chosen(const SentWrite& write, Choice choice, double share) {
  return Random(write.key + choice).chance(share);
}

class Driver {
 public:
  Driver(Run& run, const std::vector<Target*>& targets) : run_(run), targets_(targets) {}

  void drive() {
    while (!run_.interrupted && run_.bytes_left > 0 && now() < run_.stop) {
      Nanos wake = now() + kLongestSleep;
      for (Target* target : targets_) wake = std::min(wake, send_due(*target));
      exchange(wake);
    }
    const Nanos give_up = now() + run_.patience;
    const auto busy = [](const Target* target) { return target->link->in_flight() > 0; };
    while (std::ranges::any_of(targets_, busy) && now() < give_up) exchange(now() + kLongestSleep);
    for (Target* target : targets_) {
      target->link->close(ended_);
      account(*target);
      target->tally.reconnections = target->link->reconnections();
    }
  }

 private:
  // Returns when the target next needs attention, other than for an answer.
  Nanos send_due(Target& target) {
    const bool closed_loop = run_.workload.schedule.empty();
    while (target.link->in_flight() < run_.workload.depth && run_.bytes_left > 0) {
      if (!target.dependents.empty()) {
        send(target, target.dependents.front());
        target.dependents.pop_front();
        continue;
      }
      if (target.stream.next_due() == kNever || (closed_loop && !target.link->up())) break;
      const Nanos due = closed_loop ? now() : run_.start + target.stream.next_due();
      if (due > now()) return due;
      SentWrite write = target.stream.take();
      write.due = due;
      send(target, write);
    }
    return kNever;
  }

  void send(Target& target, const SentWrite& write) {
    if (!target.link->up()) return;
    target.link->send(write, chosen(write, kFua, run_.workload.fua));
    if (carries_data(write.payload)) run_.bytes_left -= write.length;
  }

  void exchange(Nanos until) {
    polls_.clear();
    for (const Target* target : targets_) polls_.push_back(target->link->interest());
    const timespec timeout{.tv_nsec = std::clamp<Nanos>(until - now(), 0, kLongestSleep)};
    ppoll(polls_.data(), polls_.size(), &timeout, nullptr);
    for (size_t i = 0; i < targets_.size(); ++i) {
      targets_[i]->link->step(polls_[i].revents, ended_);
      account(*targets_[i]);
    }
  }

  void account(Target& target) {
    if (ended_.empty()) return;
    for (const SentWrite& write : ended_) {
      target.tally.add(write);
      if (write.outcome == Outcome::kAcknowledged && chosen(write, kHasDependent, run_.workload.dependent)) {
        Target& next = *target.next_in_group;
        if (next.dependents.size() == run_.workload.depth) continue;
        next.dependents.push_back(next.stream.dependent_on(write));
        next.dependents.back().due = write.ended;
      }
    }
    if (run_.record) run_.record->append(ended_);
    ended_.clear();
  }

  Run& run_;
  const std::vector<Target*>& targets_;
  std::vector<pollfd> polls_;
  std::vector<SentWrite> ended_;
};

}  // namespace

void drive(Run& run, const std::vector<Target*>& targets) {
  prctl(PR_SET_TIMERSLACK, 1);  // the default 50 µs would count as write latency
  Driver(run, targets).drive();
}

}  // namespace varve::lab
