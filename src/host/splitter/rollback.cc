#include "host/splitter/rollback.h"

#include <spdlog/spdlog.h>

#include "host/splitter/digest_check.h"
#include "host/splitter/verify.h"

namespace varve::splitter {
namespace {

constexpr size_t kRunsAtOnce = 256;
constexpr size_t kMaxPromises = 16;
constexpr Duration kLogPatience = 15s;
constexpr Duration kHistoryPatience = 2min;
constexpr Duration kProgressEvery = 250ms;
constexpr Duration kLookWhileBound = 1s;
constexpr Duration kPauseAfterFailure = 5s;

// The log may wait for this volume although its note has no promise: either of the two may have been lost.
constexpr Duration kLookWhileFree = 1min;

}  // namespace

Rollback::Rollback(Replica& replica, Protection& protection, Semaphore& reshaping, Resize resize)
    : replica_(replica),
      protection_(protection),
      note_(replica.ledger.note()),
      reshaping_(reshaping),
      resize_(std::move(resize)) {
  replica_.before_synced = [this]() -> Task<> {
    if (note_.rolling_back_to || find_begun() != nullptr) co_await declare_if_lost(co_await ask_log(false));
  };
}

Task<> Rollback::start() {
  has_part_ = replica_.was_attached_in_rollback;
  if (is_bound()) co_await try_to_follow();
  following_.spawn(keep_following());
}

// No log will ever tell a volume whose protection has ended that its rollback has.
bool Rollback::is_bound() const {
  return !note_.rollback_promises.empty() || note_.rolling_back_to ||
         (has_part_ && !replica_.path.passes_through());
}

void Rollback::require_none() const {
  if (!is_bound()) return;
  throw Error(ErrorCode::kDenied, "{} is being rolled back: see `varve group show {}`", replica_.name.text(),
              replica_.name.group);
}

RollbackPromise* Rollback::find_promise(uint64_t token) {
  const auto found = std::ranges::find_if(note_.rollback_promises, [&](const RollbackPromise& promise) {
    return token != 0 && (promise.token == token || promise.declared_as == token);
  });
  return found == note_.rollback_promises.end() ? nullptr : &*found;
}

RollbackPromise* Rollback::find_begun() {
  const auto found = std::ranges::find_if(note_.rollback_promises, &RollbackPromise::has_begun);
  return found == note_.rollback_promises.end() ? nullptr : &*found;
}

// It finds all that could refuse the rollback, before any volume of the group has changed.
Task<> Rollback::promise(Order order) {
  if (!protection_.is_mirrored())
    throw Error(ErrorCode::kFailed, "it is not fully protected now, so a rollback could not be undone");
  // The caller has seen no client, and only the promise keeps them out. So nothing is awaited before it.
  if (find_promise(order.token) == nullptr) {
    if (note_.rollback_promises.size() >= kMaxPromises)
      throw Error(ErrorCode::kFailed, "too many rollbacks wait for it: try again in a minute");
    note_.rollback_promises.push_back(
        {order.token, order.deadline, note_.group, protection_.volume(), order.position, order.size > 1});
    promised_.notify();
  }
  co_await replica_.ledger.save();
  // Only what history says has changed is put back.
  if ((co_await describe_volume(replica_)).state.mismatch) {
    throw Error(ErrorCode::kFailed,
                "it differs from its history, so nothing was changed: run `varve verify {} --repair` first",
                replica_.name.text());
  }
  const uint64_t size = nearest_size(co_await size_at(order.position));
  if (size != replica_.primary.size()) co_await replica_.primary.prepare_resize(size);
}

Task<> Rollback::release(uint64_t token) {
  RollbackPromise* promise = find_promise(token);
  if (promise == nullptr) co_return;
  promise->deadline = {};
  promise->is_shared = false;
  co_await follow_log();
}

Task<> Rollback::await_part(uint64_t token, OrderStatus& status) {
  const auto report = [&] {
    if (under_way_ == token) status = progress_;
  };
  Scope reporting;
  reporting.spawn([&]() -> Task<> {
    for (;; co_await sleep_for(kProgressEvery)) report();
  });
  co_await follow_log();
  report();
  if (has_finished(token)) co_return;
  throw Error(ErrorCode::kFailed, "it has not gone back, since {}: run the rollback again",
              left_open_ == token ? "its primary or its state directory was replaced"
                                  : "the cluster has lost the decision");
}

Task<> Rollback::try_to_follow() {
  try {
    co_return co_await follow_log();
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kDamaged || error.code() == ErrorCode::kNotRetained) {
      replica_.note_trouble(Trouble::kRollback,
                            fmt::format("its rollback cannot end. Roll back to another point, or if there is "
                                        "none, retire the volume: {}",
                                        error.what()));
    } else {
      spdlog::error("{} is not served until its rollback has ended: {}", replica_.name.text(), error.what());
    }
  }
  co_await sleep_for(kPauseAfterFailure);
}

