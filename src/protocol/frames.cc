#include "protocol/frames.h"

#include "base/runtime/poller.h"

namespace varve {
namespace {

struct FrameHead {
  uint8_t kind = 0;
  bool is_bulk = false;
  ChannelId channel;
  bool is_commit = false;  // The receiver polls for what follows, as the sender does.
};

constexpr size_t kRecordHeadSize = fixed_fields::size_of<Record>();
constexpr size_t kMaxRecordsInFrame = kFrameBytes / 64;  // No footprint is smaller.

template <size_t kKind = 0>
FrameBody read_body(size_t kind, fixed_fields::Reader& reader) {
  if constexpr (kKind == std::variant_size_v<FrameBody>) {
    throw Error(ErrorCode::kDamaged, "a frame is of the unknown kind {}", kind);
  } else {
    if (kind != kKind) return read_body<kKind + 1>(kind, reader);
    std::variant_alternative_t<kKind, FrameBody> body;
    reader.read(body);
    return body;
  }
}

bool follows(const Record& record, const Record& before, const FrameBody& body) {
  return std::holds_alternative<WritesFrame>(body) ? record.write == before.write + 1
                                                   : record.position == before.position + 1;
}

}  // namespace

// This and lay_out_frame() pass polling on, since it is the loop's affair and no channel's.
WireFrame parse_frame(const Bytes& input, std::vector<Record>& records) {
  fixed_fields::Reader reader(input);
  FrameHead head;
  reader.read(head);
  WireFrame frame{head.channel, head.is_bulk, read_body(head.kind, reader)};
  for (records.clear(); !reader.is_at_end();) {
    if (records.size() == kMaxRecordsInFrame)
      throw Error(ErrorCode::kDamaged, "a frame has too many records");
    reader.read(records.emplace_back());
    if (records.size() > 1 && !follows(records.back(), records[records.size() - 2], frame.body))
      throw Error(ErrorCode::kDamaged, "a frame's records are not consecutive");
  }
  if (Poller* poller = Poller::of_this_thread(); poller != nullptr && head.is_commit)
    poller->note_commit(now(), std::holds_alternative<WritesFrame>(frame.body));
  return frame;
}

std::span<const ByteView> lay_out_frame(const WireFrame& frame, std::span<const Record> records) {
  thread_local std::vector<uint8_t> heads;
  thread_local std::vector<ByteView> pieces;
  const size_t most = sizeof(FrameHead) + sizeof(FrameBody) + (records.size() * kRecordHeadSize);
  if (heads.size() < most) heads.resize(most);
  pieces.clear();

  uint8_t* begin = heads.data();
  uint8_t* out = begin;
  const auto follow_with = [&](const Bytes& content) {
    pieces.emplace_back(std::exchange(begin, out), out);
    pieces.push_back(content);
  };
  const Poller* poller = Poller::of_this_thread();
  const bool is_commit = !records.empty() && poller != nullptr && poller->is_committing(now());
  fixed_fields::put(
      out, FrameHead{static_cast<uint8_t>(frame.body.index()), frame.is_bulk, frame.channel, is_commit});
  std::visit([&](const auto& body) { fixed_fields::put(out, body); }, frame.body);
  if (const auto* refusal = std::get_if<RefusalFrame>(&frame.body)) follow_with(refusal->reason);
  for (const Record& record : records) {
    fixed_fields::put(out, record);
    follow_with(record.payload);
  }
  pieces.emplace_back(begin, out);
  return pieces;
}

std::span<const Record> first_frame_of(std::span<const Record> records) {
  size_t count = 0;
  for (size_t bytes = 0; count < records.size(); ++count) {
    bytes += records[count].footprint();
    if (bytes > kFrameBytes && count > 0) break;
  }
  return records.first(count);
}

std::span<const Record> next_to_append(std::span<const Record> records) {
  if (!records.empty() && records.front().kind == RecordKind::kStep)
    return records.first(records.front().length < records.size() ? records.front().length + 1 : 0);
  records = first_frame_of(records);
  return {records.begin(), std::ranges::find(records, RecordKind::kStep, &Record::kind)};
}

void ReturnPath::update(WireLink& link, const WireFrame& frame) {
  if (frame.channel > channel_ || (frame.channel == channel_ && !frame.is_bulk)) *this = {link, frame};
}

void ReturnPath::answer(FrameBody body) const {
  if (const auto link = link_.lock())
    link->send(lay_out_frame({.channel = channel_, .body = std::move(body)}));
}

void ReturnPath::refuse(const Error& error) const {
  answer(RefusalFrame{error.code(), Bytes(std::string(error.what()))});
}

}  // namespace varve
