// Steps and restarts in any order, against a model of the true time.
#include "node/log/mistiming.h"

#include <gtest/gtest.h>

#include <random>

namespace varve {
namespace {

// A log that gets a record each second while its nodes run.
class Model {
 public:
  Model() { run(100s); }

  void run(Duration span) {
    for (const Timestamp end = now_ + span; now_ < end;) {
      now_ += 1s;
      record({});
    }
  }

  void step_to(Duration error) {
    const ClockStep step{clock(), now_ + error};
    error_ = error;
    record(step);
  }

  void restart_with(Duration error, Duration down) {
    now_ += down;
    error_ = error;
    note_clock_of_new_epoch(log_, {clock()}, true);
    record({});
  }

  void heed_store() { heeds_store_ = true; }

  bool refuses(Timestamp time) const { return find_outage(log_.mistimed, time) != nullptr; }

  // Past times that name other records than those that had been made by then.
  std::vector<Timestamp> wrong_times() const {
    std::vector<Timestamp> wrong;
    for (Timestamp time = kStart + 500ms; time < now_; time += 1s) {
      if (std::ranges::upper_bound(made_, time) - made_.begin() !=
          std::ranges::upper_bound(labels_, time) - labels_.begin())
        wrong.push_back(time);
    }
    return wrong;
  }

  Timestamp now() const { return now_; }
  Duration error() const { return error_; }
  const GroupState& log() const { return log_; }

  static constexpr Timestamp kStart{20'000 * 24h};

 private:
  Timestamp clock() const { return now_ + error_; }

  void record(std::optional<ClockStep> step) {
    ClockReading reading{clock(), step};
    if (heeds_store_) reading.store_lead = -error_;
    note_clock(log_, reading);
    log_.time = std::max(clock(), log_.time + 1ns);
    made_.push_back(now_);
    labels_.push_back(log_.time);
  }

  Timestamp now_ = kStart;
  Duration error_{};
  bool heeds_store_ = false;
  GroupState log_{.time = kStart, .first_point = kStart};
  std::vector<Timestamp> made_;
  std::vector<Timestamp> labels_;
};

TEST(Mistiming, OnceTheClocksAreRightEveryWrongTimeIsRefusedForGood) {
  const std::vector<Duration> errors = {0s, 0s, 0s, 5s, 10s, 15s, 200s, -5s, -10s, -15s, -200s, -1000 * 24h};
  for (uint64_t seed = 1; seed <= 2000; ++seed) {
    std::mt19937_64 random(seed);
    Model model;
    std::vector<Timestamp> refused;
    std::string story;
    bool has_stepped = false;
    for (int event = 0; event < 8; ++event) {
      const Duration error = errors[random() % errors.size()];
      // A spell that restarts both begin and end leaves no trace.
      if (error == model.error() || (random() % 3 == 0 && (has_stepped || error != 0s))) {
        model.restart_with(error, 1s * (1 + random() % 30));
        story += fmt::format("restart at {} s, ", to_seconds(error));
      } else {
        model.step_to(error);
        has_stepped = true;
        story += fmt::format("step to {} s, ", to_seconds(error));
      }
      model.run(1s * (1 + random() % 60));
      if (error == 0s) refused = model.wrong_times();
      for (const Timestamp time : refused)
        ASSERT_TRUE(model.refuses(time)) << story << "at " << to_seconds(time - Model::kStart) << " s";
    }
  }
}

TEST(Mistiming, AMinuteLongAgoCostsNoEarlierTime) {
  for (const bool is_mended_by_restart : {false, true}) {
    Model model;
    for (int spell = 0; spell < 3; ++spell) {
      model.step_to(-1000 * 24h);
      model.run(1min);
      model.restart_with(-1001 * 24h, 10s);
      is_mended_by_restart ? model.restart_with(0s, 10s) : model.step_to(0s);
      model.run(1min);
      EXPECT_FALSE(model.refuses(Model::kStart + 90s));
      EXPECT_FALSE(model.refuses(model.now()));
    }
  }
}

TEST(Mistiming, CorrectionsOfADriftRefuseOnlyWhatTheySkip) {
  Model model;
  for (int step = 1; step <= 100; ++step) {
    const Timestamp before = model.now() + model.error() - 10s;
    model.step_to(step * 2s);
    model.run(30s);
    EXPECT_FALSE(model.refuses(before));
  }
  EXPECT_LE(model.log().clock_upsets.size(), 16U);
}

TEST(Mistiming, AStepReachesBackForADay) {
  Model model;
  model.restart_with(0s, 10s);
  model.run(23h);
  const Timestamp between = model.now() - 1h;
  model.restart_with(10s, 1min);
  const Timestamp wrong = model.now() + 1h;
  model.run(2h);
  model.step_to(0s);
  EXPECT_TRUE(model.refuses(wrong));
  EXPECT_FALSE(model.refuses(between));
}

TEST(Mistiming, TheStoresClockShowsASpellOfOverADay) {
  for (const Duration error : {-10s, 10s}) {
    Model model;
    model.heed_store();
    model.run(100s);
    model.step_to(error);
    model.run(25h);
    model.step_to(0s);
    model.run(100s);
    EXPECT_TRUE(
        std::ranges::all_of(model.wrong_times(), [&](Timestamp time) { return model.refuses(time); }));
    for (const Timestamp right : {Model::kStart + 150s, model.now() - 50s})
      EXPECT_FALSE(model.refuses(right));
  }
}

}  // namespace
}  // namespace varve
