// A simulated etcd: one shared state, and a client for each process.
#pragma once

#include <map>

#include "clients/etcd/kv.h"
#include "world/world.h"

namespace varve::sim {

struct KvFaults {
  Duration least = 200us;  // Latency, each way.
  Duration most = 2ms;
  bool down = false;        // No quorum: calls time out, and watches break.
  double errors = 0;        // The share of calls that throw. Half of such commits land all the same...
  Duration late = 5s;       // ...up to this much later.
  int answers_to_lose = 0;  // So many commits land, and throw.
  double watch_breaks = 0;  // The chance that a watch breaks instead of delivering.
  Duration watch_lag{};     // The longest extra delay of a delivery.
};

class SimKv {
 public:
  struct Snapshot {
    std::map<std::string, KvEntry> entries;
    Revision revision{1};
  };

  explicit SimKv(World& world);
  ~SimKv();

  // The client of one process. `machine` is its name in cut().
  std::unique_ptr<Kv> attach(std::string machine = {});

  // Change them at any time.
  KvFaults& faults();

  // That machine's clients time out, as if etcd were down.
  void cut(const std::string& machine);
  void heal();

  // What it holds now. Handing an old one to roll_back() is a restore of etcd from a backup.
  const Snapshot& snapshot() const;
  void roll_back(Snapshot to);

  // Its clients' calls that are under way fail, and their later ones go to `other`.
  void lead_to(SimKv& other);

  uint64_t reads() const;
  uint64_t bytes_got() const;  // Of the values that get() has given.
  uint64_t commits() const;

 private:
  struct Server;
  class Client;
  class Watch;
  std::shared_ptr<Server> server_;
};

}  // namespace varve::sim
