#include "node/collect/rewriter.h"

#include "node/collect/hollow.h"

namespace varve {
namespace {

// The dead bytes may have been cheap copies, and the live ones literals. Only hollowing can tell.
constexpr double kWorthUploading = 0.9;

// If more is needed, there is little to skip.
constexpr double kFetchedInParts = 0.5;

}  // namespace

Task<Rewritten> rewrite_pack(Bucket bucket, HollowJob job, Semaphore& threads, Chain& content) {
  const Cells wanted(decode_bitmap(job.cells));
  const bool in_parts = job.share <= kFetchedInParts && !job.needs_upkeep_node;
  const auto fetched =
      co_await HollowPack::fetch(bucket, job.pack, job.version, in_parts ? &wanted : nullptr);
  if (!fetched) co_return Rewritten{.is_outdated = true};
  const auto turn = co_await threads.acquire();
  content = co_await fetched->hollow(wanted);
  Rewritten result{.downloaded_bytes = fetched->downloaded_bytes(), .size = size_of(content)};
  if (static_cast<double>(result.size) <= kWorthUploading * static_cast<double>(fetched->size()))
    result.freed_bytes = fetched->size() - result.size;
  co_return result;
}

}  // namespace varve
