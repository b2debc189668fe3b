#include "cli/restore_groups.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/util/units.h"
#include "cli/audited_read.h"
#include "cli/protect_command.h"
#include "history/image_target.h"
#include "history/restore_many.h"
#include "node/admin/report.h"
#include "protocol/deleted_groups.h"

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

// Without etcd, each group is in the memory of its own nodes at least.
struct Remembered {
  std::map<GroupId, std::string> listed;
  std::map<GroupId, std::string> deleted;
  bool is_whole = true;  // All nodes have answered.
};

Task<Remembered> ask_all_nodes(ClusterClient& cluster, const Inventory& first) {
  constexpr Duration kMemoryPatience = 10s;
  Remembered all;
  for (const GroupInfo& group : first.groups) all.listed[group.id] = group.name;
  co_await parallel_for(first.nodes.size(), first.nodes.size(), [&](size_t i) -> Task<> {
    const Address& node = first.nodes[i].address;
    try {
      const Inventory known = co_await cluster.rpc().call(node, InventoryRequest{}, kMemoryPatience);
      for (const GroupInfo& group : known.groups) all.listed[group.id] = group.name;
      all.deleted.merge(co_await cluster.rpc().call(node, DeletedGroupsRequest{}, kMemoryPatience));
    } catch (const Error&) {
      all.is_whole = false;
    }
  });
  co_return all;
}

// The bucket learns of a deletion only at the next collection. The name may have been used again since.
Task<bool> is_deleted(const Bucket& bucket, std::string name, const Remembered& known) {
  try {
    if (const std::optional<Catalogue> newest = co_await find_any_catalogue(bucket, name))
      co_return newest->deleted || known.deleted.contains(newest->group.id);
  } catch (const Error&) {
    co_return false;  // Its restore will say what is wrong.
  }
  co_return std::ranges::any_of(known.deleted, [&](const auto& entry) { return entry.second == name; });
}

// The store's list is the last resort, since it also has those that were deleted.
Task<std::set<std::string>> list_without_etcd(const Bucket& bucket, Remembered known) {
  constexpr size_t kAskedAtOnce = 32;
  std::set<std::string> names;
  for (const auto& [id, name] : known.listed) {
    if (!known.deleted.contains(id)) names.insert(name);
  }
  if (known.is_whole) co_return names;
  const std::vector<std::string> stored = co_await find_group_names(bucket);
  co_await parallel_for(stored.size(), kAskedAtOnce, [&](size_t i) -> Task<> {
    if (names.contains(stored[i])) co_return;
    if (co_await is_deleted(bucket, stored[i], known)) {
      spdlog::warn("{} is left out: it has been deleted", stored[i]);
    } else {
      names.insert(stored[i]);
    }
  });
  co_return names;
}

Task<std::set<std::string>> list_groups(const Archive& archive, ClusterClient* cluster) {
  std::set<std::string> names;
  if (cluster == nullptr) {
    for (std::string& name : co_await find_group_names(archive.bucket)) names.insert(std::move(name));
    co_return names;
  }
  const Inventory inventory = co_await take_inventory(*cluster, {.patience = kPatience});
  if (!inventory.etcd_answered)
    co_return co_await list_without_etcd(archive.bucket, co_await ask_all_nodes(*cluster, inventory));
  for (const GroupInfo& group : inventory.groups) names.insert(group.name);
  co_return names;
}

// Adds it to `all`, if it was restored.
Json describe(const GroupRestore& group, const std::filesystem::path& folder, Instant began,
              ProtectCommand& all) {
  Json result{{"group", group.group}, {"point", group.point}, {"restored", group.restored.has_value()}};
  if (group.failure)
    result.update({{"error", group.failure->what()}, {"exit_code", exit_code_of(group.failure->code())}});
  if (!group.restored) return result;
  const RestoreNote& note = *group.restored;
  VolumePaths paths;
  for (const auto& [id, volume] : note.volumes) paths[volume.name] = image_path(folder / group.group, volume);
  ProtectCommand own;
  for (ProtectCommand* command : {&own, &all})
    command->add_restored(group.group, note.position, paths, true, group.retired);
  result.update({{"time", format_time(note.time)},
                 {"position", note.position.value},
                 {"bytes", note.bytes},
                 {"seconds", to_seconds(group.ended - began)},
                 {"by_earlier_run", group.was_whole},
                 {"unproven", note.caveats.is_unproven},
                 {"earlier", note.caveats.is_held_back},
                 {"warnings", note.caveats.warnings},
                 {"volumes", describe_images(note.volumes, paths)},
                 {"protect", own.json()}});
  return result;
}

