#include "node/admin/doctor.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/timex.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/util/defer.h"
#include "base/util/units.h"
#include "clients/s3/fit_store.h"
#include "config/renewal.h"
#include "node/access/credential_list.h"
#include "node/admin/disk_room.h"
#include "node/etcd/member_list.h"
#include "node/etcd/racks.h"
#include "stored/catalogue/layout.h"

namespace varve {
namespace {

namespace fs = std::filesystem;
using enum Severity;

constexpr Duration kSlowestSync = 2ms;

// Of small overwrites, as the journal makes them.
Duration median_sync_time(const fs::path& folder) {
  const int file = open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  if (file < 0) throw_errno("cannot write in " + folder.string());
  const Defer close_file([&] { close(file); });
  const std::string block(4096, 'v');
  std::vector<Duration> times(21);
  for (Duration& time : times) {
    const Instant began = std::chrono::steady_clock::now();
    if (pwrite(file, block.data(), block.size(), 0) < 0 || fdatasync(file) != 0)
      throw_errno("cannot sync in " + folder.string());
    time = std::chrono::steady_clock::now() - began;
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

}  // namespace

Task<> Doctor::attempt(std::string subject, std::string advice, Task<> check) {
  try {
    co_await check;
  } catch (const Error& error) {
    note({kProblem, std::move(subject), error.what(), std::move(advice)});
  }
}

void Doctor::check_config_file(const fs::path& file) {
  if (!is_regular_file(file) || (status(file).permissions() & fs::perms::others_all) == fs::perms::none)
    return;
  note({kWarning, "config", "every user can read the keys in " + file.string(), "Run chmod o= on it."});
}

void Doctor::check_expiry(const std::string& subject, const std::string& holder, Timestamp expires) {
  const Duration left = expires - runtime().wall_time();
  const std::string advice = "Run `varve credentials renew` on its config, and put that where it is used.";
  if (left <= 0s) return note({kProblem, subject, holder + "'s has expired", advice});
  const std::string fact = fmt::format("{}'s expires in {}", holder, format_rough_duration(left));
  note(left < kRenewWithin ? Finding{kWarning, subject, fact, advice} : Finding{kOk, subject, fact});
}

void Doctor::check_certificate(const std::string& subject, const std::string& pem) {
  const CertificateFacts facts = inspect_certificate(pem);
  check_expiry(subject, facts.subject.name, facts.expires);
}

void Doctor::check_issued(const std::vector<Credential>& credentials) {
  for (const auto& [holder, expires] : certificate_expiries(credentials)) {
    if (expires - runtime().wall_time() < kRenewWithin) check_expiry("certificate", holder.first, expires);
  }
}

void Doctor::check_clock() {
  timex clock{};
  if (const int state = adjtimex(&clock); state < 0 || state == TIME_ERROR) {
    note({kWarning, "clock", "no time service keeps this machine's clock",
          "Run chrony or systemd-timesyncd: points are named by time."});
  } else {
    note({kOk, "clock", "a time service keeps this machine's clock"});
  }
}

void Doctor::check_disk(const NodeConfig& node) {
  const fs::path folder = existing_data_folder(node);
  struct statfs disk{};
  if (statfs(folder.c_str(), &disk) != 0) throw_errno("cannot examine " + folder.string());
  if (disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC) {
    note({kProblem, "disk", folder.string() + " is in memory, so a power cut empties it",
          "Put node.data_dir on a local SSD."});
  }
  const uint64_t room = room_for_journal(node);
  const std::string fact = fmt::format("{} has {} for a journal of {}", folder.string(), format_size(room),
                                       format_size(node.journal_size));
  note(room < node.journal_size
           ? Finding{kProblem, "disk", fact, "Free some space, or lower node.journal_size."}
           : Finding{kOk, "disk", fact});
  const Duration sync = median_sync_time(folder);
  const std::string speed = "a synced write takes " + format_rough_duration(sync);
  note(sync > kSlowestSync
           ? Finding{kWarning, "disk", speed,
                     "Every host write waits that long: use an SSD with power-loss protection."}
           : Finding{kOk, "disk", speed});
}

Task<> Doctor::check_etcd(const EtcdConfig& etcd) {
  etcd_members_ = etcd.endpoints;
  try {
    Etcd client(etcd_options(etcd));
    etcd_members_ = (co_await follow_members(client, etcd)).value.endpoints();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): each member's trouble is noted below.
  }
  for (const Address& endpoint : etcd_members_) {
    co_await attempt("etcd", "See `journalctl -u varve-etcd` on the machine of " + endpoint + ".",
                     [](Doctor& doctor, EtcdOptions options, Address member) -> Task<> {
                       options.endpoints = {member};

                       Etcd client(options);
                       co_await client.get("quorum");
                       doctor.note({kOk, "etcd", member + " answers, with a quorum"});
                     }(*this, etcd_options(etcd), endpoint));
  }
}

void Doctor::check_etcd_spread(const ClusterReport& report) {
  if (etcd_members_.empty()) return;
  std::vector<RackedHost> nodes;
  nodes.reserve(report.nodes.size());
  for (const NodeReport& node : report.nodes) nodes.push_back({host_of(node.info.address), node.info.zone});
  std::vector<std::string> hosts(etcd_members_.size());
  std::ranges::transform(etcd_members_, hosts.begin(), [](const Address& member) { return host_of(member); });
  if (const auto crowded = describe_crowded_rack(hosts, nodes)) {
    note({kWarning, "etcd", *crowded,
          "Spread the members over three racks, with `varve etcd add` and `remove`."});
  } else if (hosts.size() < std::max<size_t>(3, choose_etcd_hosts(nodes).size())) {
    note({kWarning, "etcd", fmt::format("it has only {} members, for {} nodes", hosts.size(), nodes.size()),
          "Use `varve etcd add`: three members outlast one failure, and five outlast two."});
  }
}

Task<> Doctor::check_bucket(Bucket bucket, bool may_be_new) {
  ObjectStore& store = bucket.store;
  const std::string key = fmt::format("doctor/{:016x}", runtime().random());
  const Bytes content(key);
  if (co_await store.get(key, Urgency::kMetadata))
    throw Error(ErrorCode::kFailed, "the store returns a key that was never written");
  const Instant began = now();
  co_await store.put(key, {content}, Urgency::kMetadata);
  const Duration took = now() - began;
  const auto part = co_await store.get_range(key, {2, 8}, Urgency::kMetadata);
  co_await store.remove({key});
  if (part != content.slice(2, 8))
    throw Error(ErrorCode::kFailed, "the store does not read back what it has just acknowledged");
  co_await store.list("doctor/");
  note({kOk, "bucket", "it writes, reads, lists and deletes; a write took " + format_rough_duration(took)});
  co_await attempt("bucket", "A cluster ships nothing to this store.", require_fit_store(store));
  const LifecycleRules rules = co_await store.lifecycle_rules();
  for (const std::string& rule : rules.harmful)
    note({kProblem, "bucket", rule, std::string(text_of(Cause::kLifecycleRule).remedy)});
  if (rules.are_withheld) {
    note({kWarning, "bucket",
          "the keys may not read its lifecycle rules, so one that deletes history may go unseen",
          "Allow s3:GetLifecycleConfiguration, or check the rules yourself."});
  }
  if (co_await read_label(bucket, 0)) {
    note({kOk, "bucket", "the encryption key opens it"});
  } else if (may_be_new) {
    note({kOk, "bucket", "it holds no history yet"});
  } else {
    note({kWarning, "bucket", "it holds no Varve history",
          "If a cluster has used it, check the bucket and the prefix in store.url."});
  }
}

void Doctor::check_cluster(const ClusterReport& report) {
  const size_t noted_before = findings_.size();
  for (const Concern& concern : report.attention()) {
    note({concern.text().severity, std::string(concern.text().name),
          fmt::format("{} {}{}{}", concern.fact(), concern.circumstances(report.time),
                      concern.detail.empty() ? "" : " ", concern.detail),
          std::string(concern.text().remedy)});
  }
  if (report.nodes.size() < 3)
    note({kWarning, "cluster", "with fewer than three nodes, one failure stalls all writes",
          "Use `varve node add`."});
  if (findings_.size() > noted_before) return;
  note({kOk, "cluster",
        fmt::format("{} and {} are healthy, and the nodes' clocks agree",
                    format_count(report.nodes.size(), "node"), format_count(report.groups.size(), "group"))});
}

}  // namespace varve
