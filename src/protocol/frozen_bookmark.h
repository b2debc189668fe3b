#pragma once

#include "protocol/cluster_client.h"
#include "protocol/ship_messages.h"

namespace varve {

// Makes a bookmark while all of the group's hosts that have freeze commands are frozen, and thaws them
// whatever happens. If none has such commands, or one has no splitter, could not be frozen or thawed too
// soon, it throws and leaves no bookmark.
Task<Bookmark> create_frozen_bookmark(ClusterClient& cluster, std::string group,
                                      CreateBookmarkRequest request);

}  // namespace varve
