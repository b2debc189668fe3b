// What a bucket shows to a cluster that would adopt it, and what it lacks.
#pragma once

#include "node/collect/collector.h"

namespace varve {

// For a refusal: the losses of the groups that are not `accepted`, and the flags that would accept them.
struct Unaccepted {
  std::string what;
  std::string flags;
};
std::optional<Unaccepted> unaccepted(const std::map<std::string, std::string>& losses,
                                     const std::set<std::string>& accepted);

struct Inheritance {
  // One for each name that a group has had, in order. A group of which nothing is left counts as deleted.
  std::vector<Catalogue> catalogues;
  std::map<std::string, std::string> losses;  // By group.

  // Throws kDamaged, with the ways on, if there is a loss in any other group.
  void require_only_losses_of(const std::set<std::string>& accepted) const;
};

// `source` is the bucket, or its past. Groups that this cluster has taken over already are read from etcd.
Task<Inheritance> find_inheritance(const Collector::Parts& parts, Bucket source);

// Adds the objects that those catalogues need, and that `past` no longer has.
Task<> add_lost_objects(Inheritance& inheritance, Bucket past, size_t memory, std::string& doing);

// Adds the groups of which a mirror keeps moments that a shorter retention has dropped. No cluster does.
Task<> add_kept_moments(Inheritance& inheritance, Bucket bucket);

}  // namespace varve
