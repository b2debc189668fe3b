#include "cli/kit_check.h"

#include "base/util/units.h"
#include "cli/stored_data.h"
#include "config/enrolment.h"
#include "stored/catalogue/layout.h"

namespace varve::cli {
namespace {

constexpr const char* kSubject = "recovery kit";
constexpr Duration kStorePatience = 5s;
constexpr size_t kGroupsTried = 4;
constexpr size_t kPacksTried = 4;

// An empty prefix, another cluster's bucket and an old copy of this one's all lack the newest point.
// Returns whether the cluster could say what it has shipped.
Task<bool> require_newest_point(const Bucket& bucket, const ClusterReport& cluster, std::string file) {
  const auto shipped_until = [](const GroupReport& group) { return group.ship.shipped_until; };
  const auto newest = std::ranges::max_element(cluster.groups, {}, shipped_until);
  if (newest == cluster.groups.end() || !shipped_until(*newest))
    co_return std::ranges::all_of(cluster.groups, [](const auto& group) { return group.log.has_value(); });
  const std::optional<Catalogue> stored = co_await find_any_catalogue(bucket, newest->group.name);
  if (stored && stored->group.id == newest->group.id && stored->state.time >= shipped_until(*newest))
    co_return true;
  throw Error(ErrorCode::kFailed, "the bucket that {} names lacks {}@{}, which this cluster has shipped",
              file, newest->group.name, format_time(*shipped_until(*newest)));
}

// Keys may be allowed to read only part of a bucket, and a copy may have been made of only part.
Task<> require_some_data(Bucket bucket) {
  const std::vector<std::string> groups = co_await find_group_names(bucket);
  Archive archive(bucket, 64 * kMiB);
  size_t tried = 0;
  co_await parallel_for(groups.size(), kGroupsTried, [&](size_t index) -> Task<> {
    if (tried >= kGroupsTried) co_return;
    const std::optional<Catalogue> newest = co_await find_any_catalogue(bucket, groups[index]);
    const auto time = newest && !newest->deleted ? newest_point(newest->state) : std::nullopt;
    if (!newest || !time) co_return;
    ++tried;
    Source source(archive, groups[index]);
    source.begin_with(*newest);
    const auto moment = co_await Moment::open(source, {*time});
    co_await require_packs(*moment, moment->volumes(), kPacksTried);
  });
}

Task<> read_with(Invocation& invocation, Doctor& doctor, std::filesystem::path file,
                 const std::optional<ClusterReport>& cluster, Severity if_unproven) {
  StoreConfig kit = load_config_file(file).store;
  const StoreConfig& own = invocation.config().store;
  if (!kit.encryption_key || kit.s3.url.empty())
    throw Error(ErrorCode::kFailed, "{} lacks store.url or store.encryption_key", file.string());
  if (own.encryption_key && own.encryption_key != kit.encryption_key)
    throw Error(ErrorCode::kFailed, "{} has another encryption key than this config", file.string());
  if (own.encryption_key && own.s3.url == kit.s3.url && kit.s3.signing_key &&
      own.s3.signing_key != kit.s3.signing_key) {
    throw Error(ErrorCode::kFailed,
                "this config lacks the store.signing_key of {}, so `--as-of` passes over what it stores",
                file.string());
  }
  if (kit.s3.access_key.empty() || !kit.s3.session_token.empty()) {
    const bool has_keys = !kit.s3.access_key.empty() || kit.s3.takes_keys_from_process();
    doctor.note(
        {has_keys ? Severity::kWarning : if_unproven, kSubject,
         file.string() + " has no lasting keys for the store",
         "Add keys that may read and list the bucket, or keep a way to get them that outlives the site. To "
         "test the rest of the kit, add temporary ones to a copy."});
    if (!has_keys) co_return;
  }
  if (!own.s3.url.empty() && own.s3.url != kit.s3.url) {
    doctor.note({Severity::kWarning, kSubject,
                 fmt::format("{} names another store than this config: {}", file.string(), kit.s3.url),
                 "If the cluster has moved to another bucket, change store.url in every copy of the kit."});
  }
  kit.s3.patience = kStorePatience;
  kit.s3.may_go_direct = true;
  const Bucket bucket = invocation.open_store(kit);
  const bool has_history = (co_await read_label(bucket, 0)).has_value();
  co_await bucket.store.list(roster_series(bucket).folder());
  bool is_compared = false;
  if (cluster) is_compared = co_await require_newest_point(bucket, *cluster, file.string());
  if (has_history) co_await require_some_data(bucket);
  if (!is_compared && !invocation.config().nodes.empty()) {
    doctor.note({if_unproven, kSubject,
                 file.string() + " reads a bucket, but the cluster has not said what it has shipped",
                 "Run this again once its groups have leaders, with a config that is not a host's."});
    co_return;
  }
  doctor.note({Severity::kOk, kSubject,
               file.string() +
                   (has_history ? " opens the bucket" : " reads the bucket, which holds no history yet")});
}

}  // namespace

Task<> examine_kit(Invocation& invocation, Doctor& doctor, std::filesystem::path kit,
                   const std::optional<ClusterReport>& cluster) {
  const std::filesystem::path& config = invocation.options().config_file;
  // Whoever names a kit is asking whether it works.
  const Severity if_unproven = kit.empty() ? Severity::kWarning : Severity::kProblem;
  if (kit.empty()) {
    kit = config.parent_path() / kKitName;
    if (config.empty() || config.filename() == kKitName) co_return;
    if (!is_regular_file(kit)) {
      if (!invocation.config().authorities.cluster.key.empty())
        doctor.note({Severity::kWarning, kSubject, "it was not tested", "Give a copy of it with --kit."});
      co_return;
    }
  }
  co_await doctor.attempt(
      kSubject,
      "This cluster's present cannot be restored with it. After the store's keys or its URL change, change "
      "every copy of the kit.",
      read_with(invocation, doctor, kit, cluster, if_unproven));
}

}  // namespace varve::cli
