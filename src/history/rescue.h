// Gives back the saved writes that are in no exact point: those that history has, and the strays. They make
// layers, which an operator can lay over a restored image. No layer is a point, since it may have holes.
#pragma once

#include "history/source.h"

namespace varve {

struct RescuedLayer {
  size_t number = 0;  // From 1, in order of time. Those with the same `over` go on top of each other.
  bool is_of_strays = false;
  std::optional<Timestamp> over;  // The last exact moment before it, if there is one.
  Timestamp until;                // None of its writes is later.
};

struct Rescued {
  std::vector<RescuedLayer> layers;
  std::vector<std::string> warnings;
  std::vector<std::string> damage;  // What could not be read. All else was given.
};

// Gets each layer's writes, zeroings and resizes, in the order in which they take effect.
using RescueSink = std::function<Task<>(size_t layer, const std::string& volume, Record change)>;

// As etcd has them. From the store alone, as far as a listing shows them.
Task<std::vector<ListedObject>> find_strays(Source& source);

// Covers each stretch without exact points that has strays, or that reaches `until`. That is the newest
// moment, unless it is given.
Task<Rescued> rescue(Source& source, std::optional<Timestamp> until, RescueSink take);

}  // namespace varve
