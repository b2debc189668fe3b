#include "cli/or_earlier.h"

namespace varve::cli {

void add_or_earlier_option(CLI::App& command, bool& or_earlier) {
  command.add_flag("--or-earlier", or_earlier, "If the point is refused, take the last exact one before it")
      ->excludes("--unproven");
}

Task<> with_moment_or_earlier(Invocation& invocation, const ReadingOptions& options,
                              std::string group_at_point, bool or_earlier,
                              std::function<Task<>(Moment&, const Opened&)> use) {
  const GroupPoint asked = parse_group_point(group_at_point);
  if (options.accepts_unproven) require_fixed_for_unproven(asked.point);
  co_await with_history(invocation, options, asked.group, [&](Source& source) -> Task<> {
    std::unique_ptr<Moment> moment;
    Opened opened{.asked = asked.point};
    const auto open = [&](Point point) -> Task<> { moment = co_await open_moment(source, point, options); };
    co_await source.load_for([&]() -> Task<> {
      opened.earlier = co_await open_or_earlier(source, asked.point, {.is_allowed = or_earlier}, open);
    });
    co_await use(*moment, opened);
  });
}

Json with_caveats(Json result, const Moment& moment, const Opened& opened) {
  const Caveats caveats = opened.caveats(moment);
  result["position"] = moment.position().value;
  result["unproven"] = caveats.is_unproven;
  result["earlier"] = caveats.is_held_back;
  result["warnings"] = caveats.warnings;
  return result;
}

}  // namespace varve::cli
