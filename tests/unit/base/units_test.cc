#include "base/util/units.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "base/util/error.h"

namespace varve {
namespace {

using namespace std::chrono_literals;

TEST(Units, Sizes) {
  EXPECT_EQ(parse_size("4096"), 4096U);
  EXPECT_EQ(parse_size(" 1.5 GB "), 1'500'000'000U);
  EXPECT_EQ(parse_size("64mib"), 64U << 20);
  EXPECT_EQ(parse_size("4k"), 4096U);
  EXPECT_EQ(format_size(999), "999 B");
  EXPECT_EQ(format_size(999'999), "1.00 MB");
  for (const char* bad : {"", "GB", "-1MB", "1.5", "1,5GB", "1XB", "99999999PB", "1MB/s"}) {
    EXPECT_THROW(parse_size(bad), Error) << bad;
  }
}

TEST(Units, Rates) {
  EXPECT_EQ(parse_rate("400MB/s"), 400'000'000U);
  EXPECT_EQ(parse_rate("400MBps"), 400'000'000U);
  EXPECT_EQ(parse_rate("10Gbit/s"), 1'250'000'000U);
  EXPECT_EQ(parse_rate("8 Mbps"), 1'000'000U);
  EXPECT_EQ(parse_rate(" 1.5 MiB/s "), 3U << 19);
  EXPECT_EQ(parse_rate("8GBit/s"), 1'000'000'000U);
  EXPECT_EQ(parse_rate("4096"), 4096U);
  for (const char* bad : {"fast", "", "B/s", "1XB/s", "1MB/h", "1.5"})
    EXPECT_THROW(parse_rate(bad), Error) << bad;
}

TEST(Units, ARateThatMayMeanBitsOrBytesIsRefusedWithBothSpellings) {
  for (const char* unclear : {"1Gb/s", "1Gb", "1G", "1G/s", "1GBPS"}) {
    EXPECT_THAT([&] { parse_rate(unclear); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("1Gbit/s or 1GB/s")))
        << unclear;
  }
  for (const char* unclear : {"400mb/s", "1Gib/s", "9600b/s"})
    EXPECT_THROW(parse_rate(unclear), Error) << unclear;
}

TEST(Units, Durations) {
  EXPECT_EQ(parse_duration("0.3s"), 300ms);
  EXPECT_EQ(parse_duration("1h 30m"), 90min);
  EXPECT_EQ(parse_duration("0"), 0s);
  EXPECT_EQ(parse_duration(format_duration(100h + 1ns)), 100h + 1ns);
  EXPECT_EQ(parse_duration("1y6mo"), std::chrono::months(18));
  for (const char* same : {"7y", "18mo", "365d", "1461d"})
    EXPECT_EQ(format_duration(parse_duration(same)), same);
  EXPECT_EQ(format_rough_duration(2h + 5min + 10s), "2h5m");
  for (const char* bad : {"", "5", "-1s", "1M", "1h30", "999999999d"}) {
    EXPECT_THROW(parse_duration(bad), Error) << bad;
  }
}

TEST(Units, TimesKeepEveryDigit) {
  EXPECT_EQ(format_time(parse_time("2027-01-04T22:51:33.000000001Z")), "2027-01-04T22:51:33.000000001Z");
  EXPECT_EQ(format_time(parse_time("2027-01-04 01:00:00.5+05:30")), "2027-01-03T19:30:00.500000000Z");
  EXPECT_EQ(format_time(parse_time("2016-12-31t23:59:60z")), "2016-12-31T23:59:59.999999999Z");
  EXPECT_GT(parse_time("9999-01-01T00:00:00Z"), parse_time("2200-01-01T00:00:00Z"));
  for (const char* bad : {"2027-02-30T00:00:00Z", "2027-01-04", "2027-01-04T00:00:00.0123456789Z"}) {
    EXPECT_THROW(parse_time(bad), Error) << bad;
  }
}

TEST(Units, LocalTimesMustNameOneInstant) {
  setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3", 1);
  EXPECT_EQ(parse_time("2026-07-01 12:00"), parse_time("2026-07-01T10:00:00Z"));
  EXPECT_THROW(parse_time("2026-10-25 02:30:00"), Error);
  EXPECT_THROW(parse_time("2026-03-29 02:30:00"), Error);
  unsetenv("TZ");
}

}  // namespace
}  // namespace varve