std::vector<std::string> row_of(const GroupRestore& group, Instant began) {
  if (!group.restored) return {group.group, "NOT RESTORED"};
  const RestoreNote& note = *group.restored;
  return {group.group,
          format_time(note.time) + mark_of(note.caveats.is_unproven, !note.caveats.warnings.empty()),
          std::to_string(note.volumes.size()), format_size(note.bytes),
          group.was_whole ? "an earlier run" : format_rough_duration(group.ended - began)};
}

// Throws if any has failed, with the code of the first.
void report(Invocation& invocation, const std::vector<GroupRestore>& groups, const std::string& folder,
            Instant began) {
  Json list = Json::array();
  Table table{{"GROUP", "POINT", "VOLUMES", "DATA", "WHOLE AFTER"}};
  uint64_t bytes = 0;
  ProtectCommand protect;
  std::vector<std::string> reasons;
  std::optional<ErrorCode> code;
  for (const GroupRestore& group : groups) {
    list.push_back(describe(group, folder, began, protect));
    table.push_back(row_of(group, began));
    bytes += group.restored ? group.restored->bytes : 0;
    if (!group.failure) continue;
    reasons.push_back(fmt::format("{}: {}", group.group, group.failure->what()));
    code = code.value_or(group.failure->code());
  }
  invocation.print({{"groups", std::move(list)},
                    {"bytes", bytes},
                    {"seconds", to_seconds(now() - began)},
                    {"protect", protect.json()}},
                   fmt::format("{}\nRestored and verified {} of {} groups to {}: {} of data in {}.\n{}",
                               format_table(table), groups.size() - reasons.size(), groups.size(), folder,
                               format_size(bytes), format_rough_duration(now() - began), protect.advice()));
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
  if (reading.accepts_unproven) {
    for (const GroupRestore& group : groups) require_fixed_for_unproven(parse_point(group.point));
    if (choice.all) require_fixed_for_unproven(parse_point(choice.point));
  }
  const Instant began = now();
  co_await with_archive(invocation, reading, [&](Archive& archive, ClusterClient* cluster) -> Task<> {
    if (choice.all) {
      std::set<std::string> others = co_await list_groups(archive, cluster);
      for (const GroupRestore& named : groups) others.erase(named.group);
      std::vector<std::string> read;
      for (const std::string& name : others) {
        groups.push_back({.group = name, .point = choice.point, .is_optional = true});
        read.push_back(name + "@" + choice.point);
      }
      if (cluster != nullptr) co_await audit_groups_read(invocation, std::move(read));
    }
    Progress progress("Restoring");
    ManyOptions options{.folder = folder,
                        .scratch = reading.scratch.empty() ? folder : reading.scratch,
                        .memory = reading.cache / 4,
                        .given_up = reading.given_up,
                        .accepts_unproven = reading.accepts_unproven,
                        .or_earlier = choice.or_earlier,
                        .progress = std::bind_front(&Progress::update, &progress)};
    co_await restore_many(archive, cluster, groups, std::move(options));
  });
  std::erase_if(groups, [](const GroupRestore& group) { return !group.restored && !group.failure; });
  if (groups.empty()) throw Error(ErrorCode::kNotFound, "there is no group to restore");
  report(invocation, groups, folder, began);
}

const char* mark_of(bool is_unproven, bool has_warning) {
  if (is_unproven) return " (unproven)";
  return has_warning ? " (with a warning)" : "";
}

Json describe_images(const Shapes& volumes, const VolumePaths& paths) {
  Json images = Json::array();
  for (const auto& [id, volume] : volumes)
    images.push_back({{"name", volume.name}, {"size", volume.size}, {"path", paths.at(volume.name)}});
  return images;
}

}  // namespace varve::cli
