#include "host/splitter/older_note.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "host/splitter/content_check.h"
#include "host/splitter/digest_check.h"
#include "host/splitter/follow.h"

namespace varve::splitter {
namespace {

Task<bool> holds(Primary& primary, const VolumeRun& run, Range part) {
  if (!run.is_zeros)
    co_return co_await primary.read(part.offset, part.length) == edit_for(run, part).record.payload;
  while (!part.empty()) {
    const Record record = co_await read_as_record(primary, part);
    if (record.kind != RecordKind::kZero) co_return false;
    part = Range::between(part.offset + record.length, part.end());
  }
  co_return true;
}

// That splitter synced each write while it was ahead, and each write to a range that was dirty.
Task<bool> lacks_saved_writes(Replica& replica, const VolumeView& view, Duration patience) {
  Ledger& ledger = replica.ledger;
  const Note& note = ledger.note();
  const ReadVolumeRequest request{.group = replica.name.group,
                                  .volume = view.id,
                                  .since = note.synced.position,
                                  .at = view.position,
                                  .end = replica.primary.size(),
                                  .ranges_only = note.ahead};
  bool lacks = false;
  co_await replica.host.read_history(request, patience, [&](const VolumeRuns& reply) -> Task<> {
    for (const VolumeRun& run : reply.runs) {
      const Range range{run.offset, run.length};
      if (request.ranges_only) ledger.mark_dirty(range);
      for (uint64_t at = range.offset; at < range.end() && !lacks;) {
        const std::optional<Range> dirty = ledger.dirty().next(at);
        const Range part = Range::between(at, dirty ? dirty->offset : range.end()).within(range);
        lacks = !part.empty() && !co_await holds(replica.primary, run, part);
        at = dirty ? dirty->end() : range.end();
      }
    }
  });
  co_return lacks;
}

// The journals may have lost a write of which the note never heard, so only the content can tell. Each byte
// must be as history has it at the log's end, or at the note's checkpoint.
Task<bool> is_all_in_history(Replica& replica, const VolumeView& view, Duration patience) {
  const Range whole{0, replica.primary.size()};
  bool is_known = true;
  const auto use = [&](const Digests& reply) -> Task<> {
    RangeSet differing;
    const Range unread =
        co_await check_digests(replica.primary, reply, [&](Range part) { differing.add(part); });
    is_known = is_known && unread.empty() &&
               std::ranges::count(reply.digests, Digest::Kind::kDamaged, &Digest::kind) == 0;
    for (const Range& range : differing.parts_in(whole)) {
      for (uint64_t at = range.offset; at < range.end() && is_known; at += kMiB) {
        const Range part = range.within({at, kMiB});
        ReadVolumeRequest request{.group = replica.name.group,
                                  .volume = view.id,
                                  .at = view.position,
                                  .offset = at,
                                  .end = part.end()};
        const Bytes last = co_await replica.host.read_bytes(request, patience);
        request.at = replica.ledger.note().synced.position;
        const Bytes synced = co_await replica.host.read_bytes(request, patience);
        const Bytes held = co_await replica.primary.read(at, part.length);
        for (size_t i = 0; i < part.length && is_known; ++i)
          is_known = held.data()[i] == last.data()[i] || held.data()[i] == synced.data()[i];
      }
    }
  };
  DigestVolumeRequest request{
      .group = replica.name.group, .volume = view.id, .at = view.position, .ranges = {whole}};
  spdlog::info("{} is compared with its history, to see what a restore would overwrite", replica.name.text());
  try {
    while (is_known && !request.ranges.front().empty()) {
      if (const auto reached = co_await read_digests(replica.host.cluster, request, use))
        request.ranges.front() = Range::between(*reached, whole.end());
    }
  } catch (const Error&) {
    co_return false;
  }
  co_return is_known;
}

// A restore overwrites the primary. That loses nothing only if the log has all that the splitter wrote there,
// and the point has all of the log's writes. Keeping the primary is always safe, so not knowing counts as no.
Task<std::optional<Timestamp>> point_with_every_write(Replica& replica, const VolumeView& view,
                                                      Duration patience) {
  const Timestamp written_at = view.state.written_at;
  if (replica.ledger.note().ahead || replica.ledger.dirty().any() || written_at == Timestamp{})
    co_return std::nullopt;
  try {
    ContentCheck check(replica);
    const std::optional<VolumeAtPoint> latest = co_await check.find(view, "latest", patience);
    co_return latest && latest->time >= written_at ? std::optional(latest->time) : std::nullopt;
  } catch (const Error&) {
    co_return std::nullopt;
  }
}

}  // namespace

Task<> take_over_older_note(Replica& replica, const VolumeView& view, Duration patience) {
  bool lacks = view.state.last_change() > replica.ledger.note().synced.write;
  try {
    lacks = lacks && co_await lacks_saved_writes(replica, view, patience);
  } catch (const Error& error) {
    // If the moment of this attachment has been thinned away meanwhile, that of the next one will do.
    if (error.code() == ErrorCode::kNotRetained) throw Error(ErrorCode::kInGap, "{}", error.what());
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  if (!lacks) co_return replica.ask_for_comparison("a splitter of an earlier release crashed");
  if (replica.host.inherited.contains(replica.name.text()))
    co_return replica.distrust({"its old splitter was ended while writes waited"});
  if (replica.terms.supersedes_until >= view.state.clean_at) co_return replica.distrust(kChanged);
  const std::string& group = replica.name.group;
  const std::optional<Timestamp> point = co_await point_with_every_write(replica, view, patience);
  std::string restore = "Restore nothing onto it: it may also have writes that no point has";
  if (point) {
    const std::string command =
        fmt::format("varve restore {}@{} --onto {}", group, format_time(*point), replica.name.volume);
    if (co_await is_all_in_history(replica, view, patience)) {
      restore = fmt::format("To bring them back, run `{}=PRIMARY`, and start again", command);
    } else {
      restore += fmt::format(". `{}=ANOTHER_DISK` gives the writes that the cluster has", command);
    }
  }
  throw Error(ErrorCode::kUsage,
              "a splitter of an earlier release crashed, and its primary may lack writes that were saved.\n"
              "{}. To keep the primary as it is, add `--supersede {}`: earlier points stay, and `varve group "
              "show {}` then names the rollback to the last of them",
              restore, format_time(view.time), group);
}

}  // namespace varve::splitter
