#include "history/tail.h"

#include "base/runtime/offload.h"

namespace varve {
namespace {

constexpr uint64_t kReadSize = 8 * kMiB;
constexpr uint64_t kListSize = 2 * kMiB;  // Without the writes. They take far more once decoded.
constexpr uint64_t kMostSkipped = 8;      // Records between two that are wanted, for them to share a read.
constexpr size_t kReadsInFlight = 8;

Task<std::vector<Record>> read_some(Source& source, Position from, uint64_t max_bytes, bool without_writes) {
  for (int attempt = 0; attempt < 50; ++attempt) {
    auto records = co_await source.read_log(from, max_bytes, without_writes);
    if (!records.empty()) co_return records;
    co_await sleep_for(100ms);
  }
  throw Error(ErrorCode::kUnavailable, "the log of {} has not reached position {}", source.group(), from);
}

Error lost(const Source& source) {
  return {ErrorCode::kInGap, "that moment of {} was lost with the journals that held it", source.group()};
}

Task<> read_run(Source& source, std::span<const Piece> pieces, std::span<Bytes> contents) {
  for (size_t done = 0; done < pieces.size();) {
    uint64_t wanted = 0;
    for (const Piece& piece : pieces.subspan(done)) wanted += piece.length + 64;
    const uint64_t spread = pieces.back().offset - pieces[done].offset + 1;
    const uint64_t size = std::min(kReadSize, std::max(wanted, wanted / (pieces.size() - done) * spread));
    const auto records = co_await read_some(source, Position{pieces[done].offset}, size, false);
    co_await offload(Pool::kCompute, [&] {
      for (const Record& record : records) {
        for (; done < pieces.size() && pieces[done].offset <= record.position.value; ++done) {
          if (pieces[done].offset != record.position.value || record.kind != RecordKind::kWrite)
            throw lost(source);
          if (record.payload.size() != pieces[done].length ||
              piece_checksum(record.payload) != pieces[done].checksum)
            throw Error(ErrorCode::kDamaged, "a write in the log of {} fails its checksum", source.group());
          contents[done] = record.payload;
        }
      }
    });
  }
}

}  // namespace

Task<> for_each_unshipped(Source& source, GroupState shipped, Mark until,
                          std::function<void(const Changes&)> use, TailCopy* copy) {
  GroupState& state = shipped;
  const auto arrived = [&] { return state.time >= until.time || state.position >= until.position; };
  while (!arrived()) {
    const bool copies = copy != nullptr && copy->has_room();
    const auto records =
        co_await read_some(source, state.position + 1, copies ? kReadSize : kListSize, !copies);
    if (copies) co_await source.require_same_group();
    bool is_in_jump = false;
    co_await offload(Pool::kCompute, [&] {
      if (copies) copy->add(records);
      Changes changes;
      for (auto record = records.begin(); record != records.end() && !arrived(); ++record) {
        if (!record->may_follow(state.mark()))
          throw Error(ErrorCode::kUnavailable, "the leader of {} has gone back in time", source.group());
        const bool jumps = record->position != state.position + 1;
        const Piece piece{kJournalPack, record->position.value, static_cast<uint32_t>(record->length),
                          static_cast<uint32_t>(record->checksum)};
        changes.add(state, *record, std::span(&piece, record->kind == RecordKind::kWrite ? 1 : 0));
        if (!jumps || until.includes({state.time, state.position})) continue;
        if (until.time == Timestamp::max() || find_outage(state.gaps, until.time) != nullptr)
          throw lost(source);
        is_in_jump = true;
      }
      use(changes);
    });
    if (!is_in_jump || state.settled_until() >= until.time) continue;
    // The recovery cast doubt on the moment. Only later records tell whether it has lost anything.
    const GroupState newest = (co_await source.status()).state;
    if (newest.settled_until() < until.time || find_outage(newest.gaps_and_withheld(), until.time) != nullptr)
      throw lost(source);
  }
}

Task<std::vector<Bytes>> read_unshipped(Source& source, std::span<const Piece> pieces, const TailCopy* copy) {
  std::vector<Bytes> contents(pieces.size());
  std::vector<size_t> cuts{0};
  if (copy != nullptr)
    cuts.front() = co_await offload(Pool::kBlocking, [&] { return copy->read(pieces, contents); });
  for (size_t i = cuts.front() + 1, size = 0; i <= pieces.size(); ++i) {
    size += pieces[i - 1].length;
    if (i == pieces.size() || size >= kReadSize || pieces[i].offset > pieces[i - 1].offset + kMostSkipped) {
      cuts.push_back(i);
      size = 0;
    }
  }
  co_await parallel_for(cuts.size() - 1, kReadsInFlight, [&](size_t run) {
    const size_t count = cuts[run + 1] - cuts[run];
    return read_run(source, pieces.subspan(cuts[run], count), std::span(contents).subspan(cuts[run], count));
  });
  co_return contents;
}

}  // namespace varve
