#include "simulator/stray_judge.h"

#include <spdlog/spdlog.h>

#include "history/rescue.h"
#include "node/journal/journal.h"
#include "node/log/peer_messages.h"
#include "stored/format/lz4_record.h"
#include "stored/timeline/objects.h"

namespace varve::sim {
namespace {

constexpr Duration kTimeToSweep = 12s;  // A node looks at its journal every five seconds.

// By position and hash. The hash covers the label, which a stray may have had put right.
using Writes = std::map<std::pair<Position, uint64_t>, Record>;

// A record was saved if one that follows from it says that it was committed.
Task<> add_saved_writes(Journal& journal, StreamId stream, StreamExtent extent, Writes& saved) {
  std::deque<Record> chain;
  for (Position next = extent.first; next <= extent.last; next = next + 1) {
    if (!journal.holds(stream, next, next)) continue;
    std::vector<Record> records;
    try {
      records = co_await journal.read(stream, next, kMiB);
    } catch (const Error&) {
      continue;
    }
    for (Record& record : records) {
      next = record.position;
      if (!chain.empty() && (next != chain.back().position + 1 || !record.may_follow(chain.back().mark())))
        chain.clear();
      for (; !chain.empty() && chain.front().position <= last_committed_before(record); chain.pop_front()) {
        const Record& one = chain.front();
        if (one.kind == RecordKind::kWrite && !one.is_copy) saved.try_emplace({one.position, one.hash}, one);
      }
      chain.push_back(std::move(record));
    }
  }
}

// A write that was sent again, or put back, has a later time in history than in its first journal.
Task<> strike_out_shipped(Bucket bucket, const Catalogue& catalogue, Writes& saved) {
  const Timeline& timeline = catalogue.timeline;
  std::map<std::tuple<VolumeId, uint64_t, uint64_t>, Timestamp> last_written;
  const Mark after{timeline.all_since};
  co_await for_each_span(bucket, timeline, after, {}, [&](const Span& span) -> Task<> {
    co_await for_each_segment(bucket, segments_between(span, after, {}), [&](const Changes& changes) {
      for (const Change& change : changes.list) {
        if (!change.is_copy) last_written[{change.volume, change.offset, change.length}] = change.mark.time;
      }
    });
  });
  std::erase_if(saved, [&](const auto& entry) {
    const Record& write = entry.second;
    const auto found = last_written.find({write.volume, write.offset, write.length});
    return write.time <= timeline.all_since || write.time > catalogue.state.time ||
           (found != last_written.end() && found->second >= write.time);
  });
}

Task<> judge_group(Estate& estate, GroupInfo group, Writes saved) {
  const auto store = estate.store.attach("admin");
  Archive archive({*store, estate.key}, 8 * kMiB);
  Source source(archive, group.name);
  co_await strike_out_shipped(archive.bucket, *co_await source.catalogue(), saved);
  const size_t unshipped = saved.size();
  const bool had_wrong_clock = estate.plan.wild_clocks || !estate.excuses.wrong_clocks.empty();
  const Rescued rescued =
      co_await rescue(source, {}, [&](size_t, const std::string&, Record change) -> Task<> {
        const auto found = saved.find({change.position, change.hash});
        if (found == saved.end()) co_return;
        Record& write = found->second;
        require((!write.expanded_checksum || expand_payload(write)) && write.payload == change.payload &&
                    write.offset == change.offset,
                "{}: a rescue gives other bytes for record {}", group.name, write.position);
        require(change.time == write.time || (had_wrong_clock && change.time < write.time),
                "{}: a rescue dates record {} at {}, but it was saved at {}", group.name, write.position,
                clock_text(change.time), clock_text(write.time));
        saved.erase(found);
      });
  require(rescued.damage.empty(), "{}: a rescue meets damage", group.name);
  if (unshipped > 0) spdlog::info("{}: {} saved writes are rescued", group.name, unshipped - saved.size());
  for (const auto& [place, write] : saved) {
    require(false, "{}: record {} was saved at {}, and a journal has it, but neither history nor a rescue",
            group.name, write.position, clock_text(write.time));
  }
}

}  // namespace

Task<> judge_strays(Estate& estate, std::span<const GroupInfo> groups) {
  co_await sleep_for(kTimeToSweep);
  std::map<GroupId, Writes> saved;
  for (NodeMachine& node : estate.nodes) {
    SimDisk copy(estate.world);
    copy.put_back(node.disk_in_use().take_copy());
    node.power_cut();
    const auto journal = co_await Journal::open(copy, 16 * kMiB);
    for (const auto& [stream, extent] : std::map(journal->streams()))
      co_await add_saved_writes(*journal, stream, extent, saved[stream.group]);
  }
  co_await sleep_for(estate.store.faults().list_delay);  // From the store alone, a rescue goes by a listing.
  for (const GroupInfo& group : groups) co_await judge_group(estate, group, std::move(saved[group.id]));
}

}  // namespace varve::sim
