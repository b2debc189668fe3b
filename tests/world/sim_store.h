// A simulated object store: one shared bucket, and a client for each process. A client stands for the S3
// client with its retries, so an error here is one that retrying did not hide.
#pragma once

#include <map>
#include <set>

#include "clients/s3/object_store.h"
#include "world/world.h"

namespace varve::sim {

struct StoreFaults {
  Duration least = 5ms;  // Latency of a request.
  Duration most = 30ms;
  double stragglers = 0;             // The share of requests that take up to 3 s longer.
  double bytes_per_second = 400e6;   // Each way, shared by all clients.
  uint64_t interleave = UINT64_MAX;  // Transfers share the link by sending this many bytes in turn.
  bool down = false;                 // Calls wait for `patience`, then throw.
  Duration patience = 10s;
  double errors = 0;      // The share of calls that throw. Half of such puts and removes land all the same...
  Duration late = 60s;    // ...up to this much later.
  double duplicates = 0;  // The share of good puts and removes that land once more, as late as that.
  std::set<std::string> archived;   // Keys that it refuses to send while it has them.
  std::set<std::string> throttled;  // Keys of which it says nothing, not even whether it has them.
  uint64_t guarded_block =
      0;  // If set, it refuses a read that touches a rotten block of this size, like MinIO.
  bool verifies_in_place = false;
  Duration list_delay{};  // Listings miss the puts and removes of this long ago.
};

struct StoreCounters {
  uint64_t puts = 0;
  uint64_t gets = 0;
  uint64_t removes = 0;  // Keys.
  uint64_t lists = 0;
  uint64_t uploaded_bytes = 0;
  uint64_t downloaded_bytes = 0;
};

class SimStore {
 public:
  explicit SimStore(World& world);
  ~SimStore();

  // The client of one process. `machine` is its name in cut(). A put that is cancelled may still land.
  std::unique_ptr<ObjectStore> attach(std::string machine = {});

  // Change them at any time.
  StoreFaults& faults();

  // To that machine's clients the store is down.
  void cut(const std::string& machine);
  void heal();

  // The bucket's content, to inspect or to tamper with.
  std::map<std::string, Bytes>& objects();
  uint64_t stored_bytes() const;

  // Flips one bit: in the byte at `offset`, or else in a random one.
  void damage(const std::string& key, std::optional<uint64_t> offset = {});

  // Its clients' changes that are under way fail, and their later calls go to `other`.
  void lead_to(SimStore& other);

  StoreCounters& counters();

  // Called as each put (with its content) or remove (without) lands, before it takes effect.
  using Observer = std::function<void(const std::string& key, const std::optional<Bytes>& content)>;
  void observe(Observer observer);

 private:
  struct Server;
  class Client;
  std::shared_ptr<Server> server_;
};

}  // namespace varve::sim
