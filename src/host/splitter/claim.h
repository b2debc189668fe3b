// The `--from` options of a splitter, and what each says of one volume.
#pragma once

#include <map>
#include <optional>
#include <string>

namespace varve::splitter {

struct VolumeName {
  std::string group;
  std::string volume;

  // Throws kUsage unless `text` is GROUP/VOLUME.
  static VolumeName parse(std::string_view text);
  std::string text() const { return group + "/" + volume; }
  bool operator==(const VolumeName&) const = default;
};

// By GROUP or GROUP/VOLUME: a POINT of its own, or for a clone SOURCE@POINT or SOURCE/VOLUME@POINT.
using Claims = std::map<std::string, std::string>;

struct Claim {
  VolumeName source;
  std::string point;
  bool is_of_group = false;  // The option names the group, and not this volume alone.
  uint64_t sum = 0;          // As a note keeps it.

  // Volumes of one group for which this is the same get one moment.
  std::string from() const { return source.group + "@" + point; }
};

std::optional<Claim> claim_for(const Claims& claims, const VolumeName& name);

}  // namespace varve::splitter
