// The verdict on a log's clock readings, and what is kept of them.
#include "stored/format/clock_readings.h"

#include <gmock/gmock.h>

#include <random>

namespace varve {
namespace {

using testing::IsEmpty;

// Makes the readings of a log whose nodes' clocks are all off by `error`, beside right outside clocks.
struct Story {
  Story() { read(); }

  // Returns the true time in the middle of it.
  Timestamp pass(Duration span) {
    truth += span;
    log.time = std::max(log.time + 1ns, truth + error);
    return truth - span / 2;
  }

  void step(Duration by) {
    error += by;
    reading.stepped += by;
    reading.ends_error = true;
    read();
  }

  void restart(Duration by = 0s) {
    truth += 10s;
    error += by;
    reading = {.life = reading.life + 1};
    read();
  }

  void dispute(Duration lead) {
    reading.least = std::min<Duration>(lead, 0s);
    reading.most = std::max<Duration>(lead, 0s);
    read();
  }

  void read() {
    reading.after = log.time;
    reading.clock = truth + error;
    reading.time = log.time = std::max(log.time + 1ns, reading.clock);
    if (hears_outside) reading.outside = {-error, -error};
    ++reading.version;
    add_reading(log, reading);
    reading.ends_error = false;
  }

  bool refuses(Timestamp time) const { return find_outage(unplaced_times(log), time) != nullptr; }

  Timestamp truth{std::chrono::years(60)};
  Duration error{};
  bool hears_outside = true;
  ClockReading reading;
  GroupState log{.time = truth};
};

TEST(ClockReadings, EveryWrongSpellIsRefusedAndTheTimesBeforeAreNot) {
  const std::array<Duration, 7> errors{0s, 5s, -5s, 10min, -10min, 30h, -1000 * 24h};
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Story story;
    const Timestamp before = story.pass(1h);
    std::vector<Timestamp> wrong;
    for (uint64_t spells = 1 + (random() % 60); spells-- > 0;) {
      const Duration by = (spells == 0 ? 0s : errors.at(random() % errors.size())) - story.error;
      random() % 2 == 0 ? story.step(by) : story.restart(by);
      const Timestamp time = story.pass(random() % 2 == 0 ? Duration(1min) : 50h);
      if (story.error != 0s) wrong.push_back(time);
    }
    for (const Timestamp time : wrong) EXPECT_TRUE(story.refuses(time));
    EXPECT_FALSE(story.refuses(before));
    story.pass(40h);
    EXPECT_FALSE(story.refuses(story.pass(1h)));
    EXPECT_LE(story.log.clock_readings.size(), 32);
  }
}

TEST(ClockReadings, YearsOfFailoversAndEndedDisputesLeaveAFewBytes) {
  Story story;
  for (int day = 0; day < 3000; ++day) {
    story.restart();
    story.pass(12h);
    story.dispute(50ms);
    story.pass(12h);
    story.dispute(0s);
  }
  EXPECT_THAT(unplaced_times(story.log), IsEmpty());
  EXPECT_LT(encode(story.log.clock_readings).size(), 200);
}

TEST(ClockReadings, CorrectionsOfADriftRefuseOnlyWhatTheySkip) {
  Story story;
  std::vector<Timestamp> right;
  for (int hour = 0; hour < 80; ++hour) {
    right.push_back(story.pass(1h));
    story.truth += 100ms;
    story.error -= 100ms;
    story.step(100ms);
    EXPECT_TRUE(story.refuses(story.truth - 50ms));
  }
  for (const Timestamp time : right) EXPECT_FALSE(story.refuses(time));
}

TEST(ClockReadings, ASpellTooSmallForOutsideClocksShowsByTheStepsAroundIt) {
  Story story;
  const Timestamp before = story.pass(1h);
  story.step(-100ms);
  const Timestamp wrong = story.pass(1h);
  story.step(100ms);
  const Timestamp after = story.pass(1h);
  EXPECT_TRUE(story.refuses(wrong));
  for (const Timestamp right : {before, after}) EXPECT_FALSE(story.refuses(right));
}

TEST(ClockReadings, ADisputeStandsIfTheLeaderWasCorrectedOrSlewedOrLost) {
  const std::array<void (*)(Story&), 3> ends{[](Story& story) { story.reading.lost += 100ms; },
                                             [](Story& story) {
                                               for (Duration lead = 75ms; lead > 3ms; lead = lead * 3 / 4)
                                                 story.dispute(lead);
                                             },
                                             [](Story& story) { story.restart(); }};
  for (const auto end : ends) {
    Story story;
    const Timestamp before = story.pass(1h);
    story.dispute(100ms);
    const Timestamp disputed = story.pass(1h);
    end(story);
    story.dispute(0s);
    const Timestamp after = story.pass(1h);
    EXPECT_TRUE(story.refuses(disputed));
    for (const Timestamp right : {before, after}) EXPECT_FALSE(story.refuses(right));
  }
}

// All were fast. The next leader alone starts with a mended clock, and the others follow later.
TEST(ClockReadings, ALeaderThatTheOthersComeOverToWasNotSlow) {
  for (const bool is_lost : {false, true}) {
    Story story;
    story.hears_outside = false;
    story.error = 1min;
    story.restart();
    story.pass(1h);
    const Timestamp shown_twice = story.log.time - 10s;
    story.error = 0s;
    story.reading = {.life = story.reading.life + 1};
    story.dispute(1min);
    story.pass(1h);
    is_lost ? story.restart() : story.dispute(0s);
    const Timestamp after = story.pass(1h);
    EXPECT_TRUE(story.refuses(shown_twice));
    EXPECT_FALSE(story.refuses(after));
  }
}

TEST(ClockReadings, APauseStaysRefusedThoughItsLeaderIsLostBeforeItHearsAHost) {
  Story story;
  const Timestamp before = story.pass(1h);
  story.restart();
  const Timestamp last_good = story.log.time;
  const Timestamp paused = story.pass(1s);
  // It is all that is left of that leader.
  story.log.clock_readings.back() = {.after = last_good,
                                     .time = story.log.time,
                                     .clock = story.log.time,
                                     .ends_error = true,
                                     .life = story.reading.life,
                                     .lost = 400ms};
  story.restart();
  EXPECT_TRUE(story.refuses(paused));
  for (const Timestamp right : {before, story.pass(1h)}) EXPECT_FALSE(story.refuses(right));
}

TEST(ClockReadings, WhatAnEarlierReleaseRefusedStaysRefused) {
  Story story;
  const Timestamp refused = story.pass(1h);
  story.log.mistimed = {{refused - 1s, refused + 1s}};
  story.restart();
  EXPECT_TRUE(story.refuses(refused));
}

}  // namespace
}  // namespace varve
