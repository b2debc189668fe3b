// Makes a group's present whole again, so that the points after some damage are not spoiled by it.
#pragma once

#include "collect/checker.h"
#include "log/cluster_client.h"

namespace varve {

// Each fills in what it did, or why it could not.

// The leader replaces the list of points or makes a fresh checkpoint, and the primaries send what that lacks.
Task<> heal_timeline(ClusterClient& cluster, SpoiledPoints& spoiled);

// The primaries send the ranges that may need the pack, which must be condemned.
Task<> heal_pack(ClusterClient& cluster, Checker& checker, PackId pack, SpoiledPoints& spoiled);

}  // namespace varve
