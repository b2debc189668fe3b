// A group as its administrator describes it.
#pragma once

#include <string>
#include <vector>

#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve {

enum class OverloadPolicy : uint8_t { kSlow, kGap };

// One point in each `every`, for as long as `span`: the first, or by the calendar the last.
struct RetentionTier {
  Duration every{};
  Duration span{};
  bool by_calendar = false;  // Then `every` is a day, a week, or the mean length of a month or of a year.
  bool operator==(const RetentionTier&) const = default;
};

struct GroupPolicy {
  Duration keep_all = 72h;
  std::vector<RetentionTier> keep = {{1h, 30 * 24h}};
  // With kGap no write waits much longer than `max_stall`, whatever the cluster does. Off, since the moments
  // in a gap cannot be restored, and its writes are on the host alone. Choose it where uptime matters more
  // than history. The gain is that bound: see journal/slowing-hosts.md and
  // journal/splitter-copies-and-gaps.md.
  OverloadPolicy on_overload = OverloadPolicy::kSlow;
  Duration max_stall = 5s;
  uint32_t copies = 2;
  // Zero for no scheduled bookmarks. They give named points, and with `bookmark_freezes` ones at which the
  // application was at rest. Off, since any moment restores without them, and a freeze needs hooks and stops
  // the application. Set both for one that recovers badly from a crash. Neither gain nor cost was measured:
  // see journal/bugs/scheduled-bookmarks-fail-in-silence.md.
  Duration bookmark_every{};
  bool bookmark_freezes = false;  // See above, and Config::hooks.
  std::string time_zone = "UTC";  // Of the calendar's tiers, such as Europe/Berlin.
  bool operator==(const GroupPolicy&) const = default;
};

struct ZoneOffset {
  Timestamp since;
  Duration offset{};  // Ahead of UTC.
  bool operator==(const ZoneOffset&) const = default;
};

// A group's local time, as its thinnings have found it. It only grows, so a period that has ended stays where
// it is, whatever the policy's zone and a node's rules for that say later. See stored/timeline/calendar.h.
struct Calendar {
  std::vector<ZoneOffset> offsets;  // In order. The first holds for earlier times too. None means UTC.
  Timestamp known_until;
};

struct GroupInfo {
  GroupId id;
  std::string name;
  GroupPolicy policy;
};

}  // namespace varve
