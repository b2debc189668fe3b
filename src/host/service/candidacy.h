// A splitter may stand by for an upgrade for weeks. It must end once it may no longer be the one that is
// wanted: its predecessor has ended, a later reload stands by, or its program was taken back.
#pragma once

#include "base/io/held_process.h"
#include "base/runtime/scope.h"

namespace varve::service {

class Candidacy {
 public:
  explicit Candidacy(HeldProcess predecessor) : predecessor_(std::move(predecessor)) {}

  // Ends the splitter that has stood by on this state directory until now.
  Task<> displace_earlier(std::filesystem::path state);

  // Both throw if this one must end.
  void require_current() const;
  Task<> watch() const;

 private:
  HeldProcess predecessor_;
  bool is_displaced_ = false;
  Scope listening_;
};

}  // namespace varve::service
