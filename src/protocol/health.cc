#include "protocol/health.h"

#include <fmt/format.h>

#include <array>

namespace varve {

std::string_view SlowPart::name() const {
  constexpr std::array kNames{"processor", "disk", "link"};
  return kNames.at(static_cast<size_t>(part));
}

std::string SlowPart::describe(const NodeName& node) const {
  return fmt::format("{}'s {} caused waits of {} ms, against {} ms on other nodes", node, name(), delay / 1ms,
                     usual / 1ms);
}

}  // namespace varve
