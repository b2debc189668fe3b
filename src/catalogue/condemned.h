// The objects that no commit may begin to refer to: they are deleted, about to be, or damaged.
//
// The list is in etcd, and only grows. Each change moves a generation key, which every commit expects.
// So a commit either came before a change, and the collector's second mark sees it, or was checked
// against that change. Nobody waits for a shipper, and a paused one cannot slip through.
#pragma once

#include <functional>

#include "base/sync.h"
#include "catalogue/object_set.h"
#include "control/kv.h"

namespace varve {

class Condemned {
 public:
  // `on_added` hears of the objects that each refresh finds.
  explicit Condemned(Kv& kv, std::function<void(const ObjectSet&)> on_added = {})
      : kv_(kv), on_added_(std::move(on_added)) {}

  Task<> refresh();

  // As of the last refresh.
  const ObjectSet& objects() const { return objects_; }

  // Holds for as long as objects() is current.
  std::pair<std::string, Revision> expectation() const;

  Task<> add(ObjectSet objects);

 private:
  Kv& kv_;
  std::function<void(const ObjectSet&)> on_added_;
  ObjectSet objects_;
  Revision generation_;
  Semaphore refreshing_{1};
};

}  // namespace varve
