// A node's answers to protocol/history_messages.h and, in origins.cc, to protocol/origin_messages.h.
#pragma once

#include <list>

#include "history/digest_pass.h"
#include "history/nearby_store.h"
#include "history/volume_reader.h"

namespace varve {

// Where a node's readers may keep frames, and the room there that is promised to others.
struct ScratchPlace {
  std::filesystem::path folder;  // Empty for nowhere.
  uint64_t promised = 0;
};

class HistoryService {
 public:
  // `cluster` reaches the nodes as this node. Long lists are sorted on `disk`.
  HistoryService(Bucket bucket, ClusterClient& cluster, RpcServer& server, ScratchPlace scratch, Disk& disk);

  // Gets each pack in which a download of the console or the API has met damage.
  std::function<void(const std::string& group, PackId)> on_damage = [](auto&, auto) {};

 private:
  struct Pass {
    GroupId group;
    ReadVolumeRequest request;
    std::shared_ptr<VolumeReader> reader;
    Instant used;
  };

  struct Digesting {
    GroupId group;
    VolumeId volume;
    std::shared_ptr<DigestPass> pass;  // Null once it has ended.
    Instant used;
    Digests last;     // Kept for a while, since a host that missed it would have to begin again.
    Session session;  // The volume's, if its own splitter asks.
  };

  struct LastUsed {
    std::shared_ptr<GroupReader> reader;
    Instant used;
  };

  struct OpenOrigin {
    OpenOrigin(std::shared_ptr<Archive> in, std::string group, ClusterClient& cluster)
        : archive(std::move(in)), source(*archive, std::move(group), &cluster) {}

    std::shared_ptr<Archive> archive;
    Source source;
    Semaphore turn{1};
    std::unique_ptr<Moment> moment;
    Instant used;
    std::optional<std::vector<Bookmark>> bookmarks;  // The group's, if a host reads another's volume.
    Instant bookmarks_last_until = Instant::min();   // If they could not be asked for.
  };

  Task<PinnedOrigin> pin_origin(Identity caller, PinOriginRequest request);
  Task<Done> await_commit(Identity caller, AwaitCommitRequest request);
  Task<Done> unpin_origin(Identity caller, UnpinOriginRequest request);
  Task<std::shared_ptr<Moment>> open_origin(const Identity& caller, const Origin& origin);
  Task<> require_not_withdrawn(const Identity& caller, const Origin& origin, OpenOrigin& open);
  Task<OriginBytes> read_origin(Identity caller, ReadOriginRequest request);
  Task<ChangedRanges> list_changes(Identity caller, ListChangesRequest request);

  Task<LogStatus> admit(const Identity& caller, const std::string& group, VolumeId volume, Position position);
  Task<Digests> digest_volume(Identity caller, DigestVolumeRequest request);
  Task<std::optional<VolumeAtPoint>> find_point(Identity caller, FindPointRequest request);
  Task<VolumeRuns> read_volume(Identity caller, ReadVolumeRequest request);
  Task<std::optional<Bytes>> relay(ReadObjectRequest request);
  std::shared_ptr<VolumeReader> reader_for(const LogStatus& log, const ReadVolumeRequest& request);
  std::shared_ptr<GroupReader> group_reader_for(const GroupInfo& group, uint64_t check);
  std::shared_ptr<Archive> archive_for(uint64_t check);
  void drop_left_passes();
  Task<> drop_idle_passes();

  Bucket bucket_;
  ClusterClient& cluster_;
  ScratchPlace scratch_;
  Disk& disk_;
  NearbyStore nearby_;
  ReadingRoom room_;
  // By DigestVolumeRequest::check. Their caches live only while they are in use.
  std::map<uint64_t, std::weak_ptr<Archive>> archives_;
  std::map<std::pair<GroupId, uint64_t>, std::weak_ptr<GroupReader>> groups_;
  std::array<LastUsed, 2>
      last_used_;           // Without a check and with one: they outlive the pauses between volumes.
  std::list<Pass> passes_;  // The latest first.
  std::map<uint64_t, Digesting> digesting_;  // By DigestVolumeRequest::pass.
  std::map<std::pair<GroupId, Position>, std::shared_ptr<OpenOrigin>> origins_;
  Semaphore volume_reads_{16};
  Semaphore object_bytes_{256 * kMiB};
  Scope tasks_;
};

}  // namespace varve
