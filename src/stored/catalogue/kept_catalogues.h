// A mirror keeps each catalogue whose successor has fewer points, for as long as it keeps their objects. So a
// shortened retention takes no point from it before its delay has passed.
#pragma once

#include "stored/catalogue/catalogue.h"

namespace varve {

Task<> keep_catalogue(Bucket bucket, Catalogue catalogue, Timestamp since);

// Those that have been kept since `time`, or longer.
Task<> drop_kept_catalogues(Bucket bucket, Timestamp time, std::optional<GroupInfo> only = {});

// The newest that retains that moment. Nothing in a bucket that is no mirror.
Task<std::optional<Catalogue>> find_kept_catalogue(Bucket bucket, GroupInfo group, Timestamp moment);

}  // namespace varve
