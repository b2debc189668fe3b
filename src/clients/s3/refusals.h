// The kinds of request that the store refused when it last answered one, as it does all of them once its keys
// are withdrawn. Another of that kind counts as a retry, however many callers ask. See
// journal/refused-keys.md.
#pragma once

#include <map>

#include "base/util/error.h"
#include "clients/s3/retry.h"

namespace varve {

class Refusals {
 public:
  explicit Refusals(RetryBudget& budget) : budget_(budget) {}

  bool has(const std::string& kind) const { return standing_.contains(kind); }
  void note(const std::string& kind, const Error& refusal) { standing_.insert_or_assign(kind, refusal); }
  void lift(const std::string& kind) { standing_.erase(kind); }

  // Returns once the request may be sent. If others take every turn for a second, and none of that kind
  // succeeds, it throws their refusal.
  Task<> wait_for_turn(std::string kind);

 private:
  RetryBudget& budget_;
  std::map<std::string, Error> standing_;
};

}  // namespace varve
