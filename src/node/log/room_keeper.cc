#include "node/log/room_keeper.h"

namespace varve {
namespace {

// It would take this many groups at once to fill a journal with smaller writes.
constexpr uint64_t kManyGroups = 4096;

// A journal takes the records of its own leaders, and of as many as two others that wait for a third copy.
constexpr uint64_t kUnreservedPart = 4;

static_assert(Copies::kLargeRecord >= Replicator::kWindow);

}  // namespace

bool RoomKeeper::take(uint64_t bytes) {
  if (bytes <= std::max(Copies::kLargeRecord, context_.journal.capacity() / kManyGroups))
    return context_.unreserved_bytes <= context_.journal.capacity() / kUnreservedPart;
  if (bytes <= offered_) {
    offered_ = 0;
    return true;
  }
  if (tasks_.size() == 0) tasks_.spawn(ask_for(bytes));
  return false;
}

Task<> RoomKeeper::ask_for(uint64_t bytes) {
  co_await yield();  // The caller of take() is not to be called back from inside it.
  const StreamId stream{leader_.group().id, leader_.placement().open.epoch};
  std::vector<NodeName> nodes = leader_.placement().open.nodes();
  std::ranges::sort(nodes);  // So that one of several rivals gets all.
  size_t kept = 0;
  while (kept < nodes.size() && co_await keep(nodes[kept], {stream, bytes})) ++kept;
  if (kept == nodes.size() && stream.epoch == leader_.placement().open.epoch) {
    offered_ = bytes;
    on_room_();
    if (std::exchange(offered_, 0) == 0) co_return;
  }
  // One that gave no answer may have kept it too.
  nodes.resize(std::min(kept + 1, nodes.size()));
  for (const NodeName& node : nodes) co_await keep(node, {stream, 0});
}

Task<bool> RoomKeeper::keep(NodeName node, KeepRoomRequest request) {
  try {
    co_return co_await context_.ask(node, request, kPingTimeout, Lane::kControl);
  } catch (const Error&) {  // If it is down, the epoch is about to change.
    co_return false;
  }
}

}  // namespace varve
