// Sends calls that wait at the same time as one request.
#pragma once

#include "base/runtime/scope.h"
#include "base/util/defer.h"

namespace varve {

// A call goes at once if no request is under way. Otherwise it joins the next, which goes when one ends. So
// batches grow as the server gets slower, and every request is sent after all of its calls were made.
template <class Call, class Answer>
class Coalescer {
 public:
  using Calls = std::vector<Call>;
  using Fits = std::function<bool(const Calls&, const Call&)>;
  using Send = std::function<Task<std::vector<Answer>>(const Calls&)>;  // One answer for each, in order.

  // A request that is stuck holds later ones up for no longer than this.
  static constexpr Duration kLongestWait = 20ms;

  Coalescer(Fits fits, Send send) : fits_(std::move(fits)), send_(std::move(send)) {}

  // A request is cancelled once all of its calls are.
  Task<Answer> ask(Call call) {
    std::shared_ptr<Batch> batch = next_.lock();
    const bool is_first = !batch || batch->is_sent || !fits_(batch->calls, call);
    if (is_first) next_ = batch = std::make_shared<Batch>();
    batch->calls.push_back(std::move(call));
    const Promise<Answer> answer = batch->answers.emplace_back();
    if (is_first) batch->sending.spawn(send(*batch));
    co_return co_await answer.get();
  }

 private:
  struct Batch {
    Calls calls;
    std::vector<Promise<Answer>> answers;
    bool is_sent = false;
    Scope sending;
  };

  Task<> send(Batch& batch) {
    if (under_way_ > 0) co_await ended_.wait_for(kLongestWait);
    batch.is_sent = true;
    ++under_way_;
    const Defer end([this] {
      --under_way_;
      ended_.notify();
    });
    try {
      std::vector<Answer> answers = co_await send_(batch.calls);
      for (size_t i = 0; i < batch.answers.size(); ++i) batch.answers[i].set(std::move(answers.at(i)));
    } catch (...) {
      for (const auto& answer : batch.answers) answer.fail(std::current_exception());
    }
  }

  Fits fits_;
  Send send_;
  std::weak_ptr<Batch> next_;
  size_t under_way_ = 0;
  Signal ended_;
};

}  // namespace varve
