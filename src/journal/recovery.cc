#include "journal/recovery.h"

#include <spdlog/spdlog.h>

#include "base/scope.h"

namespace varve::journal {
namespace {

constexpr size_t kTablesInFlight = 16;

// Returns whether all was there, up to `synced`.
bool adopt(Segment& segment, const std::vector<FoundBatch>& batches, uint64_t synced) {
  bool complete = true;
  uint64_t end = 0;
  for (const FoundBatch& batch : batches) {
    if (batch.only_marks) continue;
    if (batch.offset >= synced && (batch.offset != std::max(end, synced) || !batch.whole)) break;
    complete = complete && batch.offset == end && batch.whole;
    for (const auto& [label, place] : batch.intact) segment.add(label, place);
    end = batch.end;
  }
  segment.seal(std::max(end, synced));
  return complete && end >= synced;
}

}  // namespace

Task<bool> recover(std::list<Segment>& segments) {
  // A segment's first batch says where the one before it ends.
  std::vector<Segment*> newest_first;
  for (auto segment = segments.rbegin(); segment != segments.rend(); ++segment)
    newest_first.push_back(&*segment);
  std::vector<bool> has_table(segments.size());
  co_await parallel_for(segments.size(), kTablesInFlight,
                        [&](size_t i) -> Task<> { has_table[i] = co_await newest_first[i]->load_table(); });

  bool damaged = false;
  std::map<uint64_t, uint64_t> synced;
  for (size_t i = 0; i < newest_first.size(); ++i) {
    if (has_table[i]) continue;
    Segment& segment = *newest_first[i];
    const SegmentInfo info = segment.info();
    co_await segment.file().sync();
    const auto batches = co_await segment.scan();
    for (const FoundBatch& batch : batches) {
      synced[batch.synced.sequence] = std::max(synced[batch.synced.sequence], batch.synced.end);
    }
    if (!adopt(segment, batches, info.sealed ? info.length : synced[info.sequence]) ||
        segment.file().size() < info.length) {
      spdlog::error("journal segment {} is damaged: its intact records are kept", info.file);
      damaged = true;
    }
  }
  co_return damaged;
}

}  // namespace varve::journal
