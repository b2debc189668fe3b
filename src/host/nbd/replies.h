// The replies that one client is owed, and their form. Any thread may give one.
#pragma once

#include "host/nbd/export.h"
#include "host/nbd/protocol.h"
#include "host/nbd/wire.h"

namespace varve::nbd {

struct Request {
  uint16_t flags = 0;
  Command command{};
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
};

inline bool changes_content(Command command) {
  return command == Command::kWrite || command == Command::kTrim || command == Command::kWriteZeroes;
}

class Replies : public Writer {
 public:
  // `sent_early` is as in ClientState.
  Replies(std::shared_ptr<Wire> wire, std::string export_name, bool are_structured, uint8_t sent_early)
      : wire_(std::move(wire)),
        export_name_(std::move(export_name)),
        are_structured_(are_structured),
        sent_early_(sent_early) {}

  // Each request that is expected gets one reply, which waits for a send.
  void expect(const Request& request);
  void add(const Request& request, Status status, Bytes body = {});
  void add_read(const Request& request, Bytes content);  // From the wire's source.
  void add_failure(const Request& request, const Error& error);
  void answer(uint64_t cookie, const Error* failure) override;

  void send_answers() override { wire_->send(Wire::Sender::kBrief); }
  void send_patiently() { wire_->send(Wire::Sender::kPatient); }

  // On the loop.
  bool is_any_owed() const { return owed_ > 0; }
  bool is_change_owed() const { return changes_owed_ > 0; }
  Task<> wait_until_none_is_owed();

  // While none is owed: sends a byte of the reply to `next`, if one is left that is certain. Those are the
  // magic number, and the zeros that any status begins with, or the flags of a structured reply.
  static constexpr size_t kMostEarlyBytes = sizeof kSimpleReplyMagic + sizeof(Status) - 1;
  bool send_byte_early(Command next);
  uint8_t sent_early() const { return sent_early_; }

 private:
  bool is_structured(Command command) const {
    return are_structured_ && (command == Command::kRead || command == Command::kBlockStatus);
  }
  void queue(const Request& request, Status status, Wire::Reply reply);

  const std::shared_ptr<Wire> wire_;
  const std::string export_name_;
  const bool are_structured_;
  std::atomic<uint8_t> sent_early_;
  std::atomic<size_t> owed_ = 0;
  std::atomic<size_t> changes_owed_ = 0;
  std::mutex complaining_;  // Guards the next.
  std::string last_complaint_;
};

}  // namespace varve::nbd
