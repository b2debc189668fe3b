#include "host/nbd/transmission.h"

#include <spdlog/spdlog.h>

namespace varve::nbd {
namespace {

// An oversized write up to this is read and refused. Beyond it the stream is taken for garbage.
constexpr uint32_t kMaxRefusedPayload = 4 * kMaxPayload;
constexpr size_t kMaxExtents = 4096;
constexpr size_t kMaxStatusSize = sizeof kAllocationContext + (kMaxExtents * 8);
constexpr uint64_t kLeastSearch = 64 * kKiB;
constexpr uint64_t kSearchGrowth = 8;

// A client that has left this many replies unread must read some before more of its requests are taken.
constexpr size_t kMaxUnsentReplies = 4096;

size_t memory_for(const Request& request) {
  if (request.command == Command::kBlockStatus) return kMaxStatusSize;
  return request.command == Command::kWrite || request.command == Command::kRead ? request.length : 0;
}

// Clients count in sectors, and would take one that begins in a hole for zeros. So holes shrink, and no
// extent begins or ends inside a sector unless the request does.
std::vector<Extent> in_whole_sectors(const std::vector<Extent>& exact, const Request& request,
                                     uint64_t sector) {
  const uint64_t limit = request.offset + request.length;
  const auto down = [&](uint64_t at) { return at == limit ? at : at - (at % sector); };
  const auto up = [&](uint64_t at) {
    return at == request.offset ? at : std::min(limit, (at + sector - 1) / sector * sector);
  };
  std::vector<Extent> extents;
  uint64_t told = request.offset;
  const auto tell = [&](uint64_t end, bool is_hole) {
    if (end <= told) return;
    extents.push_back({end - told, is_hole});
    told = end;
  };
  uint64_t at = request.offset;
  for (const Extent& extent : exact) {
    const uint64_t first = up(at);
    at += extent.length;
    if (!extent.is_hole || first >= down(at)) continue;
    tell(first, false);
    tell(down(at), true);
  }
  tell(up(at), false);
  return extents;
}

}  // namespace

Transmission::Transmission(Stream& stream, Terms terms, Budget& budget, Roster& roster,
                           const ClientState& inherited)
    : stream_(stream),
      terms_(std::move(terms)),
      share_(budget, terms_.name),
      replies_(std::make_shared<Replies>(stream.wire(), terms_.name, terms_.structured_replies,
                                         inherited.sent_early)),
      seat_(roster, *stream.wire(), *replies_, terms_.agreed_at, inherited),
      dropped_(inherited.dropped) {}

Task<> Transmission::receive() {
  try {
    co_await receive_requests();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable)
      spdlog::warn("{}: dropped a client: {}", terms_.name, error.what());
  }
  arriving_.reset();
  has_ended_ = true;
  pass_on();
}

ClientState Transmission::describe() const {
  ClientState state{terms_.name, terms_.structured_replies, terms_.block_status, stream_.untaken(), dropped_};
  state.sent_early = replies_->sent_early();
  state.is_doubted = seat_.is_doubted();
  state.is_overtaken = seat_.is_overtaken();
  if (!arriving_) return state;
  const auto& [request, refusal, memory, received] = *arriving_;
  const Bytes head(pack_fields(kRequestMagic, request.flags, request.command, request.cookie, request.offset,
                               request.length));
  state.input = flatten({head, refusal == Status::kOk ? memory.share(0, received) : Bytes(), state.input});
  state.dropped = refusal == Status::kOk ? 0 : received;
  return state;
}

