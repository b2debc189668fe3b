#include "cli/reading.h"

#include <fmt/ranges.h>

#include <set>

#include "base/util/units.h"
#include "cli/scratch.h"
#include "cli/stored_groups.h"
#include "history/hedged_store.h"
#include "history/limited_reader.h"
#include "history/nearby_store.h"
#include "history/patient_store.h"
#include "history/relayed_store.h"
#include "node/access/rights.h"

namespace varve::cli {
namespace {

constexpr uint64_t kLeastCache = 64 * kMiB;

// For hedged reads: enough for the first frames too, or only for what comes before them.
constexpr uint64_t kSpareWhenHurried = 32 * kMiB;
constexpr uint64_t kSpareToStart = 2 * kMiB;
constexpr Duration kHedgedFor = 3s;

Task<Key> ask_for_key(Invocation& invocation) {
  try {
    co_return co_await invocation.cluster().call_any(BucketKeyRequest{invocation.options().summary},
                                                     kPatience);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
    throw Error(error.code(),
                "{}\nWithout the cluster, `--from-store recovery-kit.toml` reads what was shipped.",
                error.what());
  }
}

}  // namespace

const std::string kPointHelp =
    "The group and the point: latest, a bookmark, a time such as 2027-03-01T14:30:00Z, or a while ago such "
    "as -15m";

void add_reading_options(CLI::App& command, ReadingOptions& options) {
  add_kit_option(command, options.kit);
  command
      .add_option("--give-up", options.given_up,
                  "With --from-store: take this host as given up. Its doubtful moments still need --unproven")
      ->type_name("HOST")
      ->allow_extra_args(false)
      ->needs("--from-store");
  add_size(command, "--cache", options.cache, "Memory for what has been fetched");
  command.add_option("--scratch", options.scratch, "For temporary files, if not $TMPDIR or /var/tmp")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory);
}

CLI::Option* add_unproven_option(CLI::App& command, bool& accepts_unproven) {
  return command.add_flag("--unproven", accepts_unproven,
                          "Take a time, bookmark or position that is not shown to be exact. It may lack "
                          "acknowledged writes, or be torn");
}

Task<> with_archive(Invocation& invocation, const ReadingOptions& options,
                    std::function<Task<>(Archive&, ClusterClient*)> use) {
  if (options.cache < kLeastCache) throw Error(ErrorCode::kUsage, "--cache must be at least 64MiB");
  const uint64_t spare = options.is_hurried ? kSpareWhenHurried : kSpareToStart;
  if (!options.kit.empty()) {
    const Bucket bucket = invocation.open_kit(options.kit);
    HedgedStore hedged(bucket.store, spare, kHedgedFor);
    PatientStore patient(hedged);
    // A served moment decides for each read whether it waits.
    ObjectStore& store = options.is_hurried ? static_cast<ObjectStore&>(hedged) : patient;
    Archive archive({store, bucket.key}, options.cache);
    archive.use_scratch(scratch_parent(options.scratch));
    co_return co_await use(archive, nullptr);
  }
  ClusterClient& cluster = invocation.cluster();
  if (invocation.identity().is_limited()) {
    LimitedReader limited(cluster, invocation.options().summary);
    Archive archive({limited, kRelayKey}, options.cache);
    archive.limited = &limited;
    archive.use_scratch(scratch_parent(options.scratch));
    co_return co_await use(archive, &cluster);
  }
  RelayedStore relayed(cluster);
  HedgedStore hedged(relayed, spare, kHedgedFor);
  PatientStore patient(hedged, &cluster);
  ObjectStore& distant = options.is_hurried ? static_cast<ObjectStore&>(hedged) : patient;
  NearbyStore nearby(distant, cluster);
  ObjectStore& store = options.is_hurried || options.uses_uploads ? nearby : distant;
  Archive archive({store, co_await ask_for_key(invocation)}, options.cache);
  archive.use_scratch(scratch_parent(options.scratch));
  co_await use(archive, &cluster);
}

Task<> with_history(Invocation& invocation, const ReadingOptions& options, std::string group,
                    std::function<Task<>(Source&)> use) {
  // The nodes would refuse only the first read, and a test of the moment would take that for its verdict.
  if (options.kit.empty() && (options.is_hurried || options.reads_all) && invocation.identity().is_limited())
    require_right(invocation.identity(), Right::kRead, group);
  co_await with_archive(invocation, options, [&](Archive& archive, ClusterClient* cluster) -> Task<> {
    Source source(archive, group, cluster);
    source.give_up(options.given_up);
    if (options.accepts_unproven) source.accept_unproven();
    source.judge_only(options.volumes);
    co_await use_pinned(source, use);
  });
}

