#include "cli/stored_data.h"

namespace varve::cli {
namespace {

constexpr size_t kPacksAtOnce = 64;
constexpr size_t kPiecesRead = 8;

Task<bool> can_open(PackReader& packs, PackId pack) {
  try {
    co_await packs.directory(pack);
    co_return true;
  } catch (const PackError&) {
    co_return false;
  }
}

}  // namespace

Task<> require_packs(Moment& moment, Shapes volumes, size_t most_packs) {
  std::map<PackId, Extent> examples;
  for (const auto& [id, volume] : volumes) {
    for (SpotRange rest = range_of(id, 0, volume.size); !rest.empty() && examples.size() < most_packs;) {
      const Scan scan = co_await moment.scan(rest);
      rest.from = scan.end;
      for (const Extent& extent : scan.extents) {
        if (examples.size() < most_packs) examples.emplace(extent.piece.pack, extent);
      }
    }
  }
  const size_t stride = (examples.size() / kPiecesRead) + 1;
  auto next = examples.begin();
  co_await parallel_for(examples.size(), kPacksAtOnce, [&](size_t index) -> Task<> {
    const auto& [pack, extent] = *next++;
    // A read also finds data that has been stored anew since the scan.
    if (index % stride == 0 || !co_await can_open(moment.source().archive().packs, pack))
      co_await moment.fetch(Extents(1, extent), Fetching::kLeastBytes);
  });
}

}  // namespace varve::cli
