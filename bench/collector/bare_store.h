// A simulated bucket that holds packs without their frames, and counts what each client asks of it.
#pragma once

#include <map>

#include "clients/s3/object_store.h"
#include "world/world.h"

namespace varve::bench {

struct Traffic {
  uint64_t requests = 0;
  uint64_t downloaded = 0;
  uint64_t uploaded = 0;
  uint64_t verified = 0;  // Packs.
};

struct BareBucket {
  struct Object {
    Bytes tail;
    uint64_t size = 0;
  };
  std::map<std::string, Object> objects;
  Instant link_free_at;
};

// A request takes 50 to 300 ms, and all share 400 MB/s. A frame comes back empty, at its full cost, and every
// pack verifies in place. A background read of a pack never ends, so hollowing, the scrub's downloads and the
// rebuilding of the index stay out of the figures.
class BareStore : public ObjectStore {
 public:
  BareStore(sim::World& world, BareBucket& bucket) : world_(world), bucket_(bucket) {}

  Task<> put(std::string key, Chain content, Urgency urgency) override;
  Task<std::optional<Bytes>> get(std::string key, Urgency urgency) override;
  Task<std::optional<Bytes>> get_range(std::string key, Range range, Urgency urgency) override;
  Task<std::optional<Bytes>> get_tail(std::string key, uint64_t length, Urgency urgency) override;
  Task<> remove(std::vector<std::string> keys) override;
  Task<std::vector<ListedObject>> list(std::string prefix) override;
  Task<std::vector<ListedObject>> verify_in_place(std::vector<std::string> keys) override;

  Traffic traffic;
  bool is_instant = false;

 private:
  Task<> request(uint64_t downloaded, uint64_t uploaded = 0);

  sim::World& world_;
  BareBucket& bucket_;
  std::map<std::pair<std::string, uint64_t>, int> retries_;
};

}  // namespace varve::bench
