// What the operator has said of a splitter's disks, and what each `--from` means for one volume.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/util/time.h"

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
  uint64_t order = 0;        // As in DiskTerms.

  std::string from() const { return source.group + "@" + point; }

  // For two volumes of one group.
  bool shares_moment_with(const Claim& other) const { return from() == other.from() && order == other.order; }
};

std::optional<Claim> claim_for(const Claims& claims, const VolumeName& name);

// Of a command line, or of one `varve volume add`. The first four are as in SplitterOptions.
struct DiskTerms {
  Timestamp supersedes_until;
  Claims claims;
  bool fills = false;
  bool accepts_unproven = false;

  // Zero for a command line, which may be left as it is for years. Each `volume add` draws its own, so its
  // `--from` is never taken for one that was used before.
  uint64_t order = 0;

  std::optional<Claim> claim_for(const VolumeName& name) const;
};

}  // namespace varve::splitter
