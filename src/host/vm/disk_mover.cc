#include "host/vm/disk_mover.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/runtime/scope.h"
#include "base/util/units.h"

namespace varve::vm {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kOverlaySuffix = ".varve-overlay";
constexpr const char* kUsualFolder = "/var/lib/libvirt/images";
constexpr Duration kFirstPause = 20ms;
constexpr Duration kLongestPause = 500ms;
constexpr Duration kReportEvery = 10s;
constexpr Duration kTimeToGain = 2s;
constexpr uint64_t kSoftestBrake = 2000;  // Writes a second.
constexpr uint64_t kHardestBrake = 30;
constexpr std::string_view kBrake = "varve-";  // Begins the name of our group of limits.

struct Progress {
  uint64_t done = 0;
  uint64_t left = 0;
};

Progress read_progress(const std::string& printed) {
  const auto number_after = [&](std::string_view key) -> uint64_t {
    const size_t at = printed.find(key);
    return at == std::string::npos ? 0 : std::strtoull(printed.c_str() + at + key.size(), nullptr, 10);
  };
  const uint64_t done = number_after("cur=");
  return {done, std::max(number_after("end="), done) - done};
}

bool is_braked(const DomainDisk& disk) { return disk.limit_group.starts_with(kBrake); }

}  // namespace

bool is_overlay(const Image& image) { return image.type == "file" && image.name.ends_with(kOverlaySuffix); }

fs::path DiskMover::folder_for(const Image& image) const {
  if (!folder_.empty()) return folder_;
  return image.type == "file" ? fs::path(image.name).parent_path() : kUsualFolder;
}

Task<> DiskMover::refresh() {
  domain_ = co_await libvirt_.describe();
  if (!domain_.is_running) throw Error(ErrorCode::kFailed, "{} has stopped", domain_.name);
}

// Its labels are translated, but the capacity comes first.
Task<uint64_t> DiskMover::size_of(std::string target) {
  const std::string facts = co_await libvirt_.virsh("domblkinfo", Words(1, target));
  const size_t digits = facts.find_first_of("0123456789");
  if (digits == std::string::npos) throw Error(ErrorCode::kFailed, "virsh gives no size for {}", target);
  co_return std::strtoull(facts.c_str() + digits, nullptr, 10);
}

// A target's name would not do, since another disk may take it.
std::string DiskMover::overlay_stem(const Image& primary) const {
  return fmt::format("{}-{:016x}.", domain_.uuid, checksum(as_view(primary.name)));
}

std::string DiskMover::free_overlay_path(const Image& primary, const fs::path& folder) const {
  for (int number = 1;; ++number) {
    const fs::path path = folder / fmt::format("{}{}{}", overlay_stem(primary), number, kOverlaySuffix);
    if (std::error_code ignored; !fs::exists(path, ignored) && !domain_.uses(path)) return path;
  }
}

Task<> DiskMover::delete_if_unused(Image image) {
  if (!is_overlay(image) || domain_.uses(image.name)) co_return;
  std::error_code ignored;
  if (!(co_await libvirt_.describe_stored()).uses(image.name)) fs::remove(image.name, ignored);
}

Task<> DiskMover::add_overlays(std::map<std::string, Image> disks) {
  if (disks.empty()) co_return;
  std::map<std::string, std::string> paths;
  for (const auto& [target, image] : disks) paths[target] = free_overlay_path(image, folder_for(image));
  Words words{"--disk-only", "--atomic", "--no-metadata", "--xmlfile"};
  co_await libvirt_.virsh_with_file("snapshot-create", std::move(words), describe_overlays(domain_, paths));
  co_await refresh();
}

Task<> DiskMover::begin_copy(std::string target, std::vector<Image> destination) {
  const std::optional<BlockJob> job = domain_.disk(target).job;
  if (job && job->destination.is_same(destination.front())) co_return;
  co_await abort(target);
  // Never --synchronous-writes. QEMU 7.2 crashes if such a copy fails, and pads an overlay's clusters with
  // zeros.
  Words words{target, "--reuse-external", "--transient-job"};
  if (is_overlay(domain_.disk(target).top())) words.emplace_back("--shallow");
  words.emplace_back("--xml");
  co_await libvirt_.virsh_with_file("blockcopy", std::move(words), describe_destination(destination));
  co_await refresh();
}

Task<> DiskMover::begin_rebase(std::string target, Image image) {
  co_await abort(target);
  const fs::path folder = fs::path(domain_.disk(target).top().name).parent_path();
  const std::string path = free_overlay_path(image, folder);
  const uint64_t size = co_await size_of(target);
  Descriptor(path, O_WRONLY | O_CREAT | O_EXCL).sync();  // For its owner alone.
  Descriptor(folder, O_RDONLY | O_DIRECTORY).sync();
  Words words{"qemu-img",          "create", "-f", "qcow2", "-u", "-F", "raw", "-b", image.name, path,
              std::to_string(size)};
  co_await run_tool(std::move(words));
  // The splitter's writes went past the page cache, which may have kept what was read before them.
  ::posix_fadvise(Descriptor(image.name, O_RDONLY).number(), 0, 0, POSIX_FADV_DONTNEED);
  std::vector<Image> chain{{"file", "qcow2", path}, std::move(image)};
  co_await begin_copy(target, std::move(chain));
}

