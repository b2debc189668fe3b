#include "host/splitter/follow.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"

namespace varve::splitter {
namespace {

// A leader holds each part of a step in memory until all of that part has come.
constexpr size_t kLargestPart = kMaxWriteSize + (64 * kKiB);

class Step {
 public:
  explicit Step(Attachment& log) : log_(log) {}

  Task<> add(Record record) {
    if (bytes_ + record.footprint() > kLargestPart) co_await send_part(false);
    bytes_ += record.footprint();
    records_.push_back(std::move(record));
  }

  Task<> finish() { return send_part(true); }

 private:
  Task<> send_part(bool is_last) {
    if (records_.empty()) co_return;
    Record step = make_record(RecordKind::kStep);
    step.offset = is_last ? 0 : 1;
    step.length = records_.size();
    log_.append(std::move(step));
    for (Record& record : std::exchange(records_, {})) log_.append(std::move(record));
    bytes_ = 0;
    co_await log_.wait_until_saved(log_.last_appended());
  }

  Attachment& log_;
  std::vector<Record> records_;
  size_t bytes_ = 0;
};

// Returns how many bytes that was, or nothing if some cannot be read. The step is then left unfinished.
Task<std::optional<uint64_t>> send_ranges(Primary& primary, Step& step, std::span<const Range> ranges) {
  RangeSet sent;
  uint64_t bytes = 0;
  for (const Range& range : ranges) {
    for (Range rest : sent.gaps_in(range.within({0, primary.size()}))) {
      bytes += rest.length;
      while (!rest.empty()) {
        Record record;
        try {
          record = co_await read_as_record(primary, rest);
        } catch (const Error&) {
          co_return std::nullopt;  // The copy reports it.
        }
        rest = Range::between(rest.offset + record.length, rest.end());
        co_await step.add(std::move(record));
      }
    }
    sent.add(range);
  }
  co_await step.finish();
  co_return bytes;
}

}  // namespace

Task<Record> read_as_record(Primary& primary, Range range) {
  const nbd::Extent extent = (co_await primary.extents(range, 1)).at(0);
  if (extent.is_hole) co_return make_zero(range.offset, extent.length);
  Bytes content = co_await primary.read(range.offset, std::min(range.length, kMiB));
  co_return is_all_zero(content) ? make_zero(range.offset, content.size())
                                 : make_write(range.offset, std::move(content));
}

Task<> follow_primary(Replica& replica, Attachment& log, VolumeView& view, std::vector<Range> ranges) {
  Ledger& ledger = replica.ledger;
  const uint64_t size = replica.primary.size();
  const bool lacks_resize = size != view.state.size && ledger.note().resizing_to == view.state.size;
  // A shrink may have cut off any amount, and the volume is not served until the step has ended.
  const bool can_undo_resize = lacks_resize && size <= view.state.size + kMaxWriteSize;
  std::optional<uint64_t> bytes;
  if (!ledger.dirty().any() && !ledger.note().ahead && (size == view.state.size || can_undo_resize)) {
    Step step(log);
    if (lacks_resize) co_await step.add(make_resize(size));
    bytes = co_await send_ranges(replica.primary, step, ranges);
    if (log.last_appended() > view.state.last_write) view.state.size = size;
  }
  if (!bytes) {
    for (const Range& range : ranges) ledger.mark_dirty(range);
  } else if (*bytes > 0) {
    spdlog::info(
        "{}: history has followed its primary in {} that was being written at the crash. If this host is a "
        "clone or has gone back, some of that was acknowledged: {}@position:{} has every saved write",
        replica.name.text(), format_size(*bytes), replica.name.group, view.position);
  }
}

}  // namespace varve::splitter
