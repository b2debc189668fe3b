#include "base/util/mistakes.h"

#include <spdlog/spdlog.h>

#include <atomic>

namespace varve {
namespace {

std::atomic<uint64_t>& mistakes() {
  static std::atomic<uint64_t> count;
  return count;
}

}  // namespace

Error report_mistake(std::string_view what) {
  ++mistakes();
  Error error(ErrorCode::kFailed, "Varve has caught a mistake of its own, and has lost nothing: {}", what);
  spdlog::error("{}", error.what());
  return error;
}

uint64_t mistakes_reported() { return mistakes(); }

}  // namespace varve
