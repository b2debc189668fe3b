// Makes a group's present whole again, so that the points after some damage are not spoiled by it.
#pragma once

#include "node/collect/checker.h"
#include "node/collect/collector.h"
#include "protocol/cluster_client.h"

namespace varve {

// Stores a lost object again, exactly as it was, if the node that uploaded it has it still.
Task<bool> put_back_from_nodes(const Collector::Parts& parts, std::string key);

// Has the leader copy what the records of damage say into its catalogue, for readers of the store alone.
Task<> publish_spoiled(ClusterClient& cluster, std::string group);

// The other two fill in what they did, or why they could not.

// The leader replaces the list of points or makes a fresh checkpoint, and the primaries send what that lacks.
Task<> heal_timeline(ClusterClient& cluster, SpoiledPoints& spoiled);

// The primaries send the ranges that may need the pack, which must be condemned.
Task<> heal_pack(ClusterClient& cluster, Checker& checker, PackId pack, SpoiledPoints& spoiled);

}  // namespace varve