Task<> Rollback::keep_following() {
  while (!replica_.path.failure()) {
    if (is_bound()) {
      co_await sleep_for(kLookWhileBound);
      if (is_bound()) co_await try_to_follow();
      continue;
    }
    try {
      if (protection_.is_protected() && (co_await ask_log(true)).part) co_await follow_log();
    } catch (const Error& error) {
      spdlog::debug("{}: looking for a rollback: {}", replica_.name.text(), error.what());
    }
    if (!is_bound())
      co_await promised_.wait_for(protection_.is_protected() ? kLookWhileFree : kPauseAfterFailure);
  }
}

Task<RollbackView> Rollback::ask_log(bool quick) {
  const DescribeRollbackRequest request{.volume = protection_.volume(), .quick = quick};
  co_return co_await replica_.host.cluster.call_leader(replica_.name.group, request, kLogPatience);
}

Task<> Rollback::follow_log() {
  const auto turn = co_await turn_.acquire();
  while (true) {
    if (protection_.volume() == VolumeId{})
      throw Error(ErrorCode::kUnavailable, "the cluster does not answer");
    const RollbackView log = co_await ask_log(false);
    if (std::ranges::any_of(note_.rollback_promises, [&](const RollbackPromise& promise) {
          return promise.group != log.group || promise.volume != protection_.volume();
        })) {
      spdlog::warn("{} is a new volume now, so its rollback cannot be finished", replica_.name.text());
      note_.forget_rollback();
      co_await replica_.ledger.save();
    }
    has_part_ = log.part.has_value();
    if (co_await declare_if_lost(log)) continue;
    if (!log.part || log.part->is_done) {
      replica_.note_trouble(Trouble::kRollback, "");
    } else {
      co_await drop_promises(log);  // The part may never end, and other rollbacks need room to replace it.
      if (co_await do_part(*log.part)) continue;
    }
    co_return co_await drop_promises(log);
  }
}

// The primary, or the group, may be half rolled back while the log does not know it: it has lost its end, or
// the note is older than such records. Returns whether that was so.
Task<bool> Rollback::declare_if_lost(const RollbackView& log) {
  const auto may_be_torn = [&] {
    const RollbackPromise* begun = find_begun();
    return begun != nullptr && begun->is_shared && !log.part && find_promise(log.last_rollback) != begun;
  };
  const bool is_group_torn = may_be_torn() && co_await has_log_lost_records() && may_be_torn();
  RollbackPromise* promise = find_begun();
  if (!is_group_torn && (!note_.rolling_back_to || (log.part && !log.part->is_done))) co_return false;
  if (promise == nullptr) {
    promise = &note_.rollback_promises.emplace_back(RollbackPromise{.token = runtime().random() | 1,
                                                                    .group = log.group,
                                                                    .volume = protection_.volume(),
                                                                    .target = *note_.rolling_back_to,
                                                                    .has_begun = true});
  }
  if (promise->declared_as == 0 || promise->declared_as == log.last_rollback)
    promise->declared_as = runtime().random() | 1;
  const BeginRollbackRequest request{.rollback = {.token = promise->declared_as,
                                                  .target = promise->target,
                                                  .target_time = promise->target_time,
                                                  .volumes = {protection_.volume()}},
                                     .deadline = std::max(log.time, log.withdrawn_until) + kLogPatience,
                                     .follows = log.last_rollback};
  co_await replica_.ledger.save();
  co_await replica_.host.cluster.call_leader(replica_.name.group, request, kLogPatience);
  co_return true;
}

