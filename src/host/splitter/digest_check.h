// Compares a primary with the digests of its history.
#pragma once

#include "host/splitter/replica.h"
#include "protocol/digest_messages.h"

namespace varve::splitter {

// Calls `use` with each reply of one pass, and returns how far that has covered the ranges. Nothing if the
// node has forgotten the pass meanwhile.
Task<std::optional<uint64_t>> read_digests(ClusterClient& cluster, DigestVolumeRequest request,
                                           std::function<Task<>(const Digests&)> use);

// The shortest range that covers both. An empty one covers nothing.
Range hull_of(Range one, Range other);

// Throws kFailed if the reply has no such sum.
uint32_t sum_at(const Digests& reply, size_t index);

// The writes and zeroings of a pass that has a `back_to`. Throws kUnavailable if one fails its checksum.
std::vector<Record> changes_in(const Digests& reply);

// Calls `differs` with each range, or cell, in which the primary's bytes are not those of the digest. It
// passes damaged ones over. Returns a range that covers all that it could not read from the primary.
Task<Range> check_digests(Primary& primary, const Digests& reply, std::function<void(Range)> differs);

}  // namespace varve::splitter
