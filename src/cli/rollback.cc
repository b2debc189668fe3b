#include "history/rollback.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "cli/reading.h"

namespace varve::cli {
namespace {

struct Options {
  std::string point;
};

Task<> run(Invocation& invocation, const Options& options) {
  co_await with_moment(invocation, {}, options.point, [&](Moment& moment) -> Task<> {
    const std::string& group = moment.source().group();
    const Caveats caveats =
        caveats_of(moment.source(), parse_group_point(options.point).point, moment.mark().time);
    if (caveats.is_held_back) {
      throw Error(ErrorCode::kInGap,
                  "nothing was changed: {0}@latest is not the present. To go back to the last proven moment, "
                  "name it: varve rollback {0}@{1}",
                  group, format_time(moment.mark().time));
    }
    std::optional<Progress> progress;
    const auto [volumes, undo, bytes] = co_await roll_group_back(
        invocation.cluster(), moment,
        [&](const Bookmark& before) {
          spdlog::info("to undo this: varve rollback {}@{}", group, before.name);
          progress.emplace("Rolling back " + group);
        },
        [&](const OrderStatus& status) { progress->update(status.progress, status.total); });
    progress.reset();
    const std::string time = format_time(moment.mark().time);
    std::string text = fmt::format("Rolled {} back to {}, changing {}.", group, time, format_size(bytes));
    text += fmt::format("\nThe state before is pinned as {}@{}.", group, undo.name);
    invocation.print(with_caveats({{"group", group},
                                   {"time", time},
                                   {"volumes", volumes},
                                   {"changed_bytes", bytes},
                                   {"undo", undo.name}},
                                  moment, options.point),
                     text);
  });
}

const Registration kRollback([](CLI::App& varve) {
  auto [command, options] =
      add_command(varve, "rollback", "Take a group's live volumes back to a moment", run);
  command.add_option("GROUP@POINT", options.point, kPointHelp)->required();
  accept_yes(command);
  add_examples(command, {"varve rollback shop@before-upgrade"});
});

}  // namespace
}  // namespace varve::cli
