#include "cli/restore_groups.h"

#include <fmt/ranges.h>

#include <set>

#include "base/util/units.h"
#include "history/image_target.h"
#include "history/restore_many.h"
#include "node/admin/report.h"

namespace varve::cli {
namespace {

std::vector<GroupRestore> parse_named(const GroupChoice& choice) {
  if (choice.named.empty() && !choice.all)
    throw Error(ErrorCode::kUsage, "say what to restore: GROUP@POINT, or groups or --all with --at POINT");
  if (choice.all && choice.point.empty()) throw Error(ErrorCode::kUsage, "--all needs --at POINT");
  if (!choice.point.empty()) parse_point(choice.point);
  std::vector<GroupRestore> groups;
  std::set<std::string> names;
  for (std::string text : choice.named) {
    if (text.find('@') == std::string::npos && !choice.point.empty()) text += '@' + choice.point;
    const std::string name = parse_group_point(text).group;
    if (!names.insert(name).second) throw Error(ErrorCode::kUsage, "{} is named twice", name);
    groups.push_back({.group = name, .point = text.substr(name.size() + 1)});
  }
  return groups;
}

// Without etcd, each group is in the memory of its own nodes at least. Returns whether all nodes answered.
Task<bool> add_remembered_groups(ClusterClient& cluster, std::vector<NodeInfo> nodes,
                                 std::set<std::string>& names) {
  constexpr Duration kMemoryPatience = 10s;
  bool is_whole = true;
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
    try {
      const Inventory known =
          co_await cluster.rpc().call(nodes[i].address, InventoryRequest{}, kMemoryPatience);
      for (const GroupInfo& group : known.groups) names.insert(group.name);
    } catch (const Error&) {
      is_whole = false;
    }
  });
  co_return is_whole;
}

// The store's list is the last resort, since it also has those that were deleted.
Task<std::set<std::string>> list_groups(const Archive& archive, ClusterClient* cluster) {
  std::set<std::string> names;
  if (cluster != nullptr) {
    const Inventory inventory = co_await take_inventory(*cluster, {.patience = kPatience});
    for (const GroupInfo& group : inventory.groups) names.insert(group.name);
    if (inventory.etcd_answered || co_await add_remembered_groups(*cluster, inventory.nodes, names))
      co_return names;
  }
  for (std::string& name : co_await find_group_names(archive.bucket)) names.insert(std::move(name));
  co_return names;
}

Json describe(const GroupRestore& group, const std::filesystem::path& folder, Instant began) {
  Json result{{"group", group.group}, {"point", group.point}, {"restored", group.restored.has_value()}};
  if (group.failure)
    result.update({{"error", group.failure->what()}, {"exit_code", exit_code_of(group.failure->code())}});
  if (!group.restored) return result;
  const RestoreNote& note = *group.restored;
  VolumePaths paths;
  for (const auto& [id, volume] : note.volumes) paths[volume.name] = image_path(folder / group.group, volume);
  result.update({{"time", format_time(note.time)},
                 {"bytes", note.bytes},
                 {"seconds", to_seconds(group.ended - began)},
                 {"by_earlier_run", group.was_whole},
                 {"unproven", note.caveats.is_unproven},
                 {"warnings", note.caveats.warnings},
                 {"volumes", describe_images(note.volumes, paths)}});
  return result;
}

std::vector<std::string> row_of(const GroupRestore& group, Instant began) {
  if (!group.restored) return {group.group, "NOT RESTORED"};
  const RestoreNote& note = *group.restored;
  return {group.group, format_time(note.time) + (note.caveats.is_unproven ? " (unproven)" : ""),
          std::to_string(note.volumes.size()), format_size(note.bytes),
          group.was_whole ? "an earlier run" : format_rough_duration(group.ended - began)};
}

// Throws if any has failed, with the code of the first.
void report(Invocation& invocation, const std::vector<GroupRestore>& groups, const std::string& folder,
            Instant began) {
  Json list = Json::array();
  Table table{{"GROUP", "POINT", "VOLUMES", "DATA", "WHOLE AFTER"}};
  uint64_t bytes = 0;
  std::vector<std::string> reasons;
  std::optional<ErrorCode> code;
  for (const GroupRestore& group : groups) {
    list.push_back(describe(group, folder, began));
    table.push_back(row_of(group, began));
    bytes += group.restored ? group.restored->bytes : 0;
    if (!group.failure) continue;
    reasons.push_back(fmt::format("{}: {}", group.group, group.failure->what()));
    code = code.value_or(group.failure->code());
  }
  invocation.print({{"groups", std::move(list)}, {"bytes", bytes}, {"seconds", to_seconds(now() - began)}},
                   fmt::format("{}\nRestored and verified {} of {} groups to {}: {} of data in {}.",
                               format_table(table), groups.size() - reasons.size(), groups.size(), folder,
                               format_size(bytes), format_rough_duration(now() - began)));
  if (code) {
    throw Error(*code,
                "not every group was restored.\n{}\nRun it again for these alone to be tried. GROUP@POINT "
                "gives one a point of its own.",
                fmt::join(reasons, "\n"));
  }
}

}  // namespace

Task<> restore_groups(Invocation& invocation, const GroupChoice& choice, std::string folder,
                      const ReadingOptions& reading) {
  std::vector<GroupRestore> groups = parse_named(choice);
  const Instant began = now();
  co_await with_archive(invocation, reading, [&](Archive& archive, ClusterClient* cluster) -> Task<> {
    if (choice.all) {
      std::set<std::string> others = co_await list_groups(archive, cluster);
      for (const GroupRestore& named : groups) others.erase(named.group);
      for (const std::string& name : others)
        groups.push_back({.group = name, .point = choice.point, .is_optional = true});
    }
    Progress progress("Restoring");
    ManyOptions options{.folder = folder,
                        .scratch = reading.scratch.empty() ? folder : reading.scratch,
                        .memory = reading.cache / 4,
                        .given_up = reading.given_up,
                        .progress = std::bind_front(&Progress::update, &progress)};
    co_await restore_many(archive, cluster, groups, std::move(options));
  });
  std::erase_if(groups, [](const GroupRestore& group) { return !group.restored && !group.failure; });
  if (groups.empty()) throw Error(ErrorCode::kNotFound, "there is no group to restore");
  report(invocation, groups, folder, began);
}

Json describe_images(const Shapes& volumes, const VolumePaths& paths) {
  Json images = Json::array();
  for (const auto& [id, volume] : volumes)
    images.push_back({{"name", volume.name}, {"size", volume.size}, {"path", paths.at(volume.name)}});
  return images;
}

}  // namespace varve::cli
