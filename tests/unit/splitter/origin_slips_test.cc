// Seeded recoveries of a group of two volumes, with stops, kills and an operator's slips at any step. The
// disks' bytes and history are judged against a model. VARVE_SEEDS=N runs more of them.
#include "origin_rig.h"
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

class SlowDevice : public sim::SimPrimary {
 public:
  SlowDevice(sim::World& world, uint64_t size) : SimPrimary(world, size, Kind::kDevice) {}
  bool can_shrink() const override { return false; }
};

class Recoveries {
 public:
  explicit Recoveries(Estate& estate) : estate_(estate), world_(estate.world), history_(estate) {}

  Task<> run() {
    for (const char* name : kNames) give_disk(name, model_[name] = estate_.noise(kVolumeSize));
    co_await host_.protect();
    for (int round = 0; round < kRounds && !testing::Test::HasFailure(); ++round) {
      const std::string point = fmt::format("b{}", round);
      co_await bookmark(estate_, point);
      points_[point] = model_;
      for (const char* name : kNames) co_await use(name);
      co_await end_life(true);
      before_ = model_;
      while (!co_await recover(*std::next(points_.begin(), static_cast<int>(world_.below(points_.size())))))
        host_.state.wipe();
    }
  }

 private:
  static constexpr std::array kNames{"v", "w"};
  static constexpr uint64_t kVolumeSize = 320 * kKiB;
  static constexpr int kRounds = 4;

  std::unique_ptr<sim::SimPrimary>& disk(const std::string& name) {
    return name == "v" ? host_.primary : host_.second_primary;
  }

  void give_disk(const std::string& name, const Bytes& content) {
    disk(name) = world_.chance(0.4) ? std::make_unique<SlowDevice>(world_, kVolumeSize)
                                    : std::make_unique<sim::SimPrimary>(world_, content.size());
    disk(name)->slowest = world_.chance(0.5) ? 1ms : 200ms;
    if (!content.empty()) disk(name)->tamper(make_write(0, content), sim::SimPrimary::Trace::kNone);
  }

  // False if the operator has given these disks up.
  Task<bool> recover(std::pair<std::string, Images> point) {
    const bool fills = world_.chance(0.7);
    if (!used_.insert(point.first).second || world_.chance(0.3)) host_.state.wipe();
    host_.options = {.claims = {{"g", point.first}}, .fills = fills, .checked_first = 4 * kKiB};
    model_ = point.second;
    for (const char* name : kNames) give_disk(name, fills ? Bytes() : model_[name]);
    const std::string odd = kNames.at(world_.below(2));
    if (world_.chance(0.3)) {  // It is the wrong disk at first.
      auto right = std::move(disk(odd));
      give_disk(odd, estate_.noise(kVolumeSize));
      co_await live_beside_foreign_data(odd, false);
      disk(odd) = std::move(right);
    }
    for (uint64_t lives = world_.below(4); lives > 0; --lives) co_await live_briefly();
    if (fills && world_.chance(0.3)) {  // A disk is used for something else.
      disk(odd)->tamper(make_resize(kVolumeSize));
      disk(odd)->tamper(make_write(0, estate_.noise(kVolumeSize)));
      co_await disk(odd)->sync();
      if (world_.chance(0.5)) host_.options = {.supersedes_until = Timestamp::max()};
      before_.reset();
      co_await live_beside_foreign_data(odd, true);
      co_return false;
    }
    co_await settle_down();
    co_return true;
  }

  Task<> live_beside_foreign_data(std::string name, bool may_be_served) {
    const Bytes foreign = disk(name)->content();
    const auto failure = co_await failure_of(host_.start());
    co_await sleep_for(30s);
    EXPECT_TRUE(disk(name)->content() == foreign) << "a foreign disk was written";
    if (!may_be_served) {
      EXPECT_THROW(host_.volume("g/" + name).on_connect(), Error) << "a foreign disk is served";
      co_await judge_present();
    }
    co_await end_life(!failure);
  }

  Task<> live_briefly() {
    const Promise<> started;
    co_await race(deliver(host_.start(), started),
                  sleep_for(world_.between(0s, world_.chance(0.5) ? 1s : 8s)));
    if (started.settled()) {
      co_await started.get();
      if (world_.chance(0.5)) co_await use(kNames.at(world_.below(2)));
    }
    co_await end_life(started.settled());
    co_await judge_present();
  }

  Task<> end_life(bool may_stop) {
    if (may_stop && world_.chance(0.4)) co_return co_await host_.stop();
    host_.kill();
    if (world_.chance(0.5)) co_return;
    host_.power_cut();
    host_.second_primary->power_cut();
  }

  Task<> settle_down() {
    co_await host_.start();
    for (const char* name : kNames) co_await use(name);
    const auto is_busy = [](const auto& entry) {
      return entry.second.is_filling || entry.second.unchecked_since;
    };
    while (std::ranges::any_of((co_await estate_.state()).volumes, is_busy)) co_await sleep_for(200ms);
    co_await estate_.wait_until_protected();
    for (const auto& [id, volume] : (co_await estate_.state()).volumes) {
      EXPECT_FALSE(volume.disk.wrong) << "a right disk is called wrong";
      EXPECT_TRUE(disk(volume.name)->content() == model_[volume.name])
          << "a disk is called whole, and is not";
    }
    EXPECT_TRUE(co_await history_.history_at(co_await Estate::moment()) == model_);
  }

  Task<> use(std::string name) {
    nbd::Export& volume = host_.volume("g/" + name);
    co_await volume.wait_until_started();
    for (int count = 0; count < 3; ++count) {
      const Range range =
          Range{world_.below(kVolumeSize), 1 + world_.below(20 * kKiB)}.within({0, kVolumeSize});
      if (count == 1) {
        EXPECT_TRUE(co_await volume.read(range.offset, range.length) ==
                    model_[name].slice(range.offset, range.length));
        continue;
      }
      const Bytes content = estate_.noise(range.length);
      co_await volume.write(range.offset, content);
      model_[name] =
          Bytes(std::string(model_[name].text()).replace(range.offset, range.length, content.text()));
    }
  }

  // It is refused, or is all from before the recovery, or all from after.
  Task<> judge_present() {
    if (!before_) co_return;
    const std::optional<Images> found = co_await history_.history_at(co_await Estate::moment());
    EXPECT_TRUE(!found || found == before_ || found == model_) << "a point is torn";
  }

  Estate& estate_;
  sim::World& world_;
  TwoHosts history_;  // Only to read moments.
  TestHost host_{estate_};
  Images model_;
  std::optional<Images> before_;  // Unless a foreign disk may have been taken as it is.
  std::map<std::string, Images> points_;
  std::set<std::string> used_;
};

TEST(OriginSlips, NoDiskIsOverwrittenNoWrongOneServedAndNoPointTorn) {
  const auto body = [](Estate& estate) -> Task<> {
    Recoveries recoveries(estate);
    co_await recoveries.run();
  };
  simulate(body, {}, 4);
}

}  // namespace
}  // namespace varve::splitter
