// Says why a time is no point, and which points are nearest. `is_shipped` says that `state` is the store's.
#pragma once

#include "history/source.h"
#include "stored/timeline/retention.h"

namespace varve {

constexpr std::string_view kPositionLabel = "position:";

std::string nearest_points(Timestamp time, const GroupState& state, const Retention& kept);

// These two can befall a moment that was a point.
bool is_in_gap_or_withheld(const GroupState& state, Timestamp time);

std::pair<ErrorCode, std::string> explain(Timestamp time, const GroupState& state, bool is_shipped);

Error refusal_of(std::string_view group, Timestamp time, const GroupState& state, const Retention& kept,
                 bool is_shipped);

Error refusal_of_doubt(std::string_view group, Timestamp time, std::string_view cause,
                       const GroupState& state, const Retention& kept);

// Throws `refusal`, which ends with the nearest points of `time`, and adds their positions.
Task<> refuse(Source& source, Error refusal, Timestamp time, const GroupState& state, const Retention& kept);

}  // namespace varve
