// A set of packs and timeline objects, at a bit or less for each.
#pragma once

#include <map>
#include <roaring/roaring.hh>

#include "base/bytes.h"
#include "base/ids.h"

namespace varve {

class ObjectSet {
 public:
  // Returns whether it is new.
  bool add(PackId id) { return serials_[id.writer].addChecked(id.serial); }
  bool contains(PackId id) const;
  uint64_t size() const;

  ObjectSet& operator+=(const ObjectSet& other);
  ObjectSet& operator-=(const ObjectSet& other);

  std::vector<uint64_t> writers() const;
  std::vector<PackId> of_writer(uint64_t writer) const;

  // One writer's part, in Roaring's portable format. Adding throws kDamaged.
  Bytes encode_writer(uint64_t writer) const;
  void add_encoded(uint64_t writer, const Bytes& encoded);

 private:
  std::map<uint64_t, Roaring> serials_;
};

}  // namespace varve
