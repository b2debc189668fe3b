#include "host/nbd/replies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace varve::nbd {
namespace {

Status status_for(const Error& error) {
  switch (error.code()) {
    case ErrorCode::kNoSpace:
      return Status::kNoSpace;
    case ErrorCode::kDenied:
      return Status::kNotPermitted;
    case ErrorCode::kFenced:
      return Status::kShutdown;
    default:
      return Status::kIoError;
  }
}

}  // namespace

void Replies::expect(const Request& request) {
  ++owed_;
  if (changes_content(request.command)) ++changes_owed_;
}

void Replies::add(const Request& request, Status status, Bytes body) {
  queue(request, status, {.body = std::move(body)});
}

void Replies::add_read(const Request& request, Bytes content) {
  queue(request, Status::kOk, {.body = std::move(content), .read_from = request.offset});
}

void Replies::queue(const Request& request, Status status, Wire::Reply reply) {
  const auto put = [&](auto... fields) {
    reply.head_size = store_fields(&reply.head.at(reply.head_size), fields...) - reply.head.data();
  };
  const auto chunk = [&](uint16_t kind, size_t length) {
    put(kStructuredReplyMagic, kLastChunk, kind, request.cookie, static_cast<uint32_t>(length));
  };
  if (!is_structured(request.command)) {
    put(kSimpleReplyMagic, status, request.cookie);
  } else if (status != Status::kOk) {
    constexpr uint16_t kMessageLength = 0;
    chunk(kErrorChunk, sizeof status + sizeof kMessageLength);
    put(status, kMessageLength);
  } else if (request.command == Command::kRead) {
    chunk(kDataChunk, sizeof request.offset + reply.body.size());
    put(request.offset);
  } else {
    chunk(kStatusChunk, reply.body.size());
  }
  const uint8_t sent = sent_early_;
  std::shift_left(reply.head.begin(), reply.head.end(), sent);
  reply.head_size -= sent;
  wire_->queue(std::move(reply));
  if (sent > 0) sent_early_ = 0;
  if (changes_content(request.command)) --changes_owed_;
  --owed_;
}

bool Replies::send_byte_early(Command next) {
  const std::string certain = is_structured(next)
                                  ? pack_fields(kStructuredReplyMagic, kLastChunk)
                                  : pack_fields(kSimpleReplyMagic, Status::kOk).substr(0, kMostEarlyBytes);
  if (sent_early_ >= certain.size()) return false;
  wire_->queue({.body = Bytes(certain.substr(sent_early_++, 1))});
  send_answers();
  return true;
}

void Replies::add_failure(const Request& request, const Error& error) {
  if (const std::lock_guard lock(complaining_); std::exchange(last_complaint_, error.what()) != error.what())
    spdlog::error("{}: a request failed: {}", export_name_, error.what());
  add(request, status_for(error));
}

void Replies::answer(uint64_t cookie, const Error* failure) {
  const Request write{.command = Command::kWrite, .cookie = cookie};
  failure != nullptr ? add_failure(write, *failure) : add(write, Status::kOk);
}

Task<> Replies::wait_until_none_is_owed() {
  return wire_->wait_until([this] { return owed_ == 0; });
}

}  // namespace varve::nbd
