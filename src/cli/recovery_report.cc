#include "cli/recovery_report.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "config/text.h"

namespace varve::cli {

Task<> RecoveryReport::note_failure(Task<> work) {
  std::optional<Error> next;
  try {
    co_return co_await work;
  } catch (const Error& error) {
    next = error;
  } catch (const std::filesystem::filesystem_error& error) {
    next = Error(ErrorCode::kFailed, "{}", error.what());
  }
  if (!failure || (next->code() == ErrorCode::kInGap && failure->code() != ErrorCode::kInGap))
    next.swap(failure);
  if (next) spdlog::error("{}", next->what());
}

void RecoveryReport::write(Invocation& invocation) const {
  const auto seconds = [](std::optional<Duration> time) { return time ? Json(to_seconds(*time)) : Json(); };
  const auto rough = [](std::optional<Duration> time) { return time ? format_rough_duration(*time) : ""; };
  Json list = Json::array();
  Table table{{"GROUP", "RESULT", "MOMENT", "ITS AGE", "STARTED AFTER", "UP AFTER", "CHECKED AFTER"}};
  std::string warnings;
  for (const auto& [group, result, held, started, healthy, checked] : groups) {
    Json entry{{"group", group},
               {"result", result},
               {"started_seconds", seconds(started)},
               {"up_seconds", seconds(healthy)},
               {"checked_seconds", seconds(checked)}};
    std::optional<Duration> age;
    if (held) {
      age = std::max<Duration>(0s, began_at - held->time);
      entry.update({{"time", format_time(held->time)},
                    {"position", held->position.value},
                    {"age_seconds", seconds(age)},
                    {"unproven", held->is_unproven},
                    {"warnings", held->warnings}});
      for (const std::string& warning : held->warnings) warnings += warning + ".\n";
    }
    list.push_back(std::move(entry));
    table.push_back({group, result, held ? format_time(held->time) : "", rough(age), rough(started),
                     rough(healthy), rough(checked)});
  }
  Json report{{"test", is_test},
              {"passed", !failure},
              {"began", format_time(began_at)},
              {"serving_seconds", seconds(serving)},
              {"up_seconds", seconds(groups.back().healthy)},
              {"groups", list},
              {"report", folder.string()}};
  if (failure) report.update({{"error", failure->what()}, {"exit_code", exit_code_of(failure->code())}});
  const std::string text = fmt::format("{}\n{}The {} of {} has {}. Its report and logs are in {}",
                                       format_table(table), warnings, is_test ? "test" : "recovery",
                                       format_time(began_at), failure ? "failed" : "passed", folder.string());
  write_private_file(folder / "report.json",
                     report.dump(2, ' ', false, Json::error_handler_t::replace) + "\n");
  write_private_file(folder / "report.txt", fmt::format("{}\n{}", text, failure ? failure->what() : ""));
  invocation.print(report, text);
}

}  // namespace varve::cli
