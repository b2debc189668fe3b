#include "base/util/units.h"

#include <date/date.h>
#include <date/tz.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <ctime>
#include <limits>
#include <optional>
#include <regex>
#include <set>
#include <span>

#include "base/util/error.h"

namespace varve {
namespace {

using std::chrono::nanoseconds;
using std::chrono::sys_seconds;
using Wide = unsigned __int128;

constexpr Wide kLargest = std::numeric_limits<int64_t>::max();
constexpr size_t kLongestText = 64;

struct Unit {
  std::string_view name;
  uint64_t scale;
};

constexpr uint64_t kSecond = 1'000'000'000;
constexpr auto kTimeUnits = std::to_array<Unit>({{"d", 86400 * kSecond},
                                                 {"h", 3600 * kSecond},
                                                 {"m", 60 * kSecond},
                                                 {"s", kSecond},
                                                 {"ms", 1'000'000},
                                                 {"us", 1000},
                                                 {"ns", 1}});
// Their mean lengths. Only a whole number of them is printed so.
constexpr auto kLongUnits = std::to_array<Unit>({{"y", 31'556'952 * kSecond}, {"mo", 2'629'746 * kSecond}});
constexpr auto kTimeAliases =
    std::to_array<Unit>({{"w", 604800 * kSecond}, {"min", 60 * kSecond}, {"sec", kSecond}});

// Text too long to be any quantity comes back empty, which no pattern here matches.
std::string trim(std::string_view text) {
  return text.size() > kLongestText ? "" : boost::trim_copy(std::string(text));
}

// Integer arithmetic, so that "0.3s" is exactly 300 ms.
Wide scaled(const std::string& whole, const std::string& decimals, uint64_t scale) {
  Wide divisor = 1;
  for (size_t i = 0; i < decimals.size(); ++i) divisor *= 10;
  return Wide{std::stoull(whole)} * scale + Wide{std::stoull("0" + decimals)} * scale / divisor;
}

std::optional<uint64_t> time_scale(std::string_view name) {
  for (const auto units : {std::span<const Unit>(kTimeUnits), std::span<const Unit>(kTimeAliases),
                           std::span<const Unit>(kLongUnits)}) {
    if (auto unit = std::ranges::find(units, name, &Unit::name); unit != units.end()) return unit->scale;
  }
  return std::nullopt;
}

std::optional<uint64_t> match_size(const std::string& lower_case) {
  static const std::regex kPattern(R"((\d{1,19})(?:\.(\d{1,18}))? *(?:([kmgtp])(i?b|i?)|b?))");
  std::smatch match;
  if (!std::regex_match(lower_case, match, kPattern)) return std::nullopt;
  uint64_t scale = 1;
  if (match[3].matched) {
    const size_t power = std::string_view("kmgtp").find(match.str(3)) + 1;
    for (size_t i = 0; i < power; ++i) scale *= match[4] == "b" ? 1000 : 1024;
  } else if (match[2].matched) {
    return std::nullopt;
  }
  const Wide bytes = scaled(match[1], match[2], scale);
  if (bytes > kLargest) return std::nullopt;
  return static_cast<uint64_t>(bytes);
}

std::chrono::seconds own_offset_at(sys_seconds instant) {
  tzset();
  const time_t seconds = instant.time_since_epoch().count();
  std::tm fields{};
  localtime_r(&seconds, &fields);
  return std::chrono::seconds(fields.tm_gmtoff);
}

std::chrono::seconds offset_in(const std::string& zone, sys_seconds instant) {
  try {
    return date::locate_zone(zone)->get_info(instant).offset;
  } catch (const std::runtime_error&) {
    throw Error(ErrorCode::kUsage, "the zone {:?} is not known here; add the time's offset, such as +01:00",
                zone);
  }
}

const std::regex& time_pattern() {
  static const std::regex kPattern(R"((\d{4})-(\d\d)-(\d\d)[T ]([01]\d|2[0-3]):([0-5]\d))"
                                   R"((?::([0-5]\d|60)(?:[.,](\d{1,9}))?)?)"
                                   R"( ?(Z|UTC|([+-])([01]\d|2[0-3])(?::?([0-5]\d))?)?)",
                                   std::regex::icase);
  return kPattern;
}

// A wall time stands for no instant when the clocks skipped it, and for two when they repeated it.
sys_seconds from_local_time(sys_seconds wall, std::string_view text, const std::string& zone) {
  const auto offset_at = [&](sys_seconds instant) {
    return zone.empty() ? own_offset_at(instant) : offset_in(zone, instant);
  };
  std::set<sys_seconds> instants;
  for (const sys_seconds nearby : {wall - date::days(1), wall, wall + date::days(1)}) {
    const auto offset = offset_at(nearby);
    if (offset_at(wall - offset) == offset) instants.insert(wall - offset);
  }
  if (instants.empty()) {
    throw Error(ErrorCode::kUsage, "the local time '{}' never happened: the clocks skipped it", text);
  }
  if (instants.size() > 1) {
    throw Error(ErrorCode::kUsage, "the local time '{}' is ambiguous: it may mean {} or {}; add a zone", text,
                date::format("%FT%TZ", *instants.begin()), date::format("%FT%TZ", *instants.rbegin()));
  }
  return *instants.begin();
}

}  // namespace

uint64_t parse_size(std::string_view text) {
  if (auto bytes = match_size(boost::to_lower_copy(trim(text)))) return *bytes;
  throw Error(ErrorCode::kUsage, "'{}' is not a size; write it like 512MB or 1.5GiB", text);
}

uint64_t parse_rate(std::string_view text) {
  static const std::regex kPattern(R"((.*?[\d ])([kmgtp]i?)?(b|bit|bps)?(?:/s)?)", std::regex::icase);
  const std::string trimmed = trim(text);
  std::smatch match;
  const bool is_rate = std::regex_match(trimmed, match, kPattern);
  const std::string amount = match.str(1) + match.str(2);
  const std::string unit = match.str(3);
  const auto count = match_size(boost::to_lower_copy(amount) + (unit.empty() ? "" : "b"));
  if (!is_rate || !count)
    throw Error(ErrorCode::kUsage, "'{}' is not a rate; write it like 400MB/s or 10Gbit/s", text);
  if (unit == "B" || unit == "Bps" || (unit.empty() && !match[2].matched)) return *count;
  if (unit == "bps" || boost::iequals(unit, "bit")) return *count / 8;
  // Network people write `1G` and `1Gb/s` for bits, and others mean bytes.
  throw Error(ErrorCode::kUsage, "'{0}' may mean bits or bytes; write {1}bit/s or {1}B/s", text, amount);
}

nanoseconds parse_duration(std::string_view text) {
  static const std::regex kPart(R"((\d{1,19})(?:\.(\d{1,18}))? *([a-z]+) *)");
  std::string rest = trim(text);
  if (rest == "0") return {};
  Wide total = 0;
  do {
    std::smatch match;
    const bool found = std::regex_search(rest, match, kPart, std::regex_constants::match_continuous);
    const auto scale = found ? time_scale(match.str(3)) : std::nullopt;
    if (!scale) {
      throw Error(ErrorCode::kUsage,
                  "'{}' is not a duration; write it like 250ms, 5s, 15m, 72h, 30d, 6mo or 7y", text);
    }
    total += scaled(match[1], match[2], *scale);
    if (total > kLargest) throw Error(ErrorCode::kUsage, "'{}' is too long: the limit is 292 years", text);
    rest = match.suffix().str();
  } while (!rest.empty());
  return nanoseconds(static_cast<int64_t>(total));
}

bool has_form_of_time(std::string_view text) { return std::regex_match(trim(text), time_pattern()); }

std::chrono::sys_time<nanoseconds> parse_time(std::string_view text, const std::string& local_zone) {
  enum Field : uint8_t {
    kYear = 1,
    kMonth,
    kDay,
    kHour,
    kMinute,
    kSec,
    kDecimals,
    kZone,
    kSign,
    kZoneH,
    kZoneM
  };
  const std::string trimmed = trim(text);
  std::smatch match;
  if (!std::regex_match(trimmed, match, time_pattern())) {
    throw Error(ErrorCode::kUsage,
                "'{}' is not a time; write it like 2027-01-31T23:59:00Z, with up to nine decimals", text);
  }
  const auto number = [&](Field field) { return std::stoi("0" + match.str(field)); };
  const auto day = date::year(number(kYear)) / number(kMonth) / number(kDay);
  if (!day.ok()) throw Error(ErrorCode::kUsage, "'{}' is not a day of the calendar", text);

  // The system clock has no leap second, and a time is never rounded forward.
  const bool leap = number(kSec) == 60;
  const nanoseconds fraction(leap ? kSecond - 1
                                  : static_cast<uint64_t>(scaled("0", match[kDecimals], kSecond)));
  sys_seconds instant = date::sys_days(day) + std::chrono::hours(number(kHour)) +
                        std::chrono::minutes(number(kMinute)) +
                        std::chrono::seconds(leap ? 59 : number(kSec));
  if (match[kZone].matched) {
    const std::chrono::minutes offset((number(kZoneH) * 60) + number(kZoneM));
    instant += match[kSign] == "-" ? offset : -offset;
  } else {
    instant = from_local_time(instant, text, local_zone);
  }
  // Nanoseconds span the years 1678 to 2262. A time outside them is as unrestorable as their ends.
  constexpr sys_seconds kLast(std::chrono::seconds((kLargest / kSecond) - 1));
  return std::clamp(instant, sys_seconds(-kLast.time_since_epoch()), kLast) + fraction;
}

std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_size(uint64_t bytes) {
  if (bytes < 1000) return fmt::format("{} B", bytes);
  auto value = static_cast<double>(bytes) / 1000;
  size_t power = 0;
  for (; value >= 999.5; ++power) value /= 1000;
  const int decimals = static_cast<int>(value < 99.95) + static_cast<int>(value < 9.995);
  return fmt::format("{:.{}f} {}B", value, decimals, "KMGTPE"[power]);
}

std::string format_rate(double bytes_per_second) {
  return format_size(static_cast<uint64_t>(std::max(0.0, bytes_per_second))) + "/s";
}

std::string format_rough_duration(nanoseconds duration) {
  using namespace std::chrono;
  const auto length = abs(duration);
  if (length >= 24h) return format_duration(round<hours>(duration));
  if (length >= 1h) return format_duration(round<minutes>(duration));
  if (length >= 10s) return format_duration(round<seconds>(duration));
  if (length >= 1s) return fmt::format("{:.1f}s", std::chrono::duration<double>(duration).count());
  if (length >= 1ms) return format_duration(round<milliseconds>(duration));
  return format_duration(round<microseconds>(duration));
}

std::string format_duration(nanoseconds duration) {
  if (duration == nanoseconds::zero()) return "0s";
  std::string text = duration.count() < 0 ? "-" : "";
  auto rest = static_cast<uint64_t>(std::abs(duration.count()));
  for (const Unit& unit : kLongUnits) {
    if (rest % unit.scale == 0) return fmt::format("{}{}{}", text, rest / unit.scale, unit.name);
  }
  for (const Unit& unit : kTimeUnits) {
    if (rest >= unit.scale) text += fmt::format("{}{}", rest / unit.scale, unit.name);
    rest %= unit.scale;
  }
  return text;
}

std::string format_time(std::chrono::sys_time<nanoseconds> time) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{}.{:09}Z", date::format("%FT%T", whole), (time - whole).count());
}

}  // namespace varve
