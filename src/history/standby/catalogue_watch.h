// Follows a group's catalogues in the store. A search takes a listing and some fifty requests, so it asks for
// the next one by its number instead.
#pragma once

#include "stored/catalogue/catalogue.h"
#include "stored/catalogue/layout.h"

namespace varve::standby {

class CatalogueWatch {
 public:
  CatalogueWatch(const Bucket& bucket, std::string group) : bucket_(bucket), group_(std::move(group)) {}

  // The newest. It may miss one that does not follow the last for a few calls. Throws as find_catalogue().
  Task<Catalogue> look();

  // The next look is a search.
  void forget() { known_.reset(); }

 private:
  Task<bool> follow(Catalogue& known);

  Bucket bucket_;
  std::string group_;
  Series series_ = catalogue_series(bucket_, group_);
  std::optional<Catalogue> known_;
  uint64_t looks_ = 0;
  uint64_t idle_looks_ = 0;
};

}  // namespace varve::standby
