#include "node/collect/inheritance.h"

#include "base/util/units.h"
#include "node/catalogue/mirror_note.h"
#include "node/catalogue/ownership.h"
#include "node/collect/checker.h"
#include "stored/catalogue/kept_catalogues.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 128;  // Each is a few round trips.

// If the past has lost its roster, and all catalogues of some group too, only the present knows that group.
Task<std::vector<std::string>> find_names(Bucket source, Bucket present) {
  const std::vector<std::string> found = co_await find_group_names(source);
  std::set<std::string> names(found.begin(), found.end());
  const Series series = roster_series(source);
  const auto roster = (co_await series.survey()).readable;
  if (!roster || roster->later != Series::Later::kNone) {
    for (std::string& name : (co_await read_roster(present)).names) names.insert(std::move(name));
  }
  co_return std::vector(names.begin(), names.end());
}

Task<Catalogue> read_group(Bucket source, std::string name, std::map<std::string, std::string>& losses) {
  const std::string folder = catalogue_series(source, name).folder();
  std::optional<Catalogue> catalogue;
  try {
    catalogue = co_await find_any_catalogue(source, name);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
  }
  if (!catalogue) {
    losses[name] =
        fmt::format("its catalogues, in {}, are damaged or missing, and with them all its points", folder);
    co_return Catalogue{.group = {.name = name}, .deleted = true};
  }
  if (std::exchange(catalogue->later_is_damaged, false)) {
    const auto newest = newest_point(catalogue->state);
    losses[name] = fmt::format("its newest catalogue, in {}, is damaged or missing, and with it {}", folder,
                               newest ? "any point after " + format_time(*newest) : "all its points");
  }
  co_return *std::move(catalogue);
}

}  // namespace

std::optional<Unaccepted> unaccepted(const std::map<std::string, std::string>& losses,
                                     const std::set<std::string>& accepted) {
  Unaccepted refused;
  for (const auto& [group, loss] : losses) {
    if (accepted.contains(group)) continue;
    refused.what += fmt::format("{}: {}; ", group, loss);
    refused.flags += fmt::format(" --accept-loss {}", group);
  }
  return refused.what.empty() ? std::nullopt : std::optional(refused);
}

void Inheritance::require_only_losses_of(const std::set<std::string>& accepted) const {
  const auto refused = unaccepted(losses, accepted);
  if (!refused) return;
  throw Error(
      ErrorCode::kDamaged,
      "the bucket is not adopted, as it lacks some history: {}put those objects back, try another time "
      "if you gave --as-of, or give that history up for good with{}",
      refused->what, refused->flags);
}

Task<Inheritance> find_inheritance(const Collector::Parts& parts, Bucket source) {
  const std::vector<std::string> names = co_await find_names(source, parts.bucket);
  Inheritance found{.catalogues = std::vector<Catalogue>(names.size())};
  co_await parallel_for(names.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    auto taken = co_await load<CatalogueRecord>(parts.kv, catalogue_key(names[index]));
    if (!taken.exists()) taken.value.catalogue = co_await read_group(source, names[index], found.losses);
    found.catalogues[index] = std::move(taken.value.catalogue);
  });
  co_return found;
}

Task<> add_kept_moments(Inheritance& inheritance, Bucket bucket) {
  const Series notes = mirror_series(bucket);
  if ((co_await notes.survey()).highest == 0) co_return;
  co_await parallel_for(inheritance.catalogues.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    const Catalogue& catalogue = inheritance.catalogues[index];
    if (catalogue.deleted) co_return;
    if (!co_await keeps_what_a_policy_dropped(bucket, catalogue)) co_return;
    std::string& loss = inheritance.losses[catalogue.group.name];
    loss += fmt::format(
        "{}its retention was shortened, and the moments that only the mirror's delay keeps would "
        "end, so restore first what you want of them",
        loss.empty() ? "" : ", and ");
  });
}

Task<> add_lost_objects(Inheritance& inheritance, Bucket past, size_t memory, std::string& doing) {
  std::vector<Catalogue> catalogues = inheritance.catalogues;
  std::erase_if(catalogues, [](const Catalogue& catalogue) { return catalogue.deleted; });
  Checker checker(past, memory, doing);
  co_await checker.run(std::move(catalogues), false);
  std::map<std::string, std::vector<std::string>> keys;
  for (const Damage& damage : checker.report().damage) {
    for (const SpoiledPoints& spoiled : damage.spoils) keys[spoiled.group].push_back(damage.key);
  }
  for (const auto& [group, lost] : keys) {
    std::string& loss = inheritance.losses[group];
    loss += fmt::format("{}the bucket no longer has {} that its points needed at that time, such as {}",
                        loss.empty() ? "" : ", and ", format_count(lost.size(), "object"), lost.front());
  }
}

}  // namespace varve
