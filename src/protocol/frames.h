// What travels on the data plane's links. docs/design/write-path.md describes the exchange.
//
// A frame is a FrameHead, the body of its kind, and then any records, each with its payload behind it. All
// are laid out as in fixed_fields.h, so a change to any of these structs needs a new version of the protocol.
#pragma once

#include <variant>

#include "clients/net/wire_link.h"
#include "protocol/fixed_fields.h"
#include "protocol/log_messages.h"

namespace varve {

// One attempt to send a volume's or an epoch's records to one node. A sender's later channels count higher.
using ChannelId = Id<struct ChannelTag>;

// Of records' footprints. A larger record travels alone. Small frames let the next hop begin its work while
// the rest is on the way.
constexpr size_t kFrameBytes = 256 * kKiB;

// What a receiver holds of one channel, out of order or waiting for its turn. Each sender's window is below
// it.
constexpr size_t kMaxBytesAhead = kMaxWriteSize + (8 * kMiB);

// From a splitter: records with consecutive write ids, or none to ask for news. Those that the log has
// already are not applied again. It is answered with a WriteReply, which may cover many frames.
struct WritesFrame {
  GroupId group;
  VolumeId volume;
  Session session;
  Position
      began;  // Of the session. Positions are never used twice, so it tells a lost one from a fenced one.
  WriteId acknowledged;  // If the log lacks this one it has lost saved writes, and the answer is kInGap.
  Timestamp wall_time;   // The host's, when it sends.
  Duration lead_at_most = 24h;  // Its clock when the last answer came, less that answer's label.
  ClockSample heard;            // That answer's, also if it came on an earlier channel.
};

// From a leader: records with consecutive positions, or none. The refusal is kFenced if the epoch is sealed
// there, kNotFound if the node has restarted or gone back since it was opened, and kExists if they are of
// another log than its own.
struct AppendFrame {
  GroupId group;
  Epoch epoch;
  Position committed;
  double rate = 0;  // The log's, in bytes a second. A moved log then counts on its new nodes at once.

  // A record that is later than this by the copy's clock may be labelled too early. The copy holds it
  // unstored until it is confirmed.
  Duration allowance = Duration::max();
  Position confirmed;
};

// From a copy.
struct SyncedFrame {
  Position through;
  double fullness = 0;  // These two are its journal's Pressure.
  double group_limit = 0;
  uint64_t hash = 0;    // Of its record at `through`.
  Timestamp wall_time;  // The copy's, when it answers.
  Position held;        // The last record that it holds unstored, if any.
};

// It ends the channel.
struct RefusalFrame {
  ErrorCode code = ErrorCode::kFailed;
  Bytes reason;
};

// The index is on the wire.
using FrameBody = std::variant<WritesFrame, WriteReply, AppendFrame, SyncedFrame, RefusalFrame>;

struct WireFrame {
  ChannelId channel;
  bool is_bulk = false;  // It came on a link for large frames, where answers are not wanted.
  FrameBody body;
};

// Replaces the content of `records` with the frame's. Throws kDamaged if it is malformed.
WireFrame parse_frame(const Bytes& input, std::vector<Record>& records);

// The frame's bytes, which stay good while its arguments do, until this thread's next call.
std::span<const ByteView> lay_out_frame(const WireFrame& frame, std::span<const Record> records = {});

// Those at the front of `records` that go in one frame.
std::span<const Record> first_frame_of(std::span<const Record> records);

// Those at the front that enter the log together: a frame's worth, or a whole step, or none while it arrives.
std::span<const Record> next_to_append(std::span<const Record> records);

// Where the answers to a channel go.
class ReturnPath {
 public:
  ReturnPath() = default;
  ReturnPath(WireLink& link, const WireFrame& frame)
      : link_(link.weak_from_this()), channel_(frame.channel) {}

  ChannelId channel() const { return channel_; }

  // Follows a frame, unless that is of an earlier channel.
  void update(WireLink& link, const WireFrame& frame);

  // These do nothing once the link has gone.
  void answer(FrameBody body) const;
  void refuse(const Error& error) const;

 private:
  std::weak_ptr<WireLink> link_;
  ChannelId channel_;
};

}  // namespace varve
