#include "host/splitter/freezer.h"

#include <spdlog/spdlog.h>

namespace varve::splitter {
namespace {

constexpr Duration kGlance = 100ms;
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 5min;

// A freeze that has failed is reported after its thaw, or after this long.
constexpr Duration kTimeToUndo = 5s;

}  // namespace

Freezer::Freezer(Disk& state, std::string group, const GroupHooks& hooks, ReadHooks read_hooks, Shell shell,
                 std::function<bool()> is_stalled)
    : state_(state),
      group_(std::move(group)),
      marker_(group_ + ".frozen"),
      read_hooks_(std::move(read_hooks)),
      shell_(std::move(shell)),
      is_stalled_(std::move(is_stalled)) {
  take_hooks(hooks);
}

void Freezer::take_hooks(const GroupHooks& all) {
  has_hooks_ = all.contains(group_);
  if (has_hooks_) hooks_ = all.at(group_);
}

Task<> Freezer::start() {
  if (!has_hooks_) co_return;
  if (const std::optional<Bytes> marker = co_await state_.load(marker_)) {
    name_ = marker->text();
    work_.spawn(keep_thawing());
  }
}

Task<> Freezer::release() {
  if (!is_busy()) co_return;
  if (stage_ != Stage::kThawing) fail("its splitter is stopping");
  co_await wait_until_idle(hooks_.timeout);
}

Task<bool> Freezer::freeze(uint64_t token) {
  std::optional<GroupHooks> present;
  if (token_ != token) {
    if (read_hooks_) present = co_await read_hooks_();
    if (stage_ == Stage::kThawing) co_await wait_until_idle(kTimeToUndo);
    if (token_ != token && is_busy())
      throw Error(ErrorCode::kFailed, "its host is frozen for another bookmark");
  }
  if (token_ != token) {
    if (present) take_hooks(*present);
    if (!has_hooks_) co_return false;
    token_ = token;
    failure_.reset();
    is_thaw_wanted_ = false;
    work_.cancel();
    work_.spawn(freeze_and_thaw());
  }
  while (token_ == token && stage_ == Stage::kFreezing && !failure_) co_await changed_.wait();
  if (token_ != token || !failure_) co_return true;
  const std::string failure = *failure_;
  co_await wait_until_idle(kTimeToUndo);
  throw Error(ErrorCode::kFailed, "{}", failure);
}

Task<> Freezer::thaw(uint64_t token) {
  if (token_ != token && !has_hooks_) co_return;
  if (token_ == token) {
    is_thaw_wanted_ = true;
    changed_.notify();
    co_await wait_until_idle(failure_ ? kTimeToUndo : hooks_.timeout);
  }
  if (token_ != token) throw Error(ErrorCode::kFailed, "its host did not stay frozen");
  if (is_busy()) fail(fmt::format("the thaw command of {} has not ended yet", group_));
  if (failure_) throw Error(ErrorCode::kFailed, "{}", *failure_);
}

Task<> Freezer::freeze_and_thaw() {
  enter(Stage::kFreezing);
  try {
    if (name_.empty()) name_ = fmt::format("{:016x}", runtime().random());
    co_await state_.save(marker_, Bytes(std::string(name_)));
  } catch (const Error& error) {
    fail(error.what());
    co_return enter(Stage::kIdle);
  }
  try {
    co_await run(hooks_.freeze);
    enter(Stage::kFrozen);
  } catch (const Error& error) {
    fail(fmt::format("the freeze command of {} failed: {}", group_, error.what()));
  }
  for (const Instant end = now() + hooks_.timeout; !is_thaw_wanted_ && !failure_;) {
    co_await changed_.wait_for(end - now());
    if (now() >= end && !is_thaw_wanted_)
      fail(fmt::format("its host thawed before the bookmark was made: raise hooks.{}.timeout", group_));
  }
  co_await keep_thawing();
}

// An administrator who has thawed by hand ends it by removing the marker.
Task<> Freezer::keep_thawing() {
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    try {
      if (pause > kFirstPause && !co_await state_.load(marker_)) co_return;
      enter(Stage::kThawing);
      co_await run(hooks_.thaw);
      co_await state_.remove(marker_);
      co_return enter(Stage::kIdle);
    } catch (const Error& error) {
      const std::string reason = fmt::format("the thaw command of {} failed: {}", group_, error.what());
      spdlog::error("{}. It runs again until it works, or {} is removed from the state directory", reason,
                    marker_);
      fail(reason);
    }
    enter(Stage::kIdle);
    co_await sleep_for(pause);
  }
}

// A thaw may have to write to the volumes, so its time does not run while they are stalled.
Task<> Freezer::run(const std::string& command) {
  if (command.empty()) co_return;
  const bool is_thaw = stage_ == Stage::kThawing;
  const Promise<> kill;
  Scope timer;
  timer.spawn([&]() -> Task<> {
    for (Instant end = now() + hooks_.timeout; now() < end && (is_thaw || !failure_);) {
      co_await sleep_for(std::min(kGlance, end - now()));
      if (is_thaw && is_stalled_()) end = now() + hooks_.timeout;
    }
    fail(fmt::format("the {} command of {} timed out", is_thaw ? "thaw" : "freeze", group_));
    kill.set();
  });
  co_await shell_({.text = command, .kill = kill, .name = name_, .is_thaw = is_thaw, .group = group_});
}

Task<> Freezer::wait_until_idle(Duration limit) {
  for (const Instant end = now() + limit; is_busy() && now() < end;) co_await changed_.wait_for(end - now());
}

void Freezer::enter(Stage stage) {
  stage_ = stage;
  changed_.notify();
}

void Freezer::fail(std::string reason) {
  if (!failure_) failure_ = std::move(reason);
  changed_.notify();
}

}  // namespace varve::splitter