Task<std::unique_ptr<Moment>> open_moment(Source& source, Point point, const ReadingOptions& options) {
  if (options.begun && co_await names_begun(source, point, *options.begun))
    point = Resolved{options.begun->time};
  const Timestamp time = co_await resolve_point(source, point);
  co_await source.hold(time);
  co_return co_await Moment::open(source, {time}, options.reads_all);
}

Task<> with_moment(Invocation& invocation, const ReadingOptions& options, std::string group_at_point,
                   std::function<Task<>(Moment&)> use) {
  const GroupPoint asked = parse_group_point(group_at_point);
  if (options.accepts_unproven) require_fixed_for_unproven(asked.point);
  co_await with_history(invocation, options, asked.group, [&](Source& source) -> Task<> {
    std::unique_ptr<Moment> moment;
    co_await source.load_for(
        [&]() -> Task<> { moment = co_await open_moment(source, asked.point, options); });
    co_await use(*moment);
  });
}

Json with_caveats(Json result, const Moment& moment, std::string_view group_at_point) {
  const Caveats caveats =
      caveats_of(moment.source(), parse_group_point(group_at_point).point, moment.mark().time);
  result["position"] = moment.position().value;
  result["unproven"] = caveats.is_unproven;
  result["warnings"] = caveats.warnings;
  return result;
}

VolumePaths parse_volume_paths(const std::vector<std::string>& arguments, std::string_view option) {
  namespace fs = std::filesystem;
  VolumePaths paths;
  std::set<fs::path> taken;
  for (const std::string& argument : arguments) {
    const size_t equals = argument.find('=');
    if (equals == std::string::npos || equals + 1 == argument.size())
      throw Error(ErrorCode::kUsage, "{} takes VOLUME=PATH, not {}", option, argument);
    const fs::path path = argument.substr(equals + 1);
    if (fs::exists(path) && !fs::is_block_file(path) && !fs::is_regular_file(path))
      throw Error(ErrorCode::kUsage, "{} is not a block device or a file", path.string());
    const auto is_same_file = [&](const fs::path& other) {
      std::error_code absent;
      return fs::equivalent(path, other, absent);
    };
    if (std::ranges::any_of(taken, is_same_file) ||
        !taken.insert(fs::weakly_canonical(fs::absolute(path))).second ||
        !paths.emplace(argument.substr(0, equals), path).second)
      throw Error(ErrorCode::kUsage, "{} {} repeats a volume or a path", option, argument);
  }
  return paths;
}

std::vector<std::string> names_in(const VolumePaths& paths) {
  std::vector<std::string> names;
  for (const auto& [name, path] : paths) names.push_back(name);
  return names;
}

Task<> confirm_holding(Moment& moment, std::string consequence, bool yes) {
  co_await confirm_while_running(std::move(consequence), yes);
  if (yes) co_return;
  // The answer may have taken long, and a suspended command renews no pin.
  Source& source = moment.source();
  co_await check_point_again(source, *co_await source.reload(), moment.mark().time);
  co_await moment.confirm();
}

Task<> confirm_overwriting(const VolumePaths& paths, Moment& moment, std::string group_at_point, bool yes) {
  std::vector<std::string> lost;
  for (const auto& [name, path] : paths) {
    if (std::filesystem::exists(path)) lost.push_back(path);
  }
  if (lost.empty()) co_return;
  Source& source = moment.source();
  const Timestamp time = moment.mark().time;
  const Caveats caveats = caveats_of(source, parse_group_point(group_at_point).point, time);
  std::string question =
      fmt::format("This overwrites {} with {}@{}.", fmt::join(lost, ", "), source.group(), format_time(time));
  for (const std::string& warning : caveats.warnings) question += fmt::format("\n{}.", warning);
  if (caveats.is_held_back) question += "\nIf the target has later writes, they may be in no point.";
  co_await confirm_holding(moment, question, yes);
}

CLI::Option* add_volume_option(CLI::App& command, std::vector<std::string>& names) {
  return command.add_option("--volume", names, "Only this volume; may be repeated")
      ->type_name("VOLUME")
      ->allow_extra_args(false);
}

Shapes choose_volumes(const Moment& moment, const std::vector<std::string>& names) {
  Shapes chosen;
  std::vector<std::string> all;
  for (const auto& [id, volume] : moment.volumes()) {
    all.push_back(volume.name);
    if (names.empty() || std::ranges::find(names, volume.name) != names.end()) chosen[id] = volume;
  }
  std::ranges::sort(all);
  for (const std::string& name : names) {
    if (std::ranges::find(all, name) != all.end()) continue;
    throw Error(ErrorCode::kNotFound, "group {} had no volume {} at {}. It had: {}", moment.source().group(),
                name, format_time(moment.mark().time), fmt::join(all, ", "));
  }
  return chosen;
}

}  // namespace varve::cli