// All that came together is begun together, and passed on before each wait.
Task<> Transmission::receive_requests() {
  Wire& wire = *stream_.wire();
  const auto keeps_up = [&] { return wire.unsent_replies() <= kMaxUnsentReplies && !wire.has_shed_reads(); };
  if (!arriving_) co_await stream_.buffer_at_least(kRequestSize);
  const Command first = (arriving_ ? arriving_->request : peek_request()).command;
  if (first != Command::kDisconnect) co_await seat_.wait_for_leavers(first);
  while (true) {
    if (!arriving_) {
      if (replies_->sent_early() > 0) {  // No other reply may come before that one.
        pass_on();
        co_await settle();
      }
      if (stream_.buffered() < kRequestSize || !keeps_up()) {
        pass_on();
        if (!keeps_up()) co_await wire.wait_until(keeps_up);
        co_await stream_.buffer_at_least(kRequestSize);
      }
      const Request request = peek_request();
      if (request.command == Command::kDisconnect) co_return;
      Status refusal = check(request);
      if (dropped_ > 0 && refusal == Status::kOk) refusal = Status::kInvalid;
      const size_t size = refusal == Status::kOk ? memory_for(request) : 0;
      const bool is_write = request.command == Command::kWrite;
      std::optional<Buffer> memory = share_.try_take(size, is_write);
      if (!memory) {
        pass_on();
        memory = co_await share_.take(size, is_write);
      }
      stream_.take(kRequestSize);
      arriving_ = {request, refusal, std::move(*memory), std::exchange(dropped_, 0)};
    }
    while (!receive_payload(*arriving_)) {
      pass_on();
      co_await (arriving_->refusal == Status::kOk ? stream_.wait_for_input() : stream_.buffer_at_least(1));
    }
    if (arriving_->refusal == Status::kOk && changes_content(arriving_->request.command)) {
      if (!seat_.may_change()) {
        pass_on();
        co_await seat_.confirm();
      }
      seat_.note_change();
    }
    begin(*std::exchange(arriving_, std::nullopt));
  }
}

Request Transmission::peek_request() {
  FieldReader fields(stream_.peek(kRequestSize));
  if (fields.take<uint32_t>() != kRequestMagic) throw Error(ErrorCode::kUsage, "a request is malformed");
  const Request request{.flags = fields.take<uint16_t>(),
                        .command = Command{fields.take<uint16_t>()},
                        .cookie = fields.take<uint64_t>(),
                        .offset = fields.take<uint64_t>(),
                        .length = fields.take<uint32_t>()};
  if (request.command == Command::kWrite && request.length > kMaxRefusedPayload)
    throw Error(ErrorCode::kUsage, "a write of {} bytes is far over the limit", request.length);
  return request;
}

Status Transmission::check(const Request& request) const {
  uint16_t allowed_flags = kFua;
  uint64_t max_length = UINT32_MAX;
  Status past_the_end = Status::kInvalid;
  switch (request.command) {
    case Command::kFlush:
      return (request.flags & ~allowed_flags) == 0 ? Status::kOk : Status::kInvalid;
    case Command::kRead:
      if (terms_.structured_replies) allowed_flags |= kDontFragment;
      max_length = kMaxPayload;
      break;
    case Command::kWrite:
      max_length = kMaxPayload;
      past_the_end = Status::kNoSpace;
      break;
    case Command::kTrim:
      break;
    case Command::kWriteZeroes:
      allowed_flags |= kNoHole;
      past_the_end = Status::kNoSpace;
      break;
    case Command::kBlockStatus:
      if (!terms_.block_status) return Status::kInvalid;
      allowed_flags |= kOneExtent;
      break;
    default:
      return Status::kInvalid;
  }
  if (changes_content(request.command) && !terms_.chosen->writable()) return Status::kNotPermitted;
  if ((request.flags & ~allowed_flags) != 0 || request.length == 0 || request.length > max_length)
    return Status::kInvalid;
  const uint64_t size = terms_.chosen->size();
  return request.offset > size || request.length > size - request.offset ? past_the_end : Status::kOk;
}

// Returns whether it is all there. That of a refused write is dropped.
bool Transmission::receive_payload(Arrival& arrival) {
  if (arrival.request.command != Command::kWrite) return true;
  while (const size_t missing = arrival.request.length - arrival.received) {
    const size_t count = arrival.refusal == Status::kOk
                             ? stream_.read_some(arrival.memory.span().last(missing))
                             : stream_.take(std::min(missing, stream_.buffered())).size();
    if (count == 0) return false;
    arrival.received += count;
  }
  return true;
}

