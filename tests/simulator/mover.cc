#include "simulator/mover.h"

#include <spdlog/spdlog.h>

#include <random>

#include "node/admin/messages.h"
#include "protocol/ship_messages.h"
#include "simulator/restorer.h"

namespace varve::sim {
namespace {

constexpr size_t kLanes = 4;

Image noise(World& world, size_t length) {
  Image bytes(length);
  std::ranges::generate(bytes, std::minstd_rand(world.random()));
  return bytes;
}

void put(Image& image, uint64_t offset, ByteView content) { copy_bytes(content, &image[offset]); }

}  // namespace

Task<> Mover::run() {
  co_await create_group();
  saved_ = noise(world_, spread(world_, 256 * kKiB, kMiB));
  saved_.resize(saved_.size() + world_.below(256 * kKiB));
  sent_ = saved_;
  disk_.emplace(world_, saved_.size()).tamper(make_write(0, Bytes(Image(saved_))));
  co_await disk_->sync();
  co_await live(std::bind_front(&Mover::settle_down, this));
  do {
    while (!co_await move_to_a_new_disk()) state_.wipe();
  } while (!is_stopping_);
}

Task<> Mover::create_group() {
  group_ = {GroupId{world_.random() | 1}, fmt::format("m{}", world_.random()), estate_.plan.groups[0].policy};
  while (!co_await estate_.attempt(estate_.admin.call_any(CreateGroupRequest{group_}, 5s)))
    co_await sleep_for(50ms);
}

// False if the disk had to be given up.
Task<bool> Mover::move_to_a_new_disk() {
  source_ = group_;
  choose_disk();
  co_await disk_->sync();
  if (options_.fills && !loses_its_map_ && world_.chance(0.3)) co_await create_group();
  const std::string from = group_.id == source_.id ? "" : source_.name + "/v@";
  options_.claims[group_.name] = from + origin_.bookmark;
  spdlog::info("{} moves to a new disk, from {}{}: fills {}, wrong {}, loses its map {}", group_.name, from,
               origin_.bookmark, options_.fills, flaw_.has_value(), loses_its_map_);
  try {
    for (uint64_t lives = world_.below(5); lives > 0; --lives) {
      co_await live_briefly();
      ++estate_.tally.faults;
      spdlog::info("FAULT: the splitter of {} is ended", group_.name);
      if (world_.chance(0.5)) {
        state_.power_cut();
        disk_->power_cut();
      }
      co_await sleep_for(spread(world_, 1ms, 2s));
      if (loses_its_map_) co_await state_.remove(group_.name + "@v.pending");
      has_lost_its_map_ = loses_its_map_;
    }
    co_await live(std::bind_front(&Mover::settle_down, this));
  } catch (const Error& error) {
    const bool is_half_filled = std::string_view(error.what()).find("half filled") != std::string_view::npos;
    require(has_lost_its_map_ && options_.fills && is_half_filled, "at {} the move of {} failed: {}",
            clock_text(world_.true_time()), group_.name, error.what());
    co_return false;
  }
  co_return true;
}

void Mover::choose_disk() {
  options_ = {.fills = world_.chance(0.6), .checked_first = 4 * kKiB};
  const bool is_wrong = !options_.fills && world_.chance(0.5);
  loses_its_map_ = world_.chance(0.15);
  keepsakes_.clear();
  if (world_.chance(0.5)) state_.wipe();
  sent_ = saved_ = origin_.image;
  Image content = saved_;
  flaw_.reset();
  has_lost_its_map_ = false;
  if (is_wrong) {
    flaw_ = options_.checked_first + world_.below(saved_.size() - options_.checked_first);
    ++content[*flaw_];
  }
  const auto kind = world_.chance(0.3) ? SimPrimary::Kind::kDevice : SimPrimary::Kind::kFile;
  disk_.emplace(world_, options_.fills && world_.chance(0.5) ? 0 : saved_.size(), kind);
  disk_->slowest = spread(world_, 100us, 30ms);
  if (!options_.fills) disk_->tamper(make_write(0, Bytes(std::move(content))));
}

Task<> Mover::live(Work work) {
  options_.volumes = {{{group_.name, "v"}, &disk_.value()}};
  while (true) {
    disk_->open();
    const auto network = estate_.network.attach({Role::kHost, "mover"});
    RpcClient rpc(*network);
    ClusterClient cluster(rpc, estate_.addresses());
    splitter::Splitter splitter(state_, cluster, options_);
    try {
      co_await splitter.start();
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kUnavailable) continue;  // A new host does not wait for the cluster.
      if (!has_lost_its_map_ || options_.fills || options_.supersedes_until == Timestamp::max() ||
          std::string_view(error.what()).find("--supersede") == std::string_view::npos)
        throw;
      options_.supersedes_until = Timestamp::max();  // Its operator takes the disk as it is.
      if (const auto flaw = std::exchange(flaw_, std::nullopt)) saved_[*flaw] = origin_.image[*flaw] + 1;
      continue;
    }
    co_await work(*splitter.exports().begin()->second);
    if (world_.chance(0.5)) co_await splitter.stop();
    co_return;
  }
}