// If not, a rollback that the log no longer shows has given way to a later one.
Task<bool> Rollback::has_log_lost_records() {
  const VolumeView view = co_await describe_volume(replica_);
  co_return !protection_.is_protected() || view.state.phase != VolumePhase::kProtected ||
      object_while_running(replica_.ledger, view).has_value();
}

// Returns whether it has told the log that the part is done.
Task<bool> Rollback::do_part(RollbackPart part) {
  if (std::exchange(under_way_, part.token) != part.token) progress_ = {};
  if (RollbackPromise* promise = find_promise(part.token); promise != nullptr && !has_finished(part.token)) {
    const uint64_t token = promise->token;
    promise->deadline = {};  // It begins only once.
    promise->target = part.target;
    promise->target_time = part.target_time;
    co_await put_back(token, part);
    co_await note_beginning(token);
    note_.rolling_back_to.reset();
    note_.rolled_back = {token, part.token};
    co_await replica_.ledger.save();
  }
  // The log has forgotten which other volumes had a part, so nothing would wait for them.
  const RollbackPromise* promise = find_promise(part.token);
  const bool is_orphaned = promise != nullptr && promise->is_shared && promise->declared_as == part.token;
  if (!has_finished(part.token) || is_orphaned) {
    left_open_ = part.token;
    replica_.note_trouble(
        Trouble::kRollback,
        fmt::format("{}. No volume is served until `varve rollback` is run again",
                    is_orphaned ? "the cluster has lost track of its rollback's other volumes"
                                : "its primary or its state directory was replaced during a rollback"));
    co_return false;
  }
  co_await protection_.wait_until_mirrored();
  const RolledBackRequest done{
      .volume = protection_.volume(), .session = protection_.session(), .token = part.token};
  co_await replica_.host.cluster.call_leader(replica_.name.group, done, kLogPatience);
  co_return true;
}

// Before the first change. Until then, a decision that the log loses leaves nothing to finish.
Task<> Rollback::note_beginning(uint64_t token) {
  const RollbackPromise* promise = find_promise(token);
  if (promise == nullptr) throw Error(ErrorCode::kFailed, "another program has written its primary");
  for (RollbackPromise& each : note_.rollback_promises) each.has_begun = &each == promise;
  note_.rolling_back_to = promise->target;
  note_.rolled_back.clear();
  co_await replica_.ledger.save();
}

// The log's time stands still after its nodes' clocks have stepped back, and then no deadline passes by
// itself.
void Rollback::withdraw_old_promises() {
  std::erase_if(known_since_, [this](const auto& entry) { return find_promise(entry.first) == nullptr; });
  for (const RollbackPromise& promise : note_.rollback_promises) {
    if (now() - known_since_.try_emplace(promise.token, now()).first->second > kTimeToBeginRollback)
      replica_.withdrawn_until = std::max(replica_.withdrawn_until, promise.deadline);
  }
}

// Another volume may have declared again a decision that this one never saw, so the newest shared promise
// stays while any rollback is under way. The one that has begun stays for as long as it may have to be
// declared again.
Task<> Rollback::drop_promises(const RollbackView& log) {
  withdraw_old_promises();
  const RollbackPromise* current = log.part ? find_promise(log.part->token) : nullptr;
  const uint64_t kept = current != nullptr ? current->token : 0;
  const bool has_work = log.part && !log.part->is_done;
  const auto cannot_begin = [&](const RollbackPromise& promise) {
    return promise.deadline < log.time || promise.deadline <= log.withdrawn_until;
  };
  uint64_t newest_shared = 0;
  for (const RollbackPromise& promise : note_.rollback_promises) {
    if (promise.is_shared && cannot_begin(promise)) newest_shared = promise.token;
  }
  const size_t dropped = std::erase_if(note_.rollback_promises, [&](const RollbackPromise& promise) {
    if (!cannot_begin(promise) || promise.token == kept) return false;
    if (promise.has_begun) return !has_work && !(promise.is_shared && log.is_under_way);
    return promise.token != newest_shared || !log.is_under_way;
  });
  if (dropped > 0) co_await replica_.ledger.save();
}

