// Sizes, rates, durations and times as people type and read them.
// Every parse function throws Error(kUsage), saying what would be accepted.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace varve {

// "4096", "512B", "1.5 GB", "64MiB". KB is 1000 bytes; KiB and a bare K are 1024. Case does not matter.
uint64_t parse_size(std::string_view text);

// "400MB/s", or a plain size, in bytes a second. "10Gbit/s" and "10Gbps" count bits.
uint64_t parse_rate(std::string_view text);

// "250ms", "1.5s", "1h30m", "30d", "0". Never negative.
std::chrono::nanoseconds parse_duration(std::string_view text);

// RFC 3339 with up to nine decimals; a space may stand for the T, and the seconds may be left out.
// Without a zone it is local time, and is refused if the clocks skipped or repeated it.
// `local_zone` is a name such as Europe/Berlin, if that is not this machine's zone.
std::chrono::sys_time<std::chrono::nanoseconds> parse_time(std::string_view text,
                                                           const std::string& local_zone = "");
bool has_form_of_time(std::string_view text);

// "1 pack", "2 packs".
std::string format_count(uint64_t count, std::string_view noun);

// Rounded, for people: "1.50 GB", "400 MB/s", "2h5m".
std::string format_size(uint64_t bytes);
std::string format_rate(double bytes_per_second);
std::string format_rough_duration(std::chrono::nanoseconds duration);

// Exact, so that parsing gives the same value back: "1h30m", "2027-01-04T22:51:33.000000001Z".
std::string format_duration(std::chrono::nanoseconds duration);
std::string format_time(std::chrono::sys_time<std::chrono::nanoseconds> time);

}  // namespace varve
