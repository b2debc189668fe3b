#include "cli/policy_options.h"

#include "node/admin/groups_file.h"
#include "node/control/group_operations.h"

namespace varve::cli {

PolicyChange add_policy_options(CLI::App& command) {
  struct Typed {
    GroupPolicy policy;
    std::vector<std::string> keep;
    std::string on_overload;
  };
  const auto typed = std::make_shared<Typed>();
  add_duration(command, "--keep-all", typed->policy.keep_all, "Keep every write for this long");
  command
      .add_option("--keep", typed->keep,
                  "Then keep a point EVERY so often, or the last of each day, week, month or year, FOR so "
                  "long; or none. Repeatable")
      ->type_name("EVERY:FOR")
      ->default_str("1h:30d")
      ->allow_extra_args(false);
  command.add_option("--time-zone", typed->policy.time_zone, "Where those days, weeks, months and years end")
      ->type_name("ZONE")
      ->capture_default_str();
  command
      .add_option("--on-overload", typed->on_overload, "When journals fill: slow the hosts, or record a gap")
      ->check(CLI::IsMember({"slow", "gap"}))
      ->default_str("slow");
  add_duration(command, "--max-stall", typed->policy.max_stall, "With gap: how long a write may wait");
  command.add_option("--copies", typed->policy.copies, "Nodes that sync each write")->capture_default_str();
  add_duration(command, "--bookmark-every", typed->policy.bookmark_every,
               "Make a bookmark this often; 0 for never");
  command.add_flag("--bookmark-freeze,!--no-bookmark-freeze", typed->policy.bookmark_freezes,
                   "Run the hosts' freeze and thaw commands around each of those");
  return [typed, &command](GroupPolicy& policy) {
    const GroupPolicy before = policy;
    if (command.count("--keep-all") > 0) policy.keep_all = typed->policy.keep_all;
    if (command.count("--keep") > 0) policy.keep = parse_tiers(typed->keep);
    if (command.count("--time-zone") > 0) policy.time_zone = typed->policy.time_zone;
    if (command.count("--max-stall") > 0) policy.max_stall = typed->policy.max_stall;
    if (command.count("--copies") > 0) policy.copies = typed->policy.copies;
    if (command.count("--bookmark-every") > 0) policy.bookmark_every = typed->policy.bookmark_every;
    if (command.count("--bookmark-freeze") > 0) policy.bookmark_freezes = typed->policy.bookmark_freezes;
    if (command.count("--on-overload") > 0) {
      policy.on_overload = typed->on_overload == "gap" ? OverloadPolicy::kGap : OverloadPolicy::kSlow;
    }
    control::check_policy_change(policy, before);
  };
}

}  // namespace varve::cli
