#include "host/splitter/fill_book.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/util/codec.h"
#include "base/util/sealed.h"

namespace varve::splitter {

Task<FillEntry> find_in_fill_book(Disk& state, std::string claim) {
  constexpr SealedKind kKind{"varve fills", 1};
  const std::optional<Bytes> sealed = co_await state.load("fills");
  try {
    if (sealed) co_return decode<std::map<std::string, FillEntry>>(kKind.open(*sealed))[claim];
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    spdlog::warn("ignoring the damaged state file fills");
  }
  co_return FillEntry{};
}

}  // namespace varve::splitter
