#pragma once

#include "stored/format/group_state.h"

namespace varve {

// Keeps `stretches` in order, and disjoint.
void insert_stretch(std::vector<Outage>& stretches, Outage added);

}  // namespace varve
