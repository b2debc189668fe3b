#include "lab/check/command.h"

#include <date/date.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <deque>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "lab/check/judge.h"

namespace varve::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, kind, volume, offset, detail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, violations, writes_required, writes_in_flight, writes_forbidden)

namespace {

namespace fs = std::filesystem;

struct CheckOptions {
  std::string group;
  fs::path images;
  std::vector<fs::path> records;
  std::string at;
  std::string until;
  fs::path before;
  bool json = false;
};

// Not the product's parser: if that one rounded, the judge would agree with it.
Nanos read_time(std::string text) {
  if (text.ends_with('Z')) text.replace(text.size() - 1, 1, "+00:00");
  std::istringstream in(text);
  date::sys_time<std::chrono::nanoseconds> time;
  if (!(in >> date::parse("%FT%T%Ez", time))) throw CLI::ValidationError(text + " is not an RFC 3339 time");
  return time.time_since_epoch().count();
}

class MappedFiles {
 public:
  std::span<const uint8_t> map(const fs::path& path) {
    namespace ipc = boost::interprocess;
    if (fs::file_size(path) == 0) return {};
    const auto& region =
        regions_.emplace_back(ipc::file_mapping(path.c_str(), ipc::read_only), ipc::read_only);
    return {static_cast<const uint8_t*>(region.get_address()), region.get_size()};
  }

 private:
  std::deque<boost::interprocess::mapped_region> regions_;
};

// By the volume's name within the group.
std::map<std::string, std::vector<SentWrite>> writes_of_group(const CheckOptions& options) {
  std::map<std::string, std::vector<SentWrite>> volumes;
  const std::string prefix = options.group + "/";
  for (const fs::path& path : options.records) {
    const Record record = read_record(path);
    std::vector<std::vector<SentWrite>*> lists;
    for (const RecordedVolume& volume : record.volumes) {
      lists.push_back(volume.name.starts_with(prefix) ? &volumes[volume.name.substr(prefix.size())]
                                                      : nullptr);
    }
    for (const SentWrite& write : record.writes) {
      if (lists[write.volume]) lists[write.volume]->push_back(write);
    }
  }
  if (volumes.empty()) throw std::runtime_error(fmt::format("no record has a volume of {}", options.group));
  return volumes;
}

void run_check(const CheckOptions& options) {
  const Interval point{read_time(options.at), read_time(options.until.empty() ? options.at : options.until)};
  if (point.to < point.from) throw CLI::ValidationError("--until is before --at");
  MappedFiles files;
  std::vector<VolumeImage> group;
  for (auto& [name, writes] : writes_of_group(options)) {
    const std::string file = name + ".img";
    const bool had_data = !options.before.empty() && fs::exists(options.before / file);
    group.push_back({.name = options.group + "/" + name,
                     .restored = files.map(options.images / file),
                     .before = had_data ? files.map(options.before / file) : std::span<const uint8_t>(),
                     .writes = std::move(writes)});
  }

  const Verdict verdict = judge(group, point);
  if (options.json) {
    std::cout << nlohmann::json(verdict).dump(2) << '\n';
  } else {
    for (const auto& [kind, volume, offset, detail] : verdict.violations) {
      fmt::print("{}: {} at {} {}\n", kind, volume, offset, detail);
    }
    fmt::print("{}: {} writes before the point, {} in flight, {} after\n",
               verdict.violations.empty() ? "exact" : "WRONG", verdict.writes_required,
               verdict.writes_in_flight, verdict.writes_forbidden);
  }
  if (!verdict.violations.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_check_command(CLI::App& app) {
  const auto options = std::make_shared<CheckOptions>();
  CLI::App& command = *app.add_subcommand("check", "Judge a restored group against what its hosts sent");
  command.add_option("group", options->group)->required();
  command.add_option("dir", options->images, "Holds VOL.img for each volume")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--record", options->records, "From `load --record`; repeat it for each load")
      ->required()
      ->allow_extra_args(false);
  command.add_option("--at", options->at, "The point, in RFC 3339")->required();
  command.add_option("--until", options->until,
                     "The point is anywhere from --at to this: for a bookmark, or when clocks differ");
  command
      .add_option("--before", options->before, "Holds VOL.img for each volume that was not empty at first")
      ->check(CLI::ExistingDirectory);
  command.add_flag("--json", options->json);
  command.callback([options] { run_check(*options); });
}

}  // namespace varve::lab
