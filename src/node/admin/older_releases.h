// Keeps nodes of releases up to 0.2.0 out of a cluster. They share its etcd and its bucket, and would write
// to both by their own rules, though no other node talks to them.
//
// They cannot be told to stop, but they obey two things. One ends when it is no longer listed under `nodes/`,
// and does not start while it has a key under `removed-nodes/`. And none touches the bucket before it has
// read `bucket/owner`. So the nodes' list and the owner move to keys that they do not know. What is left in
// their place cannot be decoded, which holds a node of any other name before it begins to work.
#pragma once

#include "protocol/directory.h"

namespace varve {

// Call it before anything else is read from etcd. It does nothing, and returns false, while most nodes still
// run such a release: one node that is upgraded early must not stop their cluster.
Task<bool> try_to_shut_out_older_releases(Kv& kv, Network& network, NodeName self);

}  // namespace varve
