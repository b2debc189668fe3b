#include "simulator/application.h"

#include <lz4.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/util/defer.h"
#include "stored/fold/block_codecs.h"

namespace varve::sim {
namespace {

constexpr uint64_t kBlock = 4 * kKiB;
constexpr uint64_t kOverloadBytes = 30 * kMiB;

// A host knows the log's time only from replies, so it may date a change of its file this much too early.
constexpr Duration kClockError = 2s;

// The same seed gives the same bytes to every volume, which makes duplicates.
Image noise(uint64_t seed, size_t size) {
  Image image(size);
  for (size_t at = 0; at < size; at += sizeof seed) {
    seed = (seed ^ (seed >> 29)) * 0x9e3779b97f4a7c15 + 1;
    std::memcpy(image.data() + at, &seed, std::min(sizeof seed, size - at));
  }
  return image;
}

// LZ4 blocks, each behind the length of its text. Their texts are alike, so folds come to copy from each
// other.
Image compressed_blocks(uint64_t seed, size_t size) {
  constexpr int kText = 1500;
  Image image;
  for (uint64_t block = seed; image.size() < size; ++block) {
    Image text = noise(block % 4, kText);
    std::copy_n(text.begin(), 100 + seed, text.begin() + 1000);
    std::array<char, LZ4_COMPRESSBOUND(kText)> out{};
    const int length =
        LZ4_compress_default(reinterpret_cast<char*>(text.data()), out.data(), kText, out.size());
    fold::write_text_length(kText, image);
    image.insert(image.end(), out.begin(), out.begin() + length);
  }
  image.resize(size);
  return image;
}

}  // namespace

bool asks_to_supersede(std::string_view error) { return error.find("--supersede") != std::string_view::npos; }

Task<> wait_until_served(splitter::Volume& volume) {
  while (volume.is_in_rollback()) co_await sleep_for(100ms);
}

Application::Application(Estate& estate, const VolumePlan& of)
    : plan(of),
      group(estate.plan.groups[of.group]),
      primary(estate.world, of.size, of.is_device ? SimPrimary::Kind::kDevice : SimPrimary::Kind::kFile),
      estate_(estate),
      world_(estate.world) {
  primary.slowest = estate.plan.hard_on_hosts ? spread(world_, 1ms, 60ms) : estate.plan.latency / 4;
}

Task<> Application::install() {
  primary.tamper(make_write(0, Bytes(noise(world_.below(4), 1 + world_.below(plan.size)))));
  co_await primary.sync();
}

Image Application::primary_content() const {
  const Bytes content = primary.content();
  return {content.view().begin(), content.view().end()};
}

bool Application::is_confused() const {
  return estate_.excuses.confused_hosts.contains(fmt::format("host{}", plan.host));
}

bool Application::may_lapse_at_start() const {
  // History cannot follow a primary where that cannot be read.
  return primary.failed_reads > 0 || estate_.excuses.may_doubt_a_log() || is_confused() ||
         estate_.excuses.is_bypassed_after(group.name, down_since_.value()) ||
         estate_.excuses.gap_groups.contains(group.name);
}

bool Application::may_lapse() const {
  return estate_.excuses.allows_gap(group.name, {}) || (down_since_ && may_lapse_at_start());
}

void Application::note_wait(Instant since) {
  const Duration wait = world_.now() - since;
  if (wait >= group.policy.max_stall && estate_.excuses.gap_groups.contains(group.name))
    estate_.excuses.lapses[group.name].push_back({world_.true_time() - wait, world_.true_time()});
}

void Application::after_stop() {
  if (absences.empty()) ended_unserved = true;
  if (down_since_) {
    check_that_nothing_was_written();
    truth.allow(checksum(primary.content()), starting_since_);
  }
  if (!down_since_) primary.failed_reads = 0;
  down_since_ = down_since_.value_or(world_.true_time());
}

void Application::before_start() {
  starting_since_ = world_.true_time();
  stopping_ = false;
  if (meddling && !meddling->next_start) meddling->next_start = starting_since_;
  primary.open();
  if (!boot_) boot_ = primary.boot();
  edits_before_start_ = primary.edits_begun;
  // History can come to hold the primary as it is now before the splitter has finished starting.
  truth.allow(checksum(primary.content()), starting_since_);
}

void Application::note_refusal(std::string_view why) const {
  require(is_confused() || meddling, "at {} {}/{} was refused, though nobody had touched its host: {}",
          clock_text(world_.true_time()), group.name, plan.name, why);
}

Windows Application::absences_so_far() const {
  Windows all = absences;
  if (down_since_) all.push_back({*down_since_, world_.true_time()});
  return all;
}

void Application::after_start() {
  const Timestamp time = world_.true_time();
  if (may_lapse_at_start()) estate_.excuses.lapses[group.name].push_back({down_since_.value(), time});
  absences.push_back({down_since_.value_or(time), time});
  if (boot_ != primary.boot()) reboots.push_back(absences.back());
  boot_ = primary.boot();
  down_since_.reset();
  first_served_ = std::min(first_served_, time);
  if (meddling) meddling->served_again = std::min(meddling->served_again, time);
  const Image found = primary_content();
  check_that_nothing_was_written();
  if (std::exchange(awaits_evident_gap_, false)) {
    const Timestamp changed = primary.take_copy().changed;
    // A snapshot has an old time. A new owner dates it only if the splitter has not read that yet.
    const bool is_dated = !meddling->state_of && changed >= meddling->at &&
                          (!meddling->went_back || changed <= meddling->next_start);
    meddling->gap_due = is_dated ? changed : time;
    meddling->found_by = time;
  }
  require(!std::exchange(has_started_, true) || truth.has_bytes_since_saved(found),
          "at {} the primary of {}/{} came back without saved writes", clock_text(time), group.name,
          plan.name);
  may_owe_a_rollback_ = may_owe_a_rollback_ && estate_.excuses.lost_until;
  truth.mark_saved(truth.replace(found, starting_since_), time);
}

void Application::check_that_nothing_was_written() const {
  require(primary.edits_begun == edits_before_start_ || may_owe_a_rollback_,
          "at {} a start has written the primary of {}/{}", clock_text(world_.true_time()), group.name,
          plan.name);
}

Record Application::make_foreign_write() {
  const Range range =
      Range{world_.below(primary.size()), spread(world_, 1, 32 * kKiB)}.within({0, primary.size()});
  return make_write(range.offset, Bytes(noise(world_.random(), range.length)));
}

// After a clean stop a file's time shows any change. After a crash the splitter's own writes may hide it.
void Application::note_meddling(const Image& before, std::optional<Timestamp> detached_at,
                                std::optional<Timestamp> state_of, std::optional<Timestamp> primary_of) {
  const Image left = primary_content();
  const Timestamp time = world_.true_time();
  const bool lacks_state = state_of && *state_of < first_served_;
  const bool forgets_lapse = state_of && estate_.excuses.gap_groups.contains(group.name) &&
                             Excuses::meets(estate_.excuses.lapses, group.name, {*state_of, time});
  meddling = {.at = time,
              .down_since = down_since_,
              .safe_until = std::max(last_saved_was_sent_, time - kClockError),
              .is_evident = detached_at && !plan.is_device && left != before && !lacks_state,
              .state_of = state_of,
              .went_back = primary_of.has_value(),
              .is_forgotten = lacks_state};
  if (forgets_lapse) {
    meddling->forgets_lapse = true;
    meddling->is_as_stopped = detached_at && primary_of == state_of && state_of >= detached_at &&
                              !truth.was_changed_within({*detached_at, *state_of});
    estate_.excuses.note_unheard(group.name, *state_of);
  }
  awaits_evident_gap_ = meddling->is_evident;
  estate_.excuses.lapses[group.name].push_back({time});
  truth.meddle(before, left, time);
}

void Application::let_another_program_write() {
  awaits_another_program_ = true;
  estate_.trouble_ahead.notify();
}

Task<> Application::suffer_another_program() {
  const auto trace = static_cast<SimPrimary::Trace>(world_.below(3));
  const Record write = make_foreign_write();
  spdlog::info("FAULT: another program writes {} bytes at {} of {}/{}, with trace {}", write.length,
               write.offset, group.name, plan.name, static_cast<int>(trace));
  const Timestamp time = world_.true_time();
  const Image before = primary_content();
  primary.tamper(write, trace);
  meddling = {.at = time,
              .next_start = Timestamp::min(),
              .safe_until = time - kLongestUnchecked,
              .is_hidden = trace != SimPrimary::Trace::kAlarm};
  estate_.excuses.lapses[group.name].push_back({time});
  const size_t version = truth.meddle(before, primary_content(), time);
  co_await primary.sync();  // A power cut may take it back until then.
  truth.mark_saved(version, time);
}

void Application::stop() {
  stopping_ = true;
  estate_.trouble_ahead.notify();
}

Task<> Application::run(splitter::Volume& volume, ClusterClient& cluster) {
  const Duration pause = spread(world_, 250ms, 4s) / (estate_.plan.commits ? 4 : 1);
  try {
    while (!stopping_) {
      co_await (world_.chance(estate_.plan.hard_on_hosts ? 0.1 : 0.01) ? resize(volume) : burst(volume));
      if (std::exchange(awaits_another_program_, false)) co_await suffer_another_program();
      if (rolls_back_ && world_.chance(0.1))
        co_await (keepsake_ ? roll_back(volume, cluster) : remember(cluster));
      if (world_.chance(0.1)) co_await volume.flush();
      const bool is_flooding = estate_.plan.overload && estate_.bytes_written < kOverloadBytes;
      if (!stopping_) co_await estate_.trouble_ahead.wait_for(is_flooding ? 10ms : world_.between({}, pause));
    }
  } catch (const Error& error) {
    if (asks_to_supersede(error.what())) {
      note_refusal(error.what());
      throw;
    }
    require(false, "at {} the application on {}/{} got an error: {}", clock_text(world_.true_time()),
            group.name, plan.name, error.what());
  }
  require(primary_content() == truth.newest(), "the primary of {}/{} is not as it was written", group.name,
          plan.name);
}

// A log whose last page is written again, or scattered pages. Faults should mostly come in the midst of it.
Task<> Application::commit_steadily(splitter::Volume& volume) {
  const bool is_log = world_.chance(0.5);
  const Duration pause = std::min<Duration>(spread(world_, 1ms, 60ms), estate_.plan.latency * 20);
  uint64_t end = world_.below(primary.size());
  co_await parallel_for(spread(world_, 10, 100), spread(world_, 1, 4), [&](size_t) -> Task<> {
    if (stopping_) co_return;
    const uint64_t page = end % primary.size() / kBlock * kBlock;
    end += world_.below(kBlock);
    co_await change(volume, is_log ? std::optional(Range{page, kBlock}) : std::nullopt);
    co_await volume.flush();
    co_await estate_.trouble_ahead.wait_for(world_.between({}, pause));
  });
}

Task<> Application::burst(splitter::Volume& volume) {
  if (estate_.plan.commits && world_.chance(0.7)) return commit_steadily(volume);
  return parallel_for(spread(world_, 1, 12), 1 + world_.below(4),
                      [this, &volume](size_t) { return change(volume); });
}

// Copies of copies make long chains of bases, which the folds and the noise push out of the nodes' caches.
Image Application::make_file(size_t length) {
  if (world_.chance(0.3)) return compressed_blocks(world_.below(300), length);
  if (world_.chance(0.3)) return noise(world_.random(), length);
  const uint8_t* source = truth.newest().data() + world_.below(truth.newest().size() - length + 1);
  Image copy(source, source + length);
  for (size_t at = world_.below(kBlock); at < length; at += kBlock) ++copy[at];
  return copy;
}

Image Application::make_content(Range range) {
  const ByteView before = ByteView(truth.newest()).subspan(range.offset, range.length);
  Image content(before.begin(), before.end());
  if (estate_.plan.compressed) return make_file(range.length);
  switch (world_.below(5)) {
    case 0:  // An update in place.
      for (int edits = 0; edits < 3; ++edits) content[world_.below(content.size())] = world_.random();
      return content;
    case 1:
      return noise(world_.below(4), range.length);
    case 2:  // Data that has moved.
      std::copy_n(truth.newest().data() + world_.below(truth.newest().size() - range.length + 1),
                  range.length, content.data());
      return content;
    case 3:
      return compressed_blocks(world_.below(4), range.length);
    default:
      return noise(world_.random(), range.length);
  }
}

Task<> Application::change(splitter::Volume& volume, std::optional<Range> where) {
  const uint64_t size = truth.newest().size();
  Range range{world_.below(size), spread(world_, 1, 32 * kKiB)};
  if (world_.chance(0.6)) range = {range.offset / kBlock * kBlock, kBlock << world_.below(3)};
  if (estate_.plan.compressed) range.length = spread(world_, 8 * kKiB, 64 * kKiB);
  if (estate_.plan.overload && estate_.bytes_written < kOverloadBytes) range.length = 256 * kKiB;
  range = where.value_or(range).within({0, size});
  const bool zeros = world_.chance(0.1);
  const Bytes content(zeros ? Image(range.length) : make_content(range));
  const Timestamp sent = world_.true_time();
  const size_t version = truth.write(range.offset, content, sent);
  spdlog::debug("{}/{} sends version {}: {} bytes at {}", group.name, plan.name, version, range.length,
                range.offset);
  const Defer time_it([this, since = now()] { note_wait(since); });
  co_await (zeros ? volume.zero(range.offset, range.length, false) : volume.write(range.offset, content));
  spdlog::debug("{}/{} saved version {}", group.name, plan.name, version);
  truth.mark_saved(version, world_.true_time());
  last_saved_was_sent_ = std::max(last_saved_was_sent_, sent);
  ++estate_.tally.writes;
  estate_.bytes_written += range.length;
}

Task<> Application::resize(splitter::Volume& volume) {
  Image resized = truth.newest();
  resized.resize(plan.size / 2 + world_.below(plan.size));
  spdlog::info("{}/{} is resized to {}", group.name, plan.name, resized.size());
  const Order order{.kind = OrderKind::kResize, .size = resized.size()};
  const Timestamp sent = world_.true_time();
  truth.replace(std::move(resized), sent);
  const Defer time_it([this, since = now()] { note_wait(since); });
  try {
    OrderStatus status;
    co_await volume.carry_out(order, status);
    require(primary_content() == truth.newest(), "{}/{} was resized wrongly", group.name, plan.name);
  } catch (const Error&) {
    if (!may_lapse() && !estate_.excuses.gap_groups.contains(group.name)) throw;
  }
  truth.mark_saved(truth.replace(primary_content(), sent), world_.true_time());
}

Task<> Application::remember(ClusterClient& cluster) {
  const auto view = co_await estate_.attempt(
      cluster.call_leader(group.name, DescribeVolumeRequest{.volume = plan.name}, 2s));
  if (view && view->state.phase == VolumePhase::kProtected && !may_lapse())
    keepsake_ = {view->id, view->position, truth.newest()};
}

// It plays the command, which dies with the host.
Task<> Application::roll_back(splitter::Volume& volume, ClusterClient& cluster) {
  const auto [id, position, image] = std::exchange(keepsake_, {}).value();
  const auto log =
      co_await estate_.attempt(cluster.call_leader(group.name, DescribeRollbackRequest{.volume = id}, 2s));
  if (!log) co_return;
  const BeginRollbackRequest begin{
      .rollback = {.token = world_.random() | 1, .target = position, .volumes = {id}},
      .deadline = log->time + 5s,
      .follows = log->last_rollback};
  const Order reserve{.kind = OrderKind::kReserve,
                      .position = position,
                      .token = begin.rollback.token,
                      .deadline = begin.deadline};
  spdlog::info("{}/{} is rolled back to position {}", group.name, plan.name, position);
  const Image before = truth.newest();
  const Timestamp sent = world_.true_time();
  const size_t version = truth.replace(image, sent);
  const Defer time_it([this, since = now()] { note_wait(since); });
  bool has_begun = false;
  may_owe_a_rollback_ = true;
  try {
    OrderStatus status;
    co_await volume.carry_out(reserve, status);
    co_await cluster.call_leader(group.name, begin, 5s);
    has_begun = true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable && error.code() != ErrorCode::kFailed && !may_lapse() &&
        !estate_.excuses.lacked_objects_since(sent))
      throw;
  }
  co_await wait_until_served(volume);
  may_owe_a_rollback_ = estate_.excuses.lost_until.has_value();
  const Image found = primary_content();
  require(found == image || (found == before && (!has_begun || estate_.excuses.lost_until)),
          "{}/{} was rolled back to the wrong bytes", group.name, plan.name);
  truth.mark_saved(found == image ? version : truth.replace(found, sent), world_.true_time());
}

}  // namespace varve::sim
