// One TLS session on a non-blocking socket. No call waits, and any thread may make them, one at a time.
#pragma once

#include <deque>

#include "clients/net/key_renewal.h"
#include "clients/net/tls_context.h"

namespace varve {

// Calls throw kDenied if either side rejects the other's certificate, and otherwise kUnavailable.
class TlsSession {
 public:
  // What the socket must become before an unfinished call is made again.
  enum class Need : uint8_t { kNothing, kReadable, kWritable };

  struct Filling {
    std::span<uint8_t> target;
    size_t done = 0;
    size_t missing() const { return target.size() - done; }
  };

  TlsSession(const TlsContext& context, int socket, bool as_server, KeyRenewal renewal = KeyRenewal());

  Need shake_hands();
  Identity peer() const { return TlsContext::peer_of(*ssl_); }

  Need read(Filling& filling);
  bool has_input() const;

  // Sends `pieces`, and removes what it has taken of them.
  Need write(std::deque<Bytes>& pieces);

  // Takes all of `content` at once. It is sent by flush().
  void queue(ByteView content);
  Need flush();
  size_t unsent_bytes() const { return gathered_.size() + output_->size() - sent_; }

  uint64_t keys_renewed() const { return renewal_.renewed(); }

 private:
  SSL* ssl() const;
  void seal(ByteView record);
  Need send_output();
  Need need_or_throw();

  int socket_;
  std::string gathered_;  // Less than a record.

  // OpenSSL writes here, and so never waits. If it waited in a key update it would not read either, and two
  // sides that did so would wait for each other.
  std::unique_ptr<std::string> output_ = std::make_unique<std::string>();
  size_t sent_ = 0;

  SslPtr ssl_;
  KeyRenewal renewal_;
};

}  // namespace varve
