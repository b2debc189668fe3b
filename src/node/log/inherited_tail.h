// A cluster that has lost etcd adopts its own bucket, and its journals may still hold what was not shipped.
// Nothing says any more where those records are, but their hashes show which continue the bucket's last one.
#pragma once

#include "node/log/context.h"

namespace varve {

// In etcd, once an adoption has placed every log that it will.
constexpr const char* kLogsAdoptedKey = "logs-adopted";

struct HeldStream {
  Epoch epoch;
  StreamExtent extent;
  uint64_t journal = 0;  // As in Holder.
};

struct ListStreamsRequest {
  static constexpr std::string_view kMethod = "copy.streams";
  using Reply = std::vector<HeldStream>;
  GroupId group;
};

std::vector<HeldStream> list_streams(const Journal& journal, GroupId group);

struct InheritedTail {
  std::vector<LogSpan> spans;
  GroupState end;
};

// It goes by the nodes that answer. Throws kUnavailable if one of the known `holders` does not, or if one
// that may have more stops answering.
Task<InheritedTail> find_inherited_tail(LogContext& context, GroupId group, GroupState shipped,
                                        std::set<NodeName> holders);

// Where the first epoch of such a log begins: after what can still be read of its spans, and in a gap, since
// nothing shows that they are all there was.
Task<GroupState> end_inherited_tail(LogContext& context, GroupId group, std::vector<LogSpan> spans,
                                    GroupState released);

}  // namespace varve