// A device that has grown since the target keeps its size, and gets zeros where the target had ended.
uint64_t Rollback::nearest_size(uint64_t size) const {
  return replica_.primary.can_shrink() ? size : std::max(size, replica_.primary.size());
}

Task<uint64_t> Rollback::size_at(Position position) const {
  const ReadVolumeRequest request{.group = replica_.name.group,
                                  .volume = protection_.volume(),
                                  .at = position,
                                  .end = 0,
                                  .ranges_only = true};
  co_return (co_await replica_.host.cluster.call_any(request, kHistoryPatience, Lane::kBulk)).size;
}

// A log that has lost its end may give the target's position to another record. So each attachment must hear
// that the log has the decision, and, if that was declared again, the target too. Only a mirrored volume has
// reported all of its gaps. Returns the logging period that this holds for.
Task<std::optional<uint64_t>> Rollback::require_target(RollbackPart part) {
  co_await protection_.wait_until_mirrored();
  const std::optional<uint64_t> period = replica_.path.logging_period();
  const RollbackView log = co_await ask_log(false);
  if (!log.part || log.part->token != part.token)
    throw Error(ErrorCode::kFailed, "the cluster has lost the decision, or another rollback has replaced it");
  const RollbackPromise* promise = find_promise(part.token);
  if (log.is_target_lost && promise != nullptr && promise->declared_as == part.token)
    throw Error(ErrorCode::kNotRetained, "its target was lost with the journals");
  co_return period;
}

// Its writes are ordinary ones, so history keeps them, and doing it twice is harmless.
Task<> Rollback::put_back(uint64_t token, RollbackPart part) {
  const auto turn = co_await reshaping_.acquire();
  std::optional<uint64_t> period = co_await require_target(part);
  const auto confirm_target = [&]() -> Task<> {
    if (period != replica_.path.logging_period()) period = co_await require_target(part);
  };
  const auto room = co_await replica_.host.rolling_back.acquire();
  const uint64_t size = co_await size_at(part.target);
  co_await confirm_target();
  bool has_begun = size != replica_.primary.size();
  if (has_begun) co_await note_beginning(token);
  co_await resize_(nearest_size(size));
  co_await protection_.wait_until_mirrored();
  if (const Range beyond = Range::between(size, replica_.primary.size()); !beyond.empty())
    co_await replica_.path.submit({make_zero(beyond.offset, beyond.length)});
  progress_.total = size;
  for (Range rest{0, size}; !rest.empty();) {
    DigestVolumeRequest request{.group = replica_.name.group,
                                .volume = protection_.volume(),
                                .at = replica_.path.saved_position(),
                                .ranges = {rest},
                                .back_to = part.target};
    const auto use = [&](const Digests& reply) -> Task<> {
      co_await confirm_target();
      if (!reply.digests.empty() && !std::exchange(has_begun, true)) co_await note_beginning(token);
      co_await put_back(reply);
    };
    const std::optional<uint64_t> reached =
        co_await read_digests(replica_.host.cluster, std::move(request), use);
    rest = Range::between(reached.value_or(rest.offset), size);
  }
  progress_.progress = size;
  co_await replica_.checkpoint();
}

Task<> Rollback::put_back(const Digests& reply) {
  const std::vector<Record> changes = changes_in(reply);
  co_await parallel_for(changes.size(), kRunsAtOnce, [&](size_t index) -> Task<> {
    const Record& change = changes[index];
    progress_.progress = std::min(progress_.progress + change.length, progress_.total);
    if (change.kind == RecordKind::kWrite && co_await holds(change)) co_return;
    co_await replica_.path.submit({change});
    progress_.bytes += change.length;
  });
}

// What cannot be read is written, which may mend it.
Task<bool> Rollback::holds(const Record& write) {
  try {
    co_return co_await replica_.primary.read(write.offset, write.length) == write.payload;
  } catch (const Error&) {
    co_return false;
  }
}

}  // namespace varve::splitter
