#include "history/diff.h"

#include "base/util/units.h"
#include "cli/reading.h"

namespace varve::cli {
namespace {

struct Options {
  std::string from;
  std::string to;
  bool quick = false;  // See DiffOptions::quick.
  bool summary = false;
  ReadingOptions reading{.uses_uploads = true};
};

struct Difference {
  uint64_t bytes = 0;
  uint64_t count = 0;
  Json ranges = Json::array();
};

Json size_in(const Moment& moment, VolumeId volume) {
  return moment.volumes().contains(volume) ? Json(moment.volumes().at(volume).size) : Json();
}

std::string describe_sizes(const Json& before, const Json& after) {
  const auto text = [](const Json& size) {
    return size.is_null() ? "absent" : format_size(size.get<uint64_t>());
  };
  return before == after ? text(before) : fmt::format("{} -> {}", text(before), text(after));
}

Task<> compare(Invocation& invocation, const Options& options, Moment& from, Moment& to) {
  Shapes volumes = to.volumes();
  volumes.insert(from.volumes().begin(), from.volumes().end());
  std::map<VolumeId, Difference> found;
  co_await diff(from, to, {options.quick, options.reading.cache}, [&](VolumeId volume, Range range) {
    Difference& difference = found[volume];
    difference.bytes += range.length;
    ++difference.count;
    if (options.summary) return;
    if (invocation.json()) {
      difference.ranges.push_back({{"offset", range.offset}, {"length", range.length}});
    } else {
      fmt::print("{} {} {}\n", volumes.at(volume).name, range.offset, range.length);
    }
  });
  for (Moment* moment : {&from, &to}) co_await moment->confirm_at_end();
  Json list = Json::array();
  Table table{{"VOLUME", "SIZE", "CHANGED", "RANGES"}};
  for (const auto& [id, volume] : volumes) {
    Difference& difference = found[id];
    list.push_back({{"name", volume.name},
                    {"size_before", size_in(from, id)},
                    {"size_after", size_in(to, id)},
                    {"changed_bytes", difference.bytes},
                    {"ranges", std::move(difference.ranges)}});
    table.push_back({volume.name, describe_sizes(size_in(from, id), size_in(to, id)),
                     format_size(difference.bytes), std::to_string(difference.count)});
  }
  sort_rows(table);
  // The list of ranges alone is the result, so that other programs can read it.
  if (!options.summary && !invocation.json()) {
    std::ignore = std::fflush(stdout);
    fmt::print(stderr, "{}\n", format_table(table));
  }
  invocation.print({{"group", from.source().group()},
                    {"from", format_time(from.mark().time)},
                    {"to", format_time(to.mark().time)},
                    {"volumes", std::move(list)}},
                   options.summary ? format_table(table) : "");
}

Task<> run(Invocation& invocation, const Options& options) {
  const GroupPoint other = parse_group_point(options.to);
  if (parse_group_point(options.from).group != other.group)
    throw Error(ErrorCode::kUsage, "both points must be of one group");
  co_await with_moment(invocation, options.reading, options.from, [&](Moment& from) -> Task<> {
    const auto to = co_await open_moment(from.source(), other.point, options.reading);
    co_await compare(invocation, options, from, *to);
  });
}

const Registration kDiff([](CLI::App& varve) {
  auto [command, options] = add_command(
      varve, "diff", "List the ranges that differ between two moments: volume, offset, length", run);
  command.add_option("GROUP@POINT", options.from, kPointHelp)->required();
  command.add_option("GROUP@OTHER", options.to, "Another point of the group")->required();
  command.add_flag("--quick", options.quick,
                   "Fetch no data: what was rewritten with the same bytes may be listed too");
  command.add_flag("--summary", options.summary, "Only the totals for each volume");
  add_reading_options(command, options.reading);
  add_examples(command, {"varve diff shop@before-upgrade shop@latest --summary"});
});

}  // namespace
}  // namespace varve::cli
