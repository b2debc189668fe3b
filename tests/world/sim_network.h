// A network of simulated processes, which behaves like TCP: a cut link holds messages back, and
// delivers them late if it heals while both ends are still open.
#pragma once

#include <set>

#include "clients/net/network.h"
#include "world/world.h"

namespace varve::sim {

class SimNetwork {
 public:
  explicit SimNetwork(World& world);
  ~SimNetwork();

  // The network as one process sees it. `who.name` is its machine's name in cut().
  std::unique_ptr<Network> attach(Identity who);

  // Loses what `from` sends to `to`, one way.
  void cut(const std::string& from, const std::string& to);

  // That share of what the machine sends is resent, as TCP does, after 200 ms and then ever later.
  void lose_packets(const std::string& machine, double share);
  void heal();

  // All that the machine sends queues for a link of this speed, and so does all that it gets. Zero ends that.
  void limit_rate(const std::string& machine, double bytes_per_second);

  // What `from` sends to `to` within `spell` arrives only after `delay`, and holds up its connection. No end
  // can see why, as when TCP has backed off in a cut that has healed since.
  void back_off(const std::string& from, const std::string& to, Duration spell, Duration delay);

  // Resets every connection of that machine, as a firewall might.
  void reset_connections(const std::string& machine);

  // The machine's connections are reset, and it is on `other` from now on.
  void lead_to(SimNetwork& other, const std::string& machine);

  void set_latency(Duration least, Duration most);

  // `listener` sees every message as it is sent.
  void tap(std::function<void(std::string_view)> listener);

 private:
  struct Fabric;
  class End;
  class Port;
  class Interface;
  std::shared_ptr<Fabric> fabric_;
};

}  // namespace varve::sim
