// A mirror keeps each catalogue whose successor has fewer points, for as long as it keeps their objects. So a
// shortened retention takes no point from it before its delay has passed.
#pragma once

#include "stored/catalogue/catalogue.h"

namespace varve {

// Keeps `held` if `next` has other points, or another policy of retention.
Task<> keep_catalogue(Bucket bucket, Catalogue held, const Catalogue& next, Timestamp since);

// Whether a kept catalogue has moments that the group's policy would still retain, had it not been changed to
// that of `newest`. It lists them.
Task<bool> keeps_what_a_policy_dropped(Bucket bucket, Catalogue newest);

// Those that have been kept since `time`, or longer.
Task<> drop_kept_catalogues(Bucket bucket, Timestamp time, std::optional<GroupInfo> only = {});

// Nothing unless that is the key of a kept catalogue.
std::optional<Timestamp> kept_since(std::string_view key);

// The newest that retains that moment. Nothing in a bucket that is no mirror.
Task<std::optional<Catalogue>> find_kept_catalogue(Bucket bucket, GroupInfo group, Timestamp moment);

}  // namespace varve
