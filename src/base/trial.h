// Switches for trials. Each is a number in the shared file $T_FILE, at the slot of its name's hash, plus one.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>
#include <string_view>
namespace varve {
inline const volatile long* trial_slot(std::string_view name) {
  static const auto* slots = static_cast<const volatile long*>(
      getenv("T_FILE") ? mmap(nullptr, 8 * 4093, PROT_READ, MAP_SHARED, open(getenv("T_FILE"), O_RDONLY), 0)
                       : calloc(8, 4093));
  unsigned hash = 0;
  for (const char letter : name) hash = (hash * 131 + letter) % 4093;
  return slots + hash;
}
}  // namespace varve
#define TRIAL(name, usual) ([&] { static const auto* slot = trial_slot(#name); const long value = *slot; return value ? value - 1 : long(usual); }())
