#include "node/admin/visibility.h"

#include "node/access/rights.h"
#include "stored/format/strays.h"

namespace varve {
namespace {

// `name` is a group's, or GROUP/VOLUME.
bool is_hidden(const Identity& who, std::string_view name) {
  return who.is_limited() && !has_right(who, Right::kSee, name.substr(0, name.find('/')));
}

// Such a text may name any group, or one of its objects.
void withhold(const Identity& who, std::string& text) {
  if (who.is_limited() && !text.empty()) text = "an administrator of the whole cluster can see why";
}

void hide_keys(const Identity& who, auto& by_name) {
  std::erase_if(by_name, [&](const auto& entry) { return is_hidden(who, entry.first); });
}

void hide_damage(const Identity& who, std::vector<Damage>& all) {
  for (Damage& damage : all) {
    std::erase_if(damage.spoils, [&](const SpoiledPoints& points) { return is_hidden(who, points.group); });
    hide_keys(who, damage.stand_ins);
    if (writer_in(damage.key).empty() && damage.spoils.empty()) damage.key.clear();
  }
  std::erase_if(all, [](const Damage& damage) { return damage.key.empty(); });
}

}  // namespace

void hide_from(const Identity& who, Inventory& inventory) {
  if (!who.is_limited()) return;
  std::erase_if(inventory.groups, [&](const GroupInfo& group) { return is_hidden(who, group.name); });
  std::erase_if(inventory.failed_volumes,
                [&](const FailedVolume& each) { return is_hidden(who, each.name); });
  std::erase_if(inventory.strays, [&](const ListedObject& object) {
    const std::optional<StrayName> name = StrayName::parse(object.key);
    return !name || std::ranges::count(inventory.groups, name->group, &GroupInfo::id) == 0;
  });
  if (inventory.bucket_trouble) withhold(who, inventory.bucket_trouble->what);
  inventory.doubt_of_revocations.clear();
  inventory.expiries.clear();
  inventory.webhook_fails_since.reset();
}

// A subject does not say whether it is a group or a host, so both are judged as groups.
void hide_from(const Identity& who, FirstSeen& seen) {
  std::erase_if(seen, [&](const auto& entry) {
    return !entry.first.second.empty() && is_hidden(who, entry.first.second);
  });
}

void hide_from(const Identity& who, std::map<std::string, Drill>& drills) { hide_keys(who, drills); }

void hide_from(const Identity& who, CollectorStatus& status) {
  if (!who.is_limited()) return;
  CollectorStatus shown{.last_collection = status.last_collection, .damage = std::move(status.damage)};
  shown.last_report.shares = std::move(status.last_report.shares);
  hide_keys(who, shown.last_report.shares);
  hide_damage(who, shown.damage);
  std::erase_if(shown.damage, [](const Damage& damage) { return damage.spoils.empty(); });
  status = std::move(shown);
}

void hide_from(const Identity& who, JobState<CheckReport>& check) {
  if (!who.is_limited()) return;
  check.doing.clear();
  withhold(who, check.unreachable);
  if (!check.report) return;
  std::erase_if(check.report->groups, [&](const std::string& group) { return is_hidden(who, group); });
  hide_damage(who, check.report->damage);
}

void hide_from(const Identity& who, ShipCounters& counters) { withhold(who, counters.trouble); }
void hide_from(const Identity& who, StoreNews& news) { withhold(who, news.error); }
void hide_from(const Identity& who, PeriodProtection& period) { hide_keys(who, period.groups); }

void hide_from(const Identity& who, UpgradeReport& report) {
  if (!who.is_limited()) return;
  report.hosts.clear();
  std::erase_if(report.held_groups, [&](const std::string& group) { return is_hidden(who, group); });
  withhold(who, report.called_off);
}

void hide_from(const Identity& who, std::map<GroupId, std::string>& deleted_groups) {
  std::erase_if(deleted_groups, [&](const auto& entry) { return is_hidden(who, entry.second); });
}

void hide_from(const Identity& who, std::vector<EnrolledHost>& hosts) {
  if (!who.is_limited()) return;
  for (EnrolledHost& host : hosts) hide_keys(who, host.record.announcement.volumes);
  std::erase_if(hosts, [&](const EnrolledHost& host) {
    return host.record.announcement.volumes.empty() && !has_right_throughout(who, Right::kSee, host.groups);
  });
  for (EnrolledHost& host : hosts) {
    host.has_hidden_groups = !has_right_throughout(who, Right::kSee, host.groups);
    if (host.has_hidden_groups) host.groups.clear();
  }
}

void hide_from(const Identity& who, std::vector<Credential>& credentials) {
  if (!who.is_limited()) return;
  std::erase_if(credentials, [&](const Credential& each) {
    return each.holder.role != Role::kHost || !has_right_throughout(who, Right::kManage, each.holder.groups);
  });
}

}  // namespace varve
