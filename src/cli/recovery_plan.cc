#include "cli/recovery_plan.h"

#include "base/util/names.h"
#include "base/util/units.h"
#include "config/text.h"
#include "config/toml_reader.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;

class PlanReader : TomlReader {
 public:
  RecoveryPlan load(const fs::path& file) {
    plan_.folder = fs::absolute(file).parent_path();
    read(read_text_file(file), file.string(), [this](const toml::table& top) { read_top(top); });
    return plan_;
  }

 private:
  void read_top(const toml::table& top) {
    allow_only(top, {"kit", "standby", "socket", "protect", "group"});
    if (const auto kit = text(top, "kit")) plan_.kit = plan_.folder / *kit;
    if (const auto standby = text(top, "standby")) plan_.standby = plan_.folder / *standby;
    if (const auto socket = text(top, "socket")) plan_.socket = plan_.folder / *socket;
    plan_.protect = text(top, "protect").value_or(plan_.protect);
    if (plan_.kit.empty()) throw Error(ErrorCode::kUsage, "name the recovery kit, as kit = \"PATH\"");
    const toml::array* groups = top["group"].as_array();
    if (groups == nullptr || !groups->is_array_of_tables())
      throw Error(ErrorCode::kUsage, "begin each group with a line [[group]]");
    for (const toml::node& group : *groups) plan_.groups.push_back(read_group(*group.as_table()));
  }

  PlannedGroup read_group(const toml::table& table) {
    allow_only(table, {"name", "point", "unproven", "disks", "start", "health", "stop", "timeout"});
    PlannedGroup group{text(table, "name").value_or("")};
    check_name("group", group.name);
    if (std::ranges::count(plan_.groups, group.name, &PlannedGroup::name) > 0)
      throw Error(ErrorCode::kUsage, "{} is listed twice", group.name);
    if (const auto point = text(table, "point")) group.point = parse_point(*point);
    if (const toml::node* unproven = table.get("unproven")) {
      look_at(*unproven);
      if (!unproven->is_boolean()) throw Error(ErrorCode::kUsage, "\"unproven\" is true or false");
      group.accepts_unproven = unproven->value_or(false);
      if (group.accepts_unproven && !is_fixed(group.point.value_or(Latest{})))
        throw Error(ErrorCode::kUsage, "\"unproven\" needs a point that is a time, a bookmark or a position");
    }
    if (const auto timeout = text(table, "timeout")) group.timeout = parse_duration(*timeout);
    group.start = text(table, "start").value_or("");
    group.health = text(table, "health").value_or("");
    group.stop = text(table, "stop").value_or("");
    if (const toml::table* disks = table["disks"].as_table()) {
      for (const auto& [volume, value] : *disks) {
        const fs::path path = plan_.folder / text(*disks, volume.str()).value_or("");
        check_name("volume", volume.str());
        group.disks[std::string(volume.str())] = path;
      }
    }
    look_at(table);
    if (group.disks.empty() && (plan_.standby.empty() || table.contains("disks"))) {
      throw Error(ErrorCode::kUsage,
                  "either the plan has standby = \"DIR\", or each group has disks = {{VOLUME = \"PATH\"}}");
    }
    return group;
  }

  RecoveryPlan plan_;
};

}  // namespace

RecoveryPlan load_recovery_plan(const fs::path& file) { return PlanReader().load(file); }

}  // namespace varve::cli