void Transmission::begin(Arrival arrival) {
  replies_->expect(arrival.request);
  if (arrival.request.command == Command::kWrite) share_.note_received(arrival.memory.size());
  try {
    if (arrival.refusal == Status::kOk) {
      if (!begin_directly(arrival)) requests_.spawn(perform(arrival.request, std::move(arrival.memory)));
      return;
    }
    replies_->add(arrival.request, arrival.refusal);
  } catch (const Error& error) {
    replies_->add_failure(arrival.request, error);
  }
  has_refused_ = true;
}

bool Transmission::begin_directly(Arrival& arrival) {
  const Request& request = arrival.request;
  if (request.command == Command::kWrite && (request.flags & kFua) == 0)
    return terms_.chosen->begin_write(request.offset, arrival.memory.share(), {replies_, request.cookie});
  if (request.command != Command::kRead) return false;
  std::shared_ptr<const Source> source = terms_.chosen->source();
  if (!source) return false;
  if (!read_queue_) {
    stream_.wire()->set_source(source);
    read_queue_ = std::make_shared<ReadQueue>(std::move(source), replies_);
  }
  reads_.push_back({request, std::move(arrival.memory)});
  return true;
}

void Transmission::pass_on() {
  if (!reads_.empty()) read_queue_->start(reads_);
  if (std::exchange(has_refused_, false)) replies_->send_answers();
}

Task<> Transmission::perform(Request request, Buffer memory) {
  Export& device = *terms_.chosen;
  try {
    Bytes body;
    if (request.command == Command::kRead) {
      body = co_await device.read(request.offset, request.length);
      invariant(body.size() == request.length, "an export reads all that was asked");
    } else if (request.command == Command::kWrite) {
      co_await device.write(request.offset, memory.share());
    } else if (request.command == Command::kBlockStatus) {
      body = co_await block_status(request);
    } else if (request.command != Command::kFlush) {
      co_await device.zero(request.offset, request.length, (request.flags & kNoHole) != 0);
    }
    if (request.command == Command::kFlush ||
        (changes_content(request.command) && (request.flags & kFua) != 0))
      co_await device.flush();
    copy_bytes(body, memory.data());  // So that it counts until it has been sent.
    replies_->add(request, Status::kOk, body.empty() ? body : memory.share(0, body.size()));
  } catch (const Error& error) {
    replies_->add_failure(request, error);
  }
  replies_->send_answers();
}

// QEMU asks for one extent of all the rest of a disk. So the search widens only until that one ends in it.
Task<std::vector<Extent>> Transmission::find_extents(const Request& request) {
  Export& device = *terms_.chosen;
  if ((request.flags & kOneExtent) == 0) co_return co_await device.extents(request.offset, request.length);
  for (uint64_t seen = last_extent_;;) {
    const uint64_t span = std::min<uint64_t>(std::max(kLeastSearch, seen * kSearchGrowth), request.length);
    std::vector<Extent> found = co_await device.extents(request.offset, span);
    last_extent_ = seen = found.at(0).length;
    if (seen < span || span == request.length) co_return found;
  }
}

Task<Bytes> Transmission::block_status(const Request& request) {
  const std::vector<Extent> exact = co_await find_extents(request);
  std::vector<Extent> extents = in_whole_sectors(exact, request, terms_.chosen->sector_size());
  extents.resize(std::min(extents.size(), (request.flags & kOneExtent) != 0 ? 1 : kMaxExtents));
  std::string body = pack_fields(kAllocationContext);
  for (const Extent& extent : extents)
    append_fields(body, static_cast<uint32_t>(extent.length), extent.is_hole ? kHoleOfZeros : 0);
  co_return Bytes(std::move(body));
}

}  // namespace varve::nbd