Task<> DiskMover::begin_merge(std::string target) {
  co_await abort(target);
  Words words{target, "--active", "--shallow"};
  co_await libvirt_.virsh("blockcommit", std::move(words));
  co_await refresh();
}

Task<> DiskMover::wait_until_job_has_ended(std::string target) {
  for (co_await refresh(); domain_.disk(target).job; co_await refresh()) co_await sleep_for(kFirstPause);
}

Task<> DiskMover::set_brake(std::string target, uint64_t writes_a_second) {
  Words words{target, "--live", "--write-iops-sec", std::to_string(writes_a_second)};
  if (writes_a_second > 0) words.insert(words.end(), {"--group-name", std::string(kBrake) + target});
  co_await libvirt_.virsh("blkdeviotune", std::move(words));
  co_await refresh();
}

Task<> DiskMover::release_brake(std::string target) {
  if (is_braked(domain_.disk(target))) co_await set_brake(target, 0);
}

// QEMU switches only at a moment when the copy lacks nothing, and a busy guest may never leave it one. So a
// copy that goes on and gains nothing has the guest's writes slowed, step by step.
Task<> DiskMover::catch_up(std::string target, std::function<bool(const BlockJob&)> is_there) {
  Progress best{0, UINT64_MAX};
  Instant best_at = now();
  Instant next_report = now() + kReportEvery;
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    if (const std::optional<BlockJob>& job = domain_.disk(target).job; !job || is_there(*job)) co_return;
    co_await sleep_for(pause);
    co_await refresh();
    if (pause < kLongestPause) continue;
    Words asking{target, "--raw"};
    const Progress progress = read_progress(co_await libvirt_.virsh("blockjob", std::move(asking)));
    if (now() > next_report) {
      spdlog::info("{}: {} left to copy", target, format_size(progress.left));
      next_report = now() + kReportEvery;
    }
    const bool gains = progress.left < best.left;
    if (!gains && now() < best_at + kTimeToGain) continue;
    const DomainDisk& disk = domain_.disk(target);
    if (!gains && progress.done > best.done && (!disk.write_limit || is_braked(disk))) {
      const uint64_t limit =
          disk.write_limit ? std::max(*disk.write_limit / 4, kHardestBrake) : kSoftestBrake;
      spdlog::info("{}: slowing the guest to {} writes a second, until the switch", target, limit);
      co_await set_brake(target, limit);
    }
    best = {progress.done, std::min(best.left, progress.left)};
    best_at = now();
  }
}

Task<> DiskMover::finish(std::string target) {
  const Image source = domain_.disk(target).top();
  co_await catch_up(target, &BlockJob::is_ready);
  const std::optional<BlockJob> job = domain_.disk(target).job;
  Words words{target, "--pivot", "--async"};
  if (job) co_await libvirt_.virsh("blockjob", std::move(words));
  co_await catch_up(target, [](const BlockJob&) { return false; });
  co_await release_brake(target);
  if (!job || !domain_.disk(target).top().is_same(job->destination))
    throw Error(ErrorCode::kFailed, "QEMU has given up copying {}: see libvirt's log of {}", target,
                domain_.name);
  co_await delete_if_unused(source);
}

Task<> DiskMover::settle() {
  for (const DomainDisk& disk : std::vector(domain_.disks)) {
    if (disk.job && disk.job->is_ending)
      co_await catch_up(disk.target, [](const BlockJob&) { return false; });
    co_await release_brake(disk.target);
  }
}

Task<> DiskMover::sweep(std::vector<Image> primaries) {
  std::set<fs::path> folders;
  for (const Image& primary : primaries) folders.insert(folder_for(primary));
  for (const fs::path& folder : folders) {
    std::error_code error;
    for (fs::directory_iterator next(folder, error), end; !error && next != end; next.increment(error)) {
      const Image file{"file", "qcow2", next->path()};
      const std::string name = next->path().filename();
      const auto is_its = [&](const Image& primary) { return name.starts_with(overlay_stem(primary)); };
      if (std::ranges::any_of(primaries, is_its)) {
        co_await delete_if_unused(file);
      } else if (is_overlay(file) && name.starts_with(domain_.uuid) && !domain_.uses(file.name)) {
        spdlog::warn(
            "{} stays, though {} does not use it: if its disk was detached, only it has the last writes",
            file.name, domain_.name);
      }
    }
  }
}

Task<> DiskMover::abort(std::string target) {
  const std::optional<BlockJob> job = domain_.disk(target).job;
  if (!job) co_return;
  Words words{target, "--abort"};
  co_await libvirt_.virsh("blockjob", std::move(words));
  co_await wait_until_job_has_ended(target);
  co_await delete_if_unused(job->destination);
}

}  // namespace varve::vm
