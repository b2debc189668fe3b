// What a splitter asks about a fill that neither its state directory nor the log remembers.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace varve {

struct FillPin {
  std::optional<std::string> bookmark;
};

// Finds the pin of the caller's unfinished fill of that volume, from a point of its group. Any node answers.
struct FindFillPinRequest {
  static constexpr std::string_view kMethod = "history.find_fill_pin";
  using Reply = FillPin;
  std::string group;
  std::string user;  // As in PinOriginRequest.
};

}  // namespace varve
