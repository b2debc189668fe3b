#include "node/history/service.h"

#include <algorithm>

#include "history/last_change.h"
#include "history/point.h"
#include "node/history/origins.h"
#include "stored/pack/pack_error.h"

namespace varve {
namespace {

constexpr size_t kMostPasses = 24;
constexpr uint64_t kGatheredByAll = 384 * kMiB;
constexpr Duration kPassLifetime = 20s;
constexpr ptrdiff_t kMostDigestPasses = 32;
constexpr Duration kDigestPassIsLeft = 5 * kKeepPassEvery;
constexpr Duration kDigestPassLifetime = 5min;  // While no other needs its room.

// The `check` under which background comparisons share their readers.
constexpr uint64_t kComparing = 1;

constexpr size_t kArchiveMemory = 256 * kMiB;
constexpr size_t kLargeArchives = 3;

bool is_same_pass(const ReadVolumeRequest& one, const ReadVolumeRequest& other) {
  return std::tie(one.volume, one.since, one.at) == std::tie(other.volume, other.since, other.at);
}

uint64_t check_of(const DigestVolumeRequest& request) {
  if (request.back_to != Position{}) return 0;
  return request.check == 0 ? kComparing : std::max(request.check, kComparing + 1);
}

void require_sound(const DigestVolumeRequest& request) {
  const std::vector<Range>& ranges = request.ranges;
  if (request.back_to != Position{} && !request.is_exact && ranges.size() != 1)
    throw Error(ErrorCode::kUsage, "a rollback's pass has one range");
  uint64_t end = 0;
  for (const Range& range : ranges) {
    if (ranges.size() > kMaxRangesInPass || range.offset < end ||
        std::max(range.offset, range.length) > kMaxVolumeSize || range.end() > kMaxVolumeSize)
      throw Error(ErrorCode::kUsage,
                  "the ranges of a pass are too many, out of order, or past any volume's end");
    end = range.end();
  }
}

}  // namespace

HistoryService::HistoryService(Bucket bucket, ClusterClient& cluster, RpcServer& server, ScratchPlace scratch,
                               Disk& disk)
    : bucket_(bucket),
      cluster_(cluster),
      scratch_(std::move(scratch)),
      disk_(disk),
      nearby_(bucket.store, cluster) {
  const Roles restorers{Role::kAdmin, Role::kOperator};
  server.handle<BucketKeyRequest>(restorers,
                                  [this](Identity, BucketKeyRequest) -> Task<Key> { co_return bucket_.key; });
  server.handle<ReadObjectRequest>(
      restorers, [this](const Identity&, ReadObjectRequest request) { return relay(std::move(request)); });
  server.handle<ReadVolumeRequest>({Role::kNode, Role::kAdmin, Role::kOperator, Role::kHost},
                                   [this](Identity caller, ReadVolumeRequest request) {
                                     return read_volume(std::move(caller), std::move(request));
                                   });
  server.handle<FindPointRequest>({Role::kHost}, std::bind_front(&HistoryService::find_point, this));
  server.handle<DigestVolumeRequest>({Role::kHost}, std::bind_front(&HistoryService::digest_volume, this));
  server.handle<KeepPassRequest>({Role::kHost}, [this](Identity, KeepPassRequest request) -> Task<Done> {
    if (const auto known = digesting_.find(request.pass); known != digesting_.end())
      known->second.used = now();
    co_return Done{};
  });
  server.handle<PinOriginRequest>({Role::kHost}, std::bind_front(&HistoryService::pin_origin, this));
  server.handle<UnpinOriginRequest>({Role::kHost}, std::bind_front(&HistoryService::unpin_origin, this));
  server.handle<AwaitCommitRequest>({Role::kHost}, std::bind_front(&HistoryService::await_commit, this));
  server.handle<ReadOriginRequest>({Role::kHost}, std::bind_front(&HistoryService::read_origin, this));
  server.handle<ListChangesRequest>({Role::kHost}, std::bind_front(&HistoryService::list_changes, this));
  server.handle<JudgeFillsRequest>(kEveryone, [this](Identity, JudgeFillsRequest request) -> Task<Done> {
    co_await require_sound_fills(cluster_, request.group);
    co_return Done{};
  });
  tasks_.spawn(repeat("dropping idle readers", kPassLifetime / 2, [this] { return drop_idle_passes(); }));
}

Task<LogStatus> HistoryService::admit(const Identity& caller, const std::string& group, VolumeId volume,
                                      Position position) {
  LogStatus log = co_await cluster_.call_leader(group, LogStatusRequest{.quick = true, .only = volume}, 15s);
  const auto found = log.state.volumes.find(volume);
  if (caller.role == Role::kHost && (found == log.state.volumes.end() || found->second.host != caller.name))
    throw Error(ErrorCode::kDenied, "host {} may read only its own volumes", caller.name);
  if (position > log.state.position)
    throw Error(ErrorCode::kUnavailable, "the log of {} has not reached that position", group);
  co_return log;
}

// A gap may have opened around a position since it was restored. The disk's content is still that position's.
Task<std::optional<VolumeAtPoint>> HistoryService::find_point(Identity caller, FindPointRequest request) {
  const LogStatus log = co_await admit(caller, request.group, request.volume, {});
  const Point point = parse_point(request.point);
  VolumeAtPoint found;
  const auto archive = archive_for(kComparing);
  Source source(*archive, request.group, &cluster_);
  const LogStatus before = co_await source.status();
  if (const auto* position = std::get_if<Position>(&point)) {
    if (*position > log.state.position)
      throw Error(ErrorCode::kNotRetained, "the log of {} has not reached that position", request.group);
    found.position = *position;
    try {
      found.changed_at = (co_await last_change(source, {.position = *position})).time;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kInGap) throw;
    }
  } else {
    source.judge_only({log.state.volumes.at(request.volume).name});
    if (request.accepts_unproven) source.accept_unproven();
    found.changed_at = found.time = co_await resolve_point(source, point);
    const auto room = co_await room_.openings.acquire();
    found.position = (co_await Moment::open(source, {found.time}))->position();
    if (std::holds_alternative<Latest>(point))
      require_saved_writes(before, request.claimed_for, {found.time, found.position});
  }
  const auto reader = group_reader_for(log.group, kComparing);
  const auto moment = co_await reader->moment_at(found.position);
  if (!moment->volumes().contains(request.volume)) co_return std::nullopt;
  found.size = moment->volumes().at(request.volume).size;
  for (const auto& [id, volume] : moment->volumes()) {
    if (before.state.volumes.contains(id)) found.volumes.insert(volume.name);
  }
  co_return found;
}

