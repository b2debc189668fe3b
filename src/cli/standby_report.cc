#include "cli/standby_report.h"

#include <fmt/ranges.h>

#include "base/util/units.h"
#include "cli/metrics_file.h"
#include "cli/protect_command.h"
#include "cli/restore_groups.h"
#include "node/web/metrics_page.h"

namespace varve::cli {
namespace {

std::string age_of(Timestamp time) {
  return format_rough_duration(std::max<Duration>(0s, runtime().wall_time() - time));
}

}  // namespace

void print_standby(Invocation& invocation, const StandbyGroups& groups,
                   const std::filesystem::path& directory, bool is_final, RetiredVolumes retired) {
  Json list = Json::array();
  Table table{{"GROUP", "STATE", "MOMENT", "POSITION", "AGE", "VERIFIED"}};
  ProtectCommand all;
  std::string remarks;
  for (const auto& [group, status] : groups) {
    const std::string state(name_of(status.state));
    Json entry{{"group", group},           {"state", state},      {"time", nullptr},
               {"position", nullptr},      {"verified", nullptr}, {"moved_bytes", status.sum.moved_bytes},
               {"saved", status.sum.saved}};
    table.push_back({group, state, "none", "", "", ""});
    if (const auto& held = status.held) {
      VolumePaths paths;
      for (const auto& [id, volume] : held->volumes)
        paths[volume.name] = directory / group / standby::image_name(volume.name);
      ProtectCommand protect;
      if (is_final && !(status.trouble && status.state == standby::GroupStatus::State::kReleased)) {
        for (ProtectCommand* command : {&protect, &all})
          command->add_restored(group, held->position, paths, true, retired[group]);
      }
      entry.update({{"time", format_time(held->time)},
                    {"position", held->position.value},
                    {"unproven", held->is_unproven},
                    {"warnings", held->warnings},
                    {"volumes", describe_images(held->volumes, paths)},
                    {"protect", protect.json()}});
      table.back() = {group,
                      state,
                      format_time(held->time),
                      std::to_string(held->position.value),
                      age_of(held->time),
                      held->verified ? age_of(*held->verified) + " ago" : "never"};
      if (held->verified) entry["verified"] = format_time(*held->verified);
      for (const std::string& warning : held->warnings) remarks += fmt::format("\n{}.", warning);
    }
    if (status.trouble)
      entry.update({{"error", status.trouble->what()}, {"exit_code", exit_code_of(status.trouble->code())}});
    list.push_back(std::move(entry));
  }
  if (const std::string advice = all.advice(); !advice.empty()) remarks += "\n" + advice;
  invocation.print({{"groups", list}, {"protect", all.json()}}, format_table(table) + remarks);
}

Task<> write_standby_metrics(const StandbyGroups& groups, const standby::Options& options,
                             std::filesystem::path file) {
  MetricsPage page;
  const Timestamp present = runtime().wall_time();
  page.add("standby_updated_timestamp_seconds", "When the standby last wrote these figures.",
           present.time_since_epoch());
  for (const auto& [group, status] : groups) {
    using enum standby::GroupStatus::State;
    page.about({{"group", group}, {"state", std::string(name_of(status.state))}});
    page.add("standby_state", "The group's state at the standby, as a label.", 1);
    page.about({{"group", group}});
    page.add("standby_moved_bytes_total", "Bytes fetched and written to the group's disks.",
             static_cast<double>(status.sum.moved_bytes));
    page.add("standby_rotten_disks_total", "How often a file was found to have rotted.",
             static_cast<double>(status.sum.rotten_disks));
    if (status.state == kReleased || status.state == kDeleted) continue;
    page.add("standby_whole", "Whether the group's disks hold a moment.", status.held ? 1 : 0);
    if (status.held) {
      page.add("standby_lag_seconds", "The age of that moment, less the standby's delay.",
               present - options.delay - status.held->time);
      const Duration age = present - status.held->verified.value_or(Timestamp());
      page.add("standby_verification_overdue_seconds",
               "How much longer than --verify-within a byte may be unread.",
               std::max<Duration>(0s, age - options.verify_within));
    }
  }
  co_await write_metrics_file(std::move(file), page.text());
}

}  // namespace varve::cli
