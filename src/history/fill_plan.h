// What a fill notes about its moment and its targets, and how a target proves that it is still the same.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/io/descriptor.h"
#include "base/util/bytes.h"
#include "base/util/ids.h"
#include "base/util/range_set.h"
#include "base/util/time.h"
#include "history/page_sums.h"

namespace varve {

// These structs are stored: fields may only be appended.
struct ContentSample {
  Range range;
  uint64_t checksum = 0;
  bool is_sure = false;  // The target must have it. Only plans from before PageSums say so.

  // Of the start of `content`. Nothing if that is zeros, which any blank disk has.
  static std::optional<ContentSample> of(uint64_t offset, const Bytes& content);

  bool is_in(const Descriptor& file) const;
  bool operator==(const ContentSample&) const = default;
};

struct FilledTarget {
  std::string identity;
  std::vector<ContentSample> written;  // By clients. Later writes may have covered any of them.
  std::vector<ContentSample> copied;   // From the moment, once the fill has ended.
  std::string lasting_name;
  bool has_all_sums = false;         // PageSums has heard of every change since the fill began.
  std::vector<Range> long_zeroings;  // It keeps no trace of those.
  uint64_t stamp = 0;  // A few pages hold it until the copy ends. Zero if an earlier release began the fill.

  void add_written(ContentSample sample);
};

struct FillPlan {
  GroupId group;
  Timestamp time;
  std::map<std::string, std::string> paths;  // By volume, as the next.
  std::optional<Position> position;          // Releases up to 0.2.0 noted none of these.
  std::map<std::string, FilledTarget> targets;
  uint64_t token = 0;  // Names the bookmark that pins the moment.
  bool has_ended = false;
};

Bytes seal_plan(const FillPlan& plan);
FillPlan open_plan(const Bytes& sealed);

enum class Recognition : uint8_t {
  kSame,
  kCopy,     // Another disk, which has all that the clients wrote.
  kUnknown,  // It is empty or the same device, and no client has written: it can be filled anew.
  kOther,    // Nothing shows that it is the target.
};

// Blocks. `changed` has the ranges that clients have written, which the fill would leave as they are.
Recognition recognise(const std::filesystem::path& path, const FilledTarget& target, PageSums& sums,
                      RangeSet changed, bool has_ended);

}  // namespace varve
