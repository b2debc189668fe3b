// Catalogues through the cluster. Any node answers these.
#pragma once

#include "clients/net/rpc.h"
#include "stored/catalogue/catalogue.h"

namespace varve {

using PinId = Id<struct PinTag>;  // Random, drawn by the reader.

// A pin that is not renewed for this long is dropped.
constexpr Duration kPinLifetime = 5min;

// A pin that holds this as a `point` also holds every moment from its earliest other point on.
constexpr Timestamp kAllLater = Timestamp::max();

// The newest committed catalogue, with today's bookmarks; an empty one if nothing is shipped yet. Read the
// log from `state.position + 1`, and ask again if that has been released meanwhile. Throws kNotFound.
//
// With `pin`, nothing that the catalogue names is collected while the pin lives. One pin may be asked for
// again, and then holds the earlier catalogues as well. While etcd is down the answer comes from the store,
// unpinned, and a reader that misses an object asks again.
struct CatalogueRequest {
  static constexpr std::string_view kMethod = "catalogue.get";
  using Reply = Catalogue;
  std::string group;
  PinId pin;
  std::optional<Timestamp> point;  // With `pin`: retention also keeps this moment in later catalogues.
};

// Send it about twice a minute. Throws kNotFound if the pin has been dropped.
struct RenewPinRequest {
  static constexpr std::string_view kMethod = "catalogue.renew_pin";
  using Reply = Done;
  PinId pin;
};

struct ReleasePinRequest {
  static constexpr std::string_view kMethod = "catalogue.release_pin";
  using Reply = Done;
  PinId pin;
};

}  // namespace varve
