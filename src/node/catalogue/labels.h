// The two labels that tell this cluster's bucket from an empty one at the same address.
//
// Any upload may land in an empty bucket, if the store loses its disk just then. So a label that is stored
// again has a random stamp, and proves nothing until etcd has that stamp. It gets there once the label has
// been seen beside the other one. A roster or a catalogue cannot serve, since anyone may publish it again.
#pragma once

#include "node/catalogue/ownership.h"

namespace varve {

// Whether reading a label failed for that object's sake, and not for the store's.
bool is_unreadable_label(const Error& error);

// Nothing if it is missing or unreadable.
Task<std::optional<Label>> find_label(const Bucket& bucket, std::string key);

// Whether only the real bucket of `owner` can have it.
bool proves(const std::optional<Label>& label, const Owner& owner);

// Either of the two. As a rule it takes one GET, and asks etcd nothing.
Task<bool> has_proven_label(Kv& kv, const Bucket& bucket, uint32_t era);

// Takes what was just read, of which one label proves. If the other does not, it returns a stamp for
// add_stamp(). Throws kUnavailable if the bucket changes meanwhile.
Task<std::optional<uint64_t>> mend_labels(const Bucket& bucket, const Owner& owner, std::optional<Label> main,
                                          std::optional<Label> spare);

void add_stamp(Owner& owner, uint64_t stamp);

}  // namespace varve
