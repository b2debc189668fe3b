#include "simulator/snapshot.h"

#include <openssl/rand.h>
#include <spdlog/spdlog.h>

namespace varve::sim {
namespace {

std::mt19937_64& nonces() {
  static std::mt19937_64 source;  // NOLINT(cert-msc32-c,cert-msc51-cpp): it must repeat.
  return source;
}

}  // namespace

void restart_nonces() { nonces().seed(); }  // NOLINT(cert-msc32-c,cert-msc51-cpp)

void take_snapshot(Estate& estate) {
  if (estate.snapshot_trace) return;
  spdlog::info("the nodes' snapshots are taken");
  estate.snapshot_trace = estate.world.random() ^ estate.world.now().time_since_epoch().count();
  require(estate.past == nullptr || estate.past->snapshot_trace == estate.snapshot_trace,
          "the seed ran differently the second time");
  estate.snapshot_taken.notify();
}

void go_back_to_snapshot(Estate& estate, const std::vector<NodeMachine*>& machines) {
  Estate& past = *estate.past;
  estate.world.take_in(past.world);
  past.kv.lead_to(estate.kv);
  past.store.lead_to(estate.store);
  for (NodeMachine* machine : machines) {
    spdlog::info("FAULT: {} goes back to its snapshot, with its memory", machine->name());
    machine->kill();
    estate.network.reset_connections(machine->name());
    past.network.lead_to(estate.network, machine->name());
    machine->live_as(*std::ranges::find(past.nodes, machine->name(), &Machine::name));
  }
}

}  // namespace varve::sim

// It takes the place of OpenSSL's.
int RAND_bytes(unsigned char* buf, int num) {  // NOLINT(readability-identifier-naming)
  std::generate_n(buf, num, [] { return static_cast<unsigned char>(varve::sim::nonces()()); });
  return 1;
}
