// Ties a write's pieces to the checksum that its host made. The reducer has read each piece back already.
#pragma once

#include <set>

#include "stored/format/recipe.h"
#include "stored/format/record.h"

namespace varve {

// Whether the pieces are that write, end to end, and each lies in one of `packs`. Any thread may call it.
bool is_recipe_of(const Record& write, const Recipe& recipe, const std::set<PackId>& packs);

}  // namespace varve
