// Where the bucket describes itself. See docs/format/catalogue.md.
#pragma once

#include "stored/catalogue/series.h"

namespace varve {

// Names a cluster that owns the bucket, for one era. That of era 0 also shows that the key is right.
struct Label {
  uint64_t cluster = 0;
  uint64_t unused = 0;
};

struct Roster {
  uint64_t sequence = 0;
  std::vector<std::string> names;  // Sorted. A deleted group's is taken out by a collection.
  // Sorted. Those that had a whole catalogue in the bucket when they were entered. Up to release 0.2.0 a name
  // was entered before that, so it is not known of the others.
  std::vector<std::string> begun;
};

constexpr std::string_view kCataloguesFolder = "catalogues/";

// The folder's name does not give away the group's.
Series catalogue_series(const Bucket& bucket, std::string_view group);
Series roster_series(const Bucket& bucket);
// The newest that can be read, or an empty one.
Task<Roster> read_roster(const Bucket& bucket);

std::string label_key(uint32_t era);

// Throws kFailed, with advice, if the label does not open.
Task<std::optional<Label>> read_label(const Bucket& bucket, uint32_t era);
Task<> write_label(const Bucket& bucket, uint32_t era, Label label);
Task<std::optional<Label>> read_label_at(const Bucket& bucket, std::string key);
Task<> write_label_at(const Bucket& bucket, std::string key, Label label);

}  // namespace varve
