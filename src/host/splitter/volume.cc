#include "host/splitter/volume.h"

#include <spdlog/spdlog.h>

#include "base/runtime/poller.h"
#include "base/util/defer.h"
#include "host/splitter/verify.h"

namespace varve::splitter {
namespace {

constexpr size_t kMaxExtents = 1024;
constexpr Duration kHistoryPatience = 2min;
constexpr Duration kStall = 500ms;

// The rest of `room` from where it first holds something other than zeros.
Task<Range> find_data(Primary& primary, Range room) {
  while (!room.empty()) {
    const nbd::Extent extent = (co_await primary.extents(room, 1)).at(0);
    const uint64_t length = extent.is_hole ? extent.length : std::min(extent.length, kMiB);
    if (!extent.is_hole && !is_all_zero(co_await primary.read(room.offset, length))) break;
    room = Range::between(room.offset + length, room.end());
  }
  co_return room;
}

}  // namespace

Volume::Volume(Host& host, VolumeName name, Primary& primary)
    : replica_(host, std::move(name), primary),
      protection_(replica_),
      rollback_(replica_, protection_, reshaping_, std::bind_front(&Volume::change_size, this)) {}

Task<> Volume::start() {
  // Until then it has no size to tell a client, even if this is cancelled. A failure is thrown again below.
  co_await deliver(replica_.primary.wait_until_open(), Promise<>());
  const Defer release_clients([this] { started_.set(); });
  co_await protection_.start();
  rechecking_.spawn(rechecker_.run());
  co_await origin_work_.start();
  co_await rollback_.start();
}

Task<> Volume::stop() {
  rechecking_.cancel();
  rollback_.stop();
  if (replica_.other_writer != 0)  // No splitter may be there to hear of its close.
    replica_.ask_for_comparison("another program has its primary open for writing");
  co_await origin_work_.stop();
  co_await protection_.stop();
}

bool Volume::is_stalled() const {
  if (replica_.path.failure()) return false;
  return !started_.settled() || now() - replica_.path.waiting_since().value_or(now()) > kStall;
}

std::optional<GroupId> Volume::served_in() const {
  if (!started_.settled() || replica_.path.failure() || is_in_rollback()) return std::nullopt;
  return replica_.path.passes_through() ? GroupId{} : replica_.ledger.note().group;
}

void Volume::require_service() const {
  if (const auto& failure = replica_.path.failure()) throw Error(*failure);
}

bool Volume::is_unfinished() const {
  const OriginStage stage = replica_.origin.stage();
  return stage != OriginStage::kEnded && stage != OriginStage::kAbandoned;
}

void Volume::require_no_clients(std::string_view action) const {
  if (clients_ > 0)
    throw Error(ErrorCode::kFailed, "cannot {} it while a client is connected: disconnect it first", action);
}

void Volume::on_connect() {
  require_service();
  rollback_.require_none();
  if (shrinking_) throw Error(ErrorCode::kDenied, "{} is being resized", name().text());
  ++clients_;
  ++connections_;
}

Task<Bytes> Volume::read(uint64_t offset, size_t length) {
  require_service();
  return replica_.path.read({offset, length});
}

Task<> Volume::write(uint64_t offset, Bytes content) {
  return replica_.path.begin_and_wait({make_write(offset, std::move(content))});
}

bool Volume::begin_write(uint64_t offset, const Bytes& content, const nbd::Ticket& ticket) {
  replica_.path.begin({make_write(offset, content)}, ticket);
  return true;
}

std::shared_ptr<const nbd::Source> Volume::source() {
  require_service();
  return replica_.path.source();
}

Task<> Volume::zero(uint64_t offset, uint64_t length, bool keep_allocated) {
  return replica_.path.submit({make_zero(offset, length), keep_allocated});
}

// Every change that has been answered is durable already.
Task<> Volume::flush() {
  require_service();
  if (Poller* poller = Poller::of_this_thread()) poller->note_flush(now());
  replica_.path.note_flush();
  co_return;
}

Task<std::vector<nbd::Extent>> Volume::extents(uint64_t offset, uint64_t length) {
  require_service();
  return replica_.primary.extents({offset, length}, kMaxExtents);
}

Task<> Volume::carry_out(const Order& order, OrderStatus& status) {
  switch (order.kind) {
    case OrderKind::kReport:
      status.clients = clients_;
      status.bytes = replica_.ledger.dirty().dirty_bytes();
      if (const std::optional<Range> wrong = replica_.origin.first_difference()) status.ranges = {*wrong};
      co_return;
    case OrderKind::kResize:
      co_return co_await resize(order);
    case OrderKind::kVerify:
    case OrderKind::kRepair:
      co_return co_await verify_whole(order, status);
    case OrderKind::kRecopy:
      co_return co_await compare_and_resend(replica_, protection_, order.ranges);
    case OrderKind::kReserve:
      require_no_clients("roll back");
      replica_.origin.require_checked();
      co_await rollback_.promise(order);
      co_return co_await rechecker_.settle_doubt(status);  // Only what history knows of is put back.
    case OrderKind::kSettle:
      if (order.token != 0) may_shrink_ = order.token;
      co_return co_await rechecker_.rule_out_writers(status);
    case OrderKind::kRelease:
      co_return co_await rollback_.release(order.token);
    case OrderKind::kRollBack:
      co_return co_await rollback_.await_part(order.token, status);
    default:
      throw Error(ErrorCode::kFailed, "its splitter is too old for that: upgrade Varve on its host");
  }
}

Task<> Volume::verify_whole(const Order& order, OrderStatus& status) {
  const bool repair = order.kind == OrderKind::kRepair;
  const Timestamp began = (co_await describe_volume(replica_)).time;
  const Range unread = co_await verify(
      replica_, protection_, {.repair = repair, .check = order.token != 0 ? order.token : order.id}, status);
  if (status.bytes > 0 && !repair) co_return;
  if (!unread.empty()) throw Error(ErrorCode::kFailed, "{}", describe_unread(unread));
  co_await report_equal(replica_, protection_, began, true);
  if (repair) replica_.end_recheck();
}

Task<> Volume::resize(const Order& order) {
  const auto turn = co_await reshaping_.acquire();
  rollback_.require_none();
  const bool shrinks = order.size < size();
  if (shrinks && order.token != 0 && order.token != may_shrink_)
    throw Error(ErrorCode::kFenced, "nothing was changed: it has been resized since this was planned");
  shrinking_ = shrinks;
  const Defer done([this] { shrinking_ = false; });
  if (shrinking_) require_no_clients("shrink");
  co_await change_size(order.size);
}

Task<> Volume::change_size(uint64_t size) {
  if (size == this->size()) co_return;
  may_shrink_ = 0;
  if (size > kMaxVolumeSize)
    throw Error(ErrorCode::kUsage, "a volume holds at most {} bytes", kMaxVolumeSize);
  const Range data = co_await find_data(replica_.primary, co_await replica_.primary.prepare_resize(size));
  co_await wait_out_gap();
  Note& note = replica_.ledger.note();
  const auto change = [&]() -> Task<> {
    note.resizing_to = size;
    co_await replica_.ledger.save();
    co_await wait_out_gap();
    if (data.empty()) co_return co_await replica_.path.submit({make_resize(size)});
    spdlog::warn("{}: the added room holds data, which is copied inside a gap", name().text());
    co_await protection_.grow_over(data, size);
  };
  const Promise<> outcome;
  co_await deliver(change(), outcome);
  // A start checks little while the note has a resize, so one that was refused must not stay there.
  if (!replica_.path.failure()) {
    co_await replica_.take_stock();
    note.resizing_to.reset();
    co_await replica_.ledger.save();
  }
  co_await outcome.get();
}

Task<> Volume::wait_out_gap() {
  for (const Instant began = now(); replica_.path.is_alone(); co_await sleep_for(100ms)) {
    if (const auto& failure = replica_.path.failure()) throw Error(*failure);
    if (now() - began > kHistoryPatience)
      throw Error(ErrorCode::kUnavailable, "it cannot be resized inside a gap");
  }
}

}  // namespace varve::splitter
