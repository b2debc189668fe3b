#include "history/service.h"

#include <algorithm>

namespace varve {
namespace {

constexpr size_t kMostPasses = 24;
constexpr uint64_t kGatheredByAll = 384 * kMiB;
constexpr Duration kPassLifetime = 20s;
constexpr size_t kArchiveMemory = 256 * kMiB;

bool is_same_pass(const ReadVolumeRequest& one, const ReadVolumeRequest& other) {
  return std::tie(one.volume, one.since, one.at, one.content_at, one.checksums_only) ==
         std::tie(other.volume, other.since, other.at, other.content_at, other.checksums_only);
}

}  // namespace

HistoryService::HistoryService(Bucket bucket, ClusterClient& cluster, RpcServer& server, ShelfPlace shelf)
    : bucket_(bucket), cluster_(cluster), shelf_(std::move(shelf)), nearby_(bucket.store, cluster) {
  const Roles restorers{Role::kAdmin, Role::kOperator};
  server.handle<BucketKeyRequest>(restorers,
                                  [this](Identity, BucketKeyRequest) -> Task<Key> { co_return bucket_.key; });
  server.handle<ReadObjectRequest>(
      restorers, [this](const Identity&, ReadObjectRequest request) { return relay(std::move(request)); });
  server.handle<ReadVolumeRequest>({Role::kNode, Role::kAdmin, Role::kOperator, Role::kHost},
                                   [this](Identity caller, ReadVolumeRequest request) {
                                     return read_volume(std::move(caller), std::move(request));
                                   });
  tasks_.spawn(repeat("dropping idle readers", kPassLifetime / 2, [this] { return drop_idle_passes(); }));
}

Task<VolumeRuns> HistoryService::read_volume(Identity caller, ReadVolumeRequest request) {
  const LogStatus log = co_await cluster_.call_leader(request.group, LogStatusRequest{.quick = true}, 15s);
  const auto volume = log.state.volumes.find(request.volume);
  if (caller.role == Role::kHost && (volume == log.state.volumes.end() || volume->second.host != caller.name))
    throw Error(ErrorCode::kDenied, "host {} may read only its own volumes", caller.name);
  if (std::max(request.at, request.content_at) > log.state.position)
    throw Error(ErrorCode::kUnavailable, "the log of {} has not reached that position", request.group);
  const auto turn = co_await volume_reads_.acquire();
  const auto reader = reader_for(log.group.id, request);
  const uint64_t share = passes_.size() < kMostPasses ? kGatheredByAll / passes_.size() : 0;
  VolumeRuns reply = co_await reader->read(request, std::min(share, VolumeReader::kUsuallyGathered));
  if (reply.next >= reply.size && !request.ranges_only)
    std::erase_if(passes_, [&](const Pass& pass) { return pass.reader == reader; });
  co_return reply;
}

Task<std::optional<Bytes>> HistoryService::relay(ReadObjectRequest request) {
  if (request.key.starts_with('/') || request.key.find("..") != std::string::npos ||
      request.length > kMaxMessageSize || request.urgency > Urgency::kBackground)
    throw Error(ErrorCode::kUsage, "that is not a part of one of the cluster's objects");
  const auto room = co_await object_bytes_.acquire(std::max(request.length, 256 * kKiB));
  co_return co_await read_object(bucket_.store, std::move(request));
}

std::shared_ptr<VolumeReader> HistoryService::reader_for(GroupId group, const ReadVolumeRequest& request) {
  const auto known = std::ranges::find_if(
      passes_, [&](const Pass& pass) { return pass.group == group && is_same_pass(pass.request, request); });
  if (known != passes_.end()) {
    passes_.splice(passes_.begin(), passes_, known);
  } else {
    // To verify a primary is also to find out whether the store can still give its bytes.
    std::weak_ptr<Archive>& shared = request.checksums_only ? stored_archive_ : nearby_archive_;
    auto archive = shared.lock();
    if (!archive) {
      const Bucket bucket{request.checksums_only ? bucket_.store : nearby_, bucket_.key};
      shared = archive = std::make_shared<Archive>(bucket, kArchiveMemory);
      if (!shelf_.folder.empty()) archive->packs.shelf().emplace(shelf_.folder).leave_room(shelf_.promised);
    }
    passes_.push_front({group, request, std::make_shared<VolumeReader>(archive, request.group, cluster_)});
    // Passes take turns, so if the one that has waited longest made room, each would begin anew every time.
    if (passes_.size() > kMostPasses) passes_.erase(std::next(passes_.begin()));
  }
  passes_.front().used = now();
  return passes_.front().reader;
}

Task<> HistoryService::drop_idle_passes() {
  std::erase_if(passes_, [](const Pass& pass) { return now() - pass.used > kPassLifetime; });
  co_return;
}

}  // namespace varve