Task<Digests> HistoryService::digest_volume(Identity caller, DigestVolumeRequest request) {
  if (const std::optional<Origin>& origin = request.origin) {
    if (request.group != origin->group || request.volume != origin->volume ||
        request.at != origin->position || !request.is_exact ||
        (request.back_to != Position{} && request.back_to != request.at))
      throw Error(ErrorCode::kUsage, "that pass is not over its origin");
    co_await open_origin(caller, *origin);
    caller.role = Role::kNode;
  }
  const LogStatus log =
      co_await admit(caller, request.group, request.volume, std::max(request.at, request.back_to));
  auto known = digesting_.find(request.pass);
  if (known == digesting_.end()) {
    if (request.step > 0) co_return Digests{.state = Digests::State::kUnknown};
    require_sound(request);
    // A dead splitter's passes would keep the room that its successor's need.
    const auto own = log.state.volumes.find(request.volume);
    const Session session =
        request.origin || own == log.state.volumes.end() ? Session{} : own->second.session;
    std::erase_if(digesting_, [&](const auto& entry) {
      const Digesting& other = entry.second;
      return other.group == log.group.id && other.volume == request.volume && session != Session{} &&
             other.session != Session{} && other.session != session;
    });
    const auto is_running = [](const auto& entry) { return entry.second.pass != nullptr; };
    // A comparison begins a second pass in the midst of its first, which cannot end without that.
    const bool is_second = std::ranges::any_of(digesting_, [&](const auto& entry) {
      return is_running(entry) && entry.second.group == log.group.id && entry.second.volume == request.volume;
    });
    if (std::ranges::count_if(digesting_, is_running) >= (is_second ? 2 : 1) * kMostDigestPasses) {
      drop_left_passes();
      co_await sleep_for(1s);
      co_return Digests{.state = Digests::State::kNotYet};
    }
    const auto reader = group_reader_for(log.group, check_of(request));
    known = digesting_.try_emplace(request.pass, Digesting{log.group.id, request.volume}).first;
    known->second.session = session;
    known->second.pass = std::make_shared<DigestPass>(reader, log.state.position, request, disk_);
  }
  known->second.used = now();
  const Digesting digesting = known->second;
  if (digesting.group != log.group.id || digesting.volume != request.volume)
    throw Error(ErrorCode::kUsage, "that pass is over another volume");
  if (!digesting.pass) co_return digesting.last;
  try {
    Digests reply = co_await digesting.pass->answer(request.step);
    if (digesting_.contains(request.pass)) digesting_.at(request.pass).used = now();
    if (reply.state == Digests::State::kNotYet) drop_left_passes();
    if (reply.state == Digests::State::kLast)
      digesting_[request.pass] = {digesting.group, digesting.volume, nullptr, now(),
                                  reply,           digesting.session};
    co_return reply;
  } catch (const Error& error) {
    digesting_.erase(request.pass);
    // As an error, its host would ask again, which begins the pass anew and looks like progress.
    if (error.code() != ErrorCode::kUnavailable) throw;
    co_return Digests{.state = Digests::State::kStalled, .trouble = error.what()};
  }
}

