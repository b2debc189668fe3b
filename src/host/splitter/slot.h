// A small value that is overwritten in place, where a power cut may leave anything.
#pragma once

#include "base/util/codec.h"
#include "base/util/error.h"
#include "base/util/sealed.h"

namespace varve::splitter {

constexpr size_t kSlotSize = 4 * kKiB;

// What it replaces may have been longer, so its length comes first.
template <class Value>
Bytes fill_slot(SealedKind kind, const Value& value) {
  const Bytes sealed = kind.seal(encode(value));
  std::string slot{static_cast<char>(sealed.size() % 256), static_cast<char>(sealed.size() / 256)};
  return Bytes(std::move(slot.append(sealed.text())));
}

template <class Value>
std::optional<Value> read_slot(SealedKind kind, const Bytes& slot) {
  const size_t length = slot.size() < 2 ? 0 : slot.data()[0] + (size_t{256} * slot.data()[1]);
  if (length == 0 || length + 2 > slot.size()) return std::nullopt;
  try {
    return decode<Value>(kind.open(slot.slice(2, length)));
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace varve::splitter
