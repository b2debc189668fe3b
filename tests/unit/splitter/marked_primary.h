// A primary with what a restore leaves on it besides its bytes.
#pragma once

#include "estate.h"

namespace varve::splitter {

class MarkedPrimary : public sim::SimPrimary {
 public:
  using SimPrimary::SimPrimary;
  bool is_as_restored() const override { return is_marked; }
  std::optional<Timestamp> restored_at() const override { return marked_at; }

  Task<> forget_restore() override {
    marked_at.reset();
    co_return;
  }

  Task<Traces> traces() override {
    while (hangs_looks) co_await sleep_for(100ms);
    co_return co_await SimPrimary::traces();
  }

  bool hangs_looks = false;
  bool is_marked = false;              // As a file is,
  std::optional<Timestamp> marked_at;  // and as a device is.
};

inline MarkedPrimary& give_primary(Estate& estate, TestHost& host, sim::SimPrimary::Kind kind) {
  auto primary = std::make_unique<MarkedPrimary>(estate.world, kSize, kind);
  MarkedPrimary& given = *primary;
  host.primary = std::move(primary);
  return given;
}

}  // namespace varve::splitter
