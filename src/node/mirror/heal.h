// Puts back what a bucket has lost, from its mirror. It heals a mirror from the first bucket too.
#pragma once

#include "node/collect/messages.h"

namespace varve::mirror {

struct Healed {
  std::vector<std::string> keys;
  CheckReport report;  // Of the bucket alone, afterwards.
};

// As check_store() of `damaged`. It never changes `other`, or a catalogue.
Task<Healed> heal_from(Bucket other, Bucket damaged, std::string group, bool read_data, size_t memory,
                       std::string& doing);

}  // namespace varve::mirror
