// The loop's end of one client's connection: what has come, and waiting for the socket.
#pragma once

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ssl/context.hpp>

#include "base/io/descriptor.h"
#include "base/runtime/scope.h"
#include "host/nbd/wire.h"

namespace varve::nbd {

using Socket = boost::asio::generic::stream_protocol::socket;
using TlsContext = boost::asio::ssl::context;

// Between sockets and the descriptors that another process can be given. Each result is a duplicate.
Socket::protocol_type protocol_of(const Descriptor& socket);
Socket socket_from(const Descriptor& socket);
std::shared_ptr<Descriptor> share_socket(int socket);

// Calls that read throw kUnavailable once the client has gone. Cancelling one loses no input, but for skip().
class Stream {
 public:
  static constexpr size_t kMaxBuffered = 68 * kKiB;

  explicit Stream(Socket socket);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  // peek() and take() need that many bytes to be buffered, and what they return lasts until the next read.
  size_t buffered() const { return end_ - begin_; }
  Task<> buffer_at_least(size_t length);
  ByteView peek(size_t length) const;
  ByteView take(size_t length);

  // Fills the start of `room` with what has come, if anything, and returns how much that is.
  size_t read_some(std::span<uint8_t> room);
  Task<> wait_for_input();

  Task<Bytes> read(size_t length);  // At most kMaxBuffered.
  Task<> skip(uint64_t length);

  // Returns once all has been sent, or the client has gone.
  Task<> write(Bytes content);
  Task<> finish_sending();
  const std::shared_ptr<Wire>& wire() const { return wire_; }

  Task<> start_tls(TlsContext& context);

  // For a connection that changes hands: what the last stream had read and not taken, and had not sent.
  void go_on_from(Bytes input, Bytes output);
  Bytes untaken() const;

  // From now on, destroying the stream does not end the connection.
  std::shared_ptr<Descriptor> give_away();

 private:
  struct Readiness {
    bool is_awaited = false;
    Signal came;
  };

  Signal::Wait wait_for(Socket::wait_type event);
  size_t receive(std::span<uint8_t> room);
  Task<> keep_sending();
  Task<> hang_up_when_silent();

  Socket socket_;  // The wire closes it.
  std::shared_ptr<Wire> wire_;
  std::shared_ptr<Readiness> readable_ = std::make_shared<Readiness>();
  std::shared_ptr<Readiness> writable_ = std::make_shared<Readiness>();
  std::unique_ptr<uint8_t[]> input_;  // An idle client has none.
  size_t begin_ = 0;
  size_t end_ = 0;
  Bytes inherited_input_;  // Comes after that, and before the socket's.
  bool is_given_away_ = false;
  Scope tasks_;
};

}  // namespace varve::nbd
