#include "node/log/etcd_pulse.h"

namespace varve {
namespace {

constexpr Duration kPatience = 400ms;
constexpr Duration kBetweenQuestions = 100ms;
constexpr Duration kForgottenAfter = 1s;

}  // namespace

void EtcdPulse::take() {
  if (now() - std::exchange(taken_at_, now()) > kForgottenAfter) {
    asking_.cancel();
    unanswered_since_.reset();
  }
  if (asking_.size() == 0) asking_.spawn(ask());
}

bool EtcdPulse::is_missing() const { return unanswered_since_ && now() - *unanswered_since_ > kPatience; }

Task<> EtcdPulse::ask() {
  if (!unanswered_since_) unanswered_since_ = now();
  try {
    co_await kv_.get("quorum");
    unanswered_since_.reset();
  } catch (const Error&) {  // It stays unanswered.
  }
  co_await sleep_for(kBetweenQuestions);
}

}  // namespace varve
