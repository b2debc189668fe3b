// What all the volumes of one splitter share.
#pragma once

#include "host/splitter/bypass_file.h"
#include "host/splitter/copier.h"
#include "host/splitter/origin_request.h"
#include "protocol/read_runs.h"

namespace varve::splitter {

// What `serve --fill` of release 0.3.0 or earlier had done when it was stopped.
struct OlderFill {
  GroupId group;
  RangeSet written;  // By its clients.
};

struct Host {
  Disk& state;
  ClusterClient& cluster;
  CopyThrottle throttle;
  size_t volumes = 1;
  DiskTerms terms;
  std::map<std::string, DiskTerms> own_terms;  // By GROUP/VOLUME, in place of those.
  Semaphore history_reads{16};                 // In MiB of replies.
  Semaphore comparing{1};                      // Volumes, in the background,
  Semaphore rechecking{8};                     // and those whose moments are refused meanwhile.
  Semaphore checking_content{8};
  std::set<std::string> inherited;  // As in SplitterOptions.
  Semaphore rolling_back{8};        // Volumes, each of which holds one reply.
  Semaphore reading_origins{8};     // Passes.
  uint64_t checked_first = 0;       // These two are as in SplitterOptions.
  std::map<std::string, OlderFill> older_fills;

  const DiskTerms& terms_of(const VolumeName& name) const {
    const auto own = own_terms.find(name.text());
    return own == own_terms.end() ? terms : own->second;
  }

  // A host that is known to belong to the cluster waits for it, and for new credentials, however long.
  bool is_established = false;
  void establish() {
    is_established = true;
    cluster.rpc().wait_out_refusals();
  }

  std::map<std::string, Instant> last_alone;  // By group: when one of its volumes was last seen alone.
  std::map<std::string, Instant> next_stall_warning;  // By group.
  std::map<std::string, size_t> volumes_in;           // By group.
  BypassFile bypasses{state, cluster};
  std::vector<VolumeName> named;  // These two are as in SplitterOptions.
  std::function<void(const std::string& volume, std::string_view reason)> on_delay;
  std::map<std::string, SharedRequest> origin_requests;  // By GROUP=SOURCE@POINT, and its order.

  // Calls `use` with each reply to `request`, in order, until the volume's end or the request's.
  Task<> read_history(ReadVolumeRequest request, Duration patience,
                      std::function<Task<>(const VolumeRuns&)> use) {
    // Most volumes of a large group have little to read, and with small replies more of them do so at once.
    for (uint64_t mebibytes = 1;; mebibytes = request.ranges_only ? 1 : 8) {
      request.most_bytes = mebibytes * kMiB;
      const auto room = co_await history_reads.acquire(mebibytes);
      const VolumeRuns reply = co_await read_or_wait(request, patience);
      co_await use(reply);
      if (reply.next >= std::min(reply.size, request.end)) co_return;
      request.offset = reply.next;
    }
  }

  // The bytes from the request's offset to its end, which must be few.
  Task<Bytes> read_bytes(ReadVolumeRequest request, Duration patience) {
    const Range range = Range::between(request.offset, request.end);
    std::vector<uint8_t> content(range.length);
    co_await read_history(std::move(request), patience, [&](const VolumeRuns& reply) -> Task<> {
      for (const VolumeRun& run : reply.runs) {
        const Range part = range.within({run.offset, run.content.size()});
        if (!part.empty())
          copy_bytes(run.content.slice(part.offset - run.offset, part.length),
                     &content[part.offset - range.offset]);
      }
      co_return;
    });
    co_return Bytes(std::move(content));
  }

  // A store that refuses a node is an outage like any other, and no verdict on the volume. A position that
  // the log has lost is as gone as one that was thinned away.
  Task<VolumeRuns> read_or_wait(ReadVolumeRequest request, Duration patience) {
    try {
      co_return co_await read_runs(cluster, std::move(request), patience);
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kNotRetained || error.code() == ErrorCode::kDamaged) throw;
      const bool is_lost = error.code() == ErrorCode::kInGap;
      throw Error(is_lost ? ErrorCode::kNotRetained : ErrorCode::kUnavailable, "{}", error.what());
    }
  }
};

inline Edit edit_for(const VolumeRun& run, Range part) {
  return {run.is_zeros ? make_zero(part.offset, part.length)
                       : make_write(part.offset, run.content.slice(part.offset - run.offset, part.length))};
}

}  // namespace varve::splitter
