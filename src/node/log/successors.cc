#include "node/log/successors.h"

namespace varve {
namespace {

Task<std::optional<Record>> try_to_read(Journal& journal, StreamId stream, Position position) {
  try {
    co_return (co_await journal.read(stream, position, 1)).front();
  } catch (const Error&) {
    co_return std::nullopt;
  }
}

// No recovery ends a log before its released record, and these only rise along a log.
bool may_descend_from(const GroupState& state, const GroupState& released) {
  return state.bytes >= released.bytes && std::ranges::all_of(state.volumes, [&](const auto& entry) {
           const auto known = released.volumes.find(entry.first);
           return known == released.volumes.end() ||
                  entry.second.session_began >= known->second.session_began;
         });
}

// A successor gets its second record only after the swap in etcd, so after every commit that etcd knew
// before.
Task<bool> began_too_early(Journal& journal, const SealRequest& log, StreamId stream, Position first) {
  const std::optional<Record> opening = co_await try_to_read(journal, stream, first);
  if (log.released && opening && opening->kind == RecordKind::kSnapshot &&
      !may_descend_from(decode<GroupState>(opening->payload), *log.released))
    co_return true;
  try {
    co_return co_await journal.was_appended_after(log.stream, log.noted, stream, first + 1);
  } catch (const Error&) {
    co_return false;
  }
}

}  // namespace

Task<Timestamp> successors_until(Journal& journal, SealRequest log) {
  const GroupId group = log.stream.group;
  const std::map<StreamId, StreamExtent> higher(journal.streams().upper_bound(log.stream),
                                                journal.streams().upper_bound({group, {UINT64_MAX}}));
  Timestamp latest;
  for (const auto& [stream, held] : higher) {
    if (epoch_count(stream.epoch) == epoch_count(log.stream.epoch) || held.is_only_opened() ||
        held.last <= log.opened)
      continue;
    // Every record of a successor is later than the log, so any that can be read will do.
    std::optional<Record> last;
    for (uint64_t back = 0; !last && held.first + back <= held.last; back = (2 * back) + 1)
      last = co_await try_to_read(journal, stream, held.last - back);
    if (last && last->hash != 0) co_return Timestamp::max();
    if (last && log.has_hashes) continue;
    if (co_await began_too_early(journal, log, stream, held.first)) continue;
    latest = std::max(latest, last ? last->time : Timestamp::max());
  }
  co_return latest;
}

}  // namespace varve
