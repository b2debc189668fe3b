#include "cli/older_fill.h"

#include <fcntl.h>

#include "base/io/identity.h"
#include "base/util/units.h"
#include "cli/output.h"
#include "history/fill_plan.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;

Bytes read_file(const fs::path& path) {
  const Descriptor file(path, O_RDONLY);
  return file.read(0, file.size());
}

// No flag answers this, since a service that is started again would carry it.
void require_same_target(const FilledTarget& target, const fs::path& path) {
  if (target.identity == identity_of(path) ||
      (!target.lasting_name.empty() && target.lasting_name == lasting_name_of(path)))
    return;
  const std::string doubt =
      fmt::format("nothing shows that {} is the disk that was being filled", path.string());
  if (!can_ask())
    throw Error(ErrorCode::kUsage, "{}, so it stays as it is. If it is, run this at a terminal and say so",
                doubt);
  confirm(doubt + ". If it is another, going on overwrites it, and loses what the clients wrote.", false);
}

}  // namespace

void take_over_older_fill(const fs::path& folder, service::StationOptions& settings) {
  FillPlan plan = open_plan(read_file(folder / "plan"));
  const LocalDisk unused(folder);  // It throws while that fill runs.
  if (plan.has_ended) {
    throw Error(ErrorCode::kUsage,
                "the fill in {} has ended: leave --finish-fill out, and protect its disks as they are",
                folder.string());
  }
  const std::string point =
      plan.position ? fmt::format("position:{}", plan.position->value) : format_time(plan.time);
  for (const auto& [volume, path] : plan.paths) {
    const auto given = std::ranges::find_if(settings.paths, [&](const auto& entry) {
      return entry.first.ends_with("/" + volume) && fs::absolute(entry.second).lexically_normal() == path;
    });
    if (given == settings.paths.end())
      throw Error(ErrorCode::kUsage, "the fill in {} needs the volume GROUP/{}={}", folder.string(), volume,
                  path);
    require_same_target(plan.targets[volume], path);
    settings.splitter.claims[given->first] = point;
    settings.splitter.older_fills[given->first] = {
        plan.group, read_changed_ranges(read_file(folder / (volume + ".changed")))};
  }
}

}  // namespace varve::cli