// Only the splitter's own pin keeps its origin meanwhile.
Task<> Mover::live_briefly() {
  const auto work = [this](nbd::Export& volume) -> Task<> {
    co_await use(volume);
    if (!loses_its_map_) co_await unpin(source_.name, origin_.bookmark);
    if (source_.id != group_.id)
      co_await deliver(estate_.admin.call_any(DeleteGroupRequest{source_}, 1s), Promise<Done>());
    while (world_.chance(0.8)) {
      if (const auto keepsake = co_await keep()) co_await judge(keepsakes_.emplace_back(*keepsake));
      co_await use(volume);
    }
  };
  const Promise<> served;
  const auto until_the_end = [&]() -> Task<> {
    if (world_.chance(0.7)) co_await served.get();
    co_await sleep_for(spread(world_, 1ms, 4s));
  };
  const auto serve = [&](nbd::Export& volume) {
    served.set();
    return work(volume);
  };
  co_await race(live(serve), until_the_end());
}

Task<> Mover::settle_down(nbd::Export& volume) {
  co_await use(volume);
  if (flaw_) {  // Its check would never end.
    co_await sleep_for(spread(world_, 1ms, 4s));
    co_await read(volume, {0, saved_.size()});
    co_await write(volume, {*flaw_, 1}, false);
  }
  for (;; co_await sleep_for(200ms)) {
    const auto status =
        co_await estate_.attempt(estate_.admin.call_leader(group_.name, LogStatusRequest{}, 5s));
    if (!status || !status->state.is_protected()) continue;
    const VolumeState& state = status->state.volumes.begin()->second;
    if (!state.is_filling && !state.unchecked_since && !state.rechecked_since) break;
  }
  co_await read(volume, {0, saved_.size()});
  require(disk_->content() == Bytes(Image(saved_)), "the disk of {} is called whole, and is not",
          group_.name);
  std::optional<Keepsake> next;
  while (!(next = co_await keep())) co_await sleep_for(200ms);
  for (const Keepsake& keepsake : keepsakes_) {
    co_await judge(keepsake);
    co_await unpin(group_.name, keepsake.bookmark);
  }
  co_await judge(origin_ = *next);
  if (world_.chance(0.5)) co_await use(volume);
}

// No two requests in flight overlap.
Task<> Mover::use(nbd::Export& volume) {
  const uint64_t width = saved_.size() / kLanes;
  co_await parallel_for(kLanes, kLanes, [&](size_t lane) -> Task<> {
    for (uint64_t count = world_.below(4); count > 0; --count) {
      const Range range = Range{(lane * width) + world_.below(width), spread(world_, 1, 256 * kKiB)}.within(
          {lane * width, width});
      const bool is_in_doubt =
          !std::equal(&saved_[range.offset], saved_.data() + range.end(), &sent_[range.offset]);
      if (is_in_doubt || world_.chance(0.3)) co_await read(volume, range);
      co_await write(volume, range, world_.chance(0.2));
    }
  });
}

Task<> Mover::write(nbd::Export& volume, Range range, bool zeros) {
  const Bytes content(zeros ? Image(range.length) : noise(world_, range.length));
  put(sent_, range.offset, content);
  co_await (zeros ? volume.zero(range.offset, range.length, false) : volume.write(range.offset, content));
  put(saved_, range.offset, content);
  if (flaw_ >= range.offset && flaw_ < range.end()) flaw_.reset();
  ++estate_.tally.writes;
}

Task<> Mover::read(nbd::Export& volume, Range range) {
  const Bytes content = co_await volume.read(range.offset, range.length);
  for (uint64_t at = range.offset; const uint8_t byte : content.view()) {
    require(byte == saved_[at] || byte == sent_[at], "{} has a wrong byte at offset {}", group_.name, at);
    saved_[at] = sent_[at] = byte;
    ++at;
  }
}

Task<std::optional<Mover::Keepsake>> Mover::keep() {
  if (saved_ != sent_) co_return std::nullopt;
  const CreateBookmarkRequest request{
      .name = fmt::format("b{}", world_.random()), .pinned = true, .token = world_.random()};
  if (!co_await estate_.attempt(estate_.admin.call_leader(group_.name, request, 5s))) co_return std::nullopt;
  co_return Keepsake{request.name, saved_};
}

Task<> Mover::judge(Keepsake keepsake) {
  while (true) {
    try {
      const RestoredPoint point = co_await restore_point(estate_, group_.name, keepsake.bookmark, false);
      ++estate_.tally.restores;
      co_return require(point.images.at("v") == keepsake.image, "{}@{} is not what its volume held",
                        group_.name, keepsake.bookmark);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kInGap && has_lost_its_map_) co_return;
      if (error.code() != ErrorCode::kUnavailable) throw;
    }
    co_await sleep_for(200ms);
  }
}

Task<> Mover::unpin(std::string group, std::string bookmark) {
  const PinBookmarkRequest request{.name = std::move(bookmark), .pinned = false};
  co_await deliver(estate_.admin.call_leader(std::move(group), request, 1s), Promise<Bookmark>());
}

}  // namespace varve::sim
