#include "node/collect/store_check.h"

#include "node/collect/checker.h"
#include "stored/catalogue/layout.h"

namespace varve {
namespace {

constexpr size_t kGroupsAtOnce = 64;
constexpr int kMaxAttempts = 5;

// Adds a group's catalogue, or what is wrong with it, or both.
Task<> read_group(Bucket bucket, std::string name, bool must_exist, std::vector<Catalogue>& catalogues,
                  std::vector<Damage>& damage) {
  std::string what;
  try {
    Catalogue catalogue = co_await find_catalogue(bucket, name);
    if (catalogue.later_is_damaged)
      what = fmt::format("the newest catalogue of {} is damaged or missing", name);
    catalogues.push_back(std::move(catalogue));
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kNotFound && !must_exist) co_return;
    if (error.code() != ErrorCode::kDamaged) throw;
    what = error.what();
  }
  if (!what.empty()) damage.push_back({catalogue_series(bucket, name).folder(), what, {{.group = name}}});
}

// The version that the store has now, or nothing.
Task<std::optional<uint32_t>> version_of(Bucket bucket, std::string key) {
  const std::optional<PackId> pack = parse_pack_key(key);
  try {
    if (pack) co_return (co_await fetch_tail(bucket, *pack, Urgency::kData)).version;
  } catch (const PackError&) {  // NOLINT(bugprone-empty-catch): it has none.
  }
  co_return std::nullopt;
}

Task<CheckReport> check_once(Bucket bucket, std::string group, bool read_data, size_t memory,
                             std::string& doing) {
  doing = "reading catalogues";
  std::vector<std::string> names = {group};
  if (group.empty()) names = co_await find_group_names(bucket);
  std::vector<Catalogue> catalogues;
  std::vector<Damage> damage;
  co_await parallel_for(names.size(), kGroupsAtOnce, [&](size_t index) {
    return read_group(bucket, names[index], !group.empty(), catalogues, damage);
  });
  std::ranges::sort(catalogues, {}, [](const Catalogue& catalogue) { return catalogue.group.name; });
  std::ranges::sort(damage, {}, &Damage::what);
  Checker checker(bucket, memory, doing);
  try {
    co_await checker.run(std::move(catalogues), read_data);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged) throw;
    damage.push_back({.what = error.what()});
  }
  CheckReport report = checker.report();
  report.damage.insert(report.damage.begin(), damage.begin(), damage.end());
  co_return report;
}

}  // namespace

// A collection takes away only what later catalogues do not need. So an object is damaged if it was in the
// same state before the catalogues were read, and they need it all the same.
Task<CheckReport> check_store(Bucket bucket, std::string group, bool read_data, size_t memory,
                              std::string& doing) {
  using Complaint = std::pair<std::string, std::optional<uint32_t>>;
  std::set<Complaint> earlier;
  for (int attempt = 1; attempt <= kMaxAttempts; ++attempt) {
    CheckReport report = co_await check_once(bucket, group, read_data, memory, doing);
    std::vector<Complaint> complaints(report.damage.size());
    co_await parallel_for(complaints.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
      const Damage& damage = report.damage[index];
      const auto version = co_await version_of(bucket, damage.key);
      complaints[index] = {damage.key.empty() ? damage.what : damage.key, version};
    });
    std::vector<Damage> confirmed;
    for (size_t index = 0; index < complaints.size(); ++index) {
      if (earlier.contains(complaints[index])) confirmed.push_back(report.damage[index]);
    }
    if (confirmed.size() == complaints.size() || (attempt == kMaxAttempts && !confirmed.empty())) {
      report.damage = std::move(confirmed);
      co_return report;
    }
    earlier.insert(complaints.begin(), complaints.end());
  }
  throw Error(ErrorCode::kFailed, "a cluster keeps collecting this history: check it there");
}

}  // namespace varve