// For when another has to wait: they hold places, and memory for replies that nobody will take. One that is
// answering has a caller.
void HistoryService::drop_left_passes() {
  std::erase_if(digesting_, [](const auto& entry) {
    return entry.second.pass.use_count() == 1 && now() - entry.second.used > kDigestPassIsLeft;
  });
}

Task<VolumeRuns> HistoryService::read_volume(Identity caller, ReadVolumeRequest request) {
  const LogStatus log = co_await admit(caller, request.group, request.volume, request.at);
  if (request.group_id != GroupId{} && request.group_id != log.group.id)
    throw Error(ErrorCode::kNotFound, "group {} has been deleted", request.group);
  const auto turn = co_await volume_reads_.acquire();
  const auto reader = reader_for(log, request);
  const uint64_t share = passes_.size() < kMostPasses ? kGatheredByAll / passes_.size() : 0;
  VolumeRuns reply;
  try {
    reply = co_await reader->read(request, std::min(share, VolumeReader::kUsuallyGathered));
  } catch (const PackError& error) {
    if (caller.role == Role::kNode && error.pack() != kLostPack) on_damage(request.group, error.pack());
    throw;
  }
  if (reply.next >= std::min(reply.size, request.end) && !request.ranges_only)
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

std::shared_ptr<VolumeReader> HistoryService::reader_for(const LogStatus& log,
                                                         const ReadVolumeRequest& request) {
  const GroupId group = log.group.id;
  const auto known = std::ranges::find_if(
      passes_, [&](const Pass& pass) { return pass.group == group && is_same_pass(pass.request, request); });
  if (known != passes_.end()) {
    passes_.splice(passes_.begin(), passes_, known);
  } else {
    passes_.push_front({group, request, std::make_shared<VolumeReader>(group_reader_for(log.group, 0))});
    // Passes take turns, so if the one that has waited longest made room, each would begin anew every time.
    if (passes_.size() > kMostPasses) passes_.erase(std::next(passes_.begin()));
  }
  passes_.front().used = now();
  return passes_.front().reader;
}

std::shared_ptr<GroupReader> HistoryService::group_reader_for(const GroupInfo& group, uint64_t check) {
  std::erase_if(groups_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<GroupReader>& known = groups_[{group.id, check}];
  std::shared_ptr<GroupReader> reader = known.lock();
  if (!reader)
    known = reader = std::make_shared<GroupReader>(archive_for(check), group.name, cluster_, room_);
  last_used_.at(check == 0 ? 0 : 1) = {reader, now()};
  return reader;
}

// A check trusts nothing that was fetched before it began.
std::shared_ptr<Archive> HistoryService::archive_for(uint64_t check) {
  std::erase_if(archives_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Archive>& shared = archives_[check];
  auto archive = shared.lock();
  if (!archive) {
    const Bucket bucket{check <= kComparing ? nearby_ : bucket_.store, bucket_.key};
    const bool is_one_of_many = check > kComparing && archives_.size() > kLargeArchives;
    shared = archive = std::make_shared<Archive>(bucket, is_one_of_many ? kArchiveMemory / 4 : kArchiveMemory,
                                                 check == kComparing ? Urgency::kBackground : Urgency::kData);
    if (!scratch_.folder.empty()) archive->use_scratch(scratch_.folder, scratch_.promised);
  }
  return archive;
}

Task<> HistoryService::drop_idle_passes() {
  std::erase_if(passes_, [](const Pass& pass) { return now() - pass.used > kPassLifetime; });
  std::erase_if(digesting_, [](const auto& entry) {
    return now() - entry.second.used > (entry.second.pass ? kDigestPassLifetime : kPassLifetime);
  });
  std::erase_if(origins_, [](const auto& entry) { return now() - entry.second->used > kPassLifetime; });
  for (LastUsed& last : last_used_) {
    if (now() - last.used > kPassLifetime / 4) last = {};
  }
  co_return;
}

}  // namespace varve
