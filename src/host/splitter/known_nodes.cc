#include "host/splitter/known_nodes.h"

#include <spdlog/spdlog.h>

#include "base/util/sealed.h"
#include "protocol/health.h"
#include "protocol/timeouts.h"

namespace varve::splitter {
namespace {

constexpr const char* kFile = "nodes";
constexpr SealedKind kKind{"varve nodes", 1};
constexpr Duration kBetweenLooks = 1s;
constexpr size_t kAskedAtOnce = 8;

Task<std::vector<Address>> load_nodes(Disk& state) {
  try {
    if (const auto sealed = co_await state.load(kFile))
      co_return decode<std::vector<Address>>(kKind.open(*sealed));
  } catch (const Error& error) {
    spdlog::warn("ignoring the state file {}: {}", kFile, error.what());
  }
  co_return std::vector<Address>();
}

// One is enough, since it names others. An old address may be another program's by now, and a search for a
// leader would end at its refusal. So the client hears only of those that answer.
Task<> find_one_that_answers(ClusterClient& cluster, std::vector<Address> nodes) {
  bool has_found = false;
  while (true) {
    co_await parallel_for(nodes.size(), kAskedAtOnce, [&](size_t index) -> Task<> {
      if (has_found) co_return;
      try {
        co_await cluster.rpc().call(nodes[index], HealthRequest{}, 2 * kLocateTimeout);
        cluster.learn({nodes[index]});
        has_found = true;
      } catch (const Error& error) {
        spdlog::debug("{}: {}", nodes[index], error.what());
      }
    });
    if (has_found) co_return;
    co_await sleep_for(kBetweenLooks);
  }
}

}  // namespace

Task<> remember_nodes(Disk& state, ClusterClient& cluster) {
  const std::vector<Address> configured = cluster.nodes();
  const std::vector<Address> saved = co_await load_nodes(state);
  // A config that names another node is newer than the list, and may be for another site.
  if (std::ranges::all_of(configured,
                          [&](const Address& node) { return std::ranges::count(saved, node) > 0; }))
    co_await find_one_that_answers(cluster, saved);
  size_t count = configured.size();
  co_await repeat("saving the list of nodes", kBetweenLooks, [&]() -> Task<> {
    const std::vector<Address> nodes = cluster.nodes();
    if (nodes.size() == count) co_return;
    co_await state.save(kFile, kKind.seal(encode(nodes)));
    count = nodes.size();
  });
}

}  // namespace varve::splitter
