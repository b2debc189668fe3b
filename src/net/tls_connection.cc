#include "net/tls_connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>

#include <deque>

#include "base/event_loop.h"
#include "base/scope.h"

namespace varve {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kSocketBufferSize = 256 * kKiB;  // What one system call moves, at most.
constexpr size_t kBytesInTurn = 512 * kKiB;       // Then other connections have theirs.

// In TLS 1.3 a client ends its handshake before the server has judged it. This byte says that it passed.
constexpr uint8_t kWelcome = 1;

void set_option(TcpSocket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

void tune(TcpSocket& socket) {
  boost::system::error_code broken;  // The handshake will say so.
  std::ignore = socket.non_blocking(true, broken);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 4);
}

class TlsConnection : public Connection {
 public:
  TlsConnection(TcpSocket socket, std::shared_ptr<const TlsContext> context, bool as_server, std::string whom)
      : socket_(std::move(socket)),
        context_(std::move(context)),
        session_(context_->new_session(as_server)),
        whom_(std::move(whom)) {
    tune(socket_);
    BIO* buffered = BIO_new(BIO_f_buffer());
    BIO_set_write_buffer_size(buffered, kSocketBufferSize);
    SSL_set_bio(session_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE),
                BIO_push(buffered, BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE)));
    SSL_set_read_ahead(session_.get(), 1);
    SSL_set_default_read_buffer_len(session_.get(), kSocketBufferSize);
  }

  Task<> shake_hands() {
    while (SSL_do_handshake(session()) != 1) co_await ready_to_retry();
    peer_ = TlsContext::peer_of(*session_);
    uint8_t welcome = kWelcome;
    if (SSL_is_server(session_.get()) != 0) {
      queue(Bytes::copy_of({&welcome, 1}));
    } else {
      Filling filling{{&welcome, 1}};
      co_await fill(filling);
      if (welcome != kWelcome) fail(ErrorCode::kUnavailable, "it is not a Varve node of this release");
    }
    established_ = true;
    tasks_.spawn(send_queued());
  }

  const Identity& peer() const override { return peer_.identity; }
  size_t unsent_bytes() const override { return unsent_bytes_; }

  void send(Chain message) override {
    if (failure_) return;
    const size_t size = size_of(message);
    if (size > kMaxMessageSize) return note_failure(ErrorCode::kUnavailable, "a message for it is too large");
    const auto prefix = static_cast<uint32_t>(size);
    queue(Bytes::copy_of({reinterpret_cast<const uint8_t*>(&prefix), sizeof prefix}));
    for (Bytes& piece : message) queue(std::move(piece));
  }

  // What has arrived stays in members, so a cancelled call loses nothing.
  Task<Bytes> receive() override {
    if (!message_) {
      co_await fill(size_filling_);
      if (size_ > kMaxMessageSize) fail(ErrorCode::kUnavailable, "it sent a message that is too large");
      message_filling_ = {message_.emplace(size_).span()};
    }
    co_await fill(message_filling_);
    if (context_->is_revoked(peer_)) fail(ErrorCode::kUnavailable, "its certificate was revoked");
    Bytes message = message_->share();
    message_.reset();
    size_filling_.done = 0;
    co_return message;
  }

 private:
  struct Filling {
    std::span<uint8_t> target;
    size_t done = 0;
  };

  // An error that other code left in this thread's queue would pass for the next call's.
  SSL* session() const {
    if (ERR_peek_error() != 0) ERR_clear_error();
    return session_.get();
  }

  Task<> fill(Filling& filling) {
    while (filling.done < filling.target.size()) {
      if (established_ && !failure_ && SSL_has_pending(session_.get()) == 0)
        co_await ready(TcpSocket::wait_read);
      if (failure_) std::rethrow_exception(failure_);
      const auto rest = filling.target.subspan(filling.done);
      const int result = SSL_read(session(), rest.data(), static_cast<int>(rest.size()));
      if (result > 0) {
        filling.done += result;
      } else {
        co_await ready_to_retry();
      }
    }
  }

  void queue(Bytes piece) {
    if (piece.empty()) return;
    unsent_bytes_ += piece.size();
    unsent_.push_back(std::move(piece));
    if (std::exchange(sender_idle_, false)) {
      EventLoop::current().at_end_of_turn([wake = sender_wake_] { wake.set(); });
    }
  }

  Task<> send_queued() {
    try {
      while (true) {
        for (size_t sent = 0; !unsent_.empty() && sent < kBytesInTurn;) {
          const Bytes record = next_record();
          while (SSL_write(session(), record.data(), static_cast<int>(record.size())) <= 0) {
            co_await ready_to_retry();
          }
          sent += record.size();
          unsent_bytes_ -= record.size();
        }
        while (BIO_flush(SSL_get_wbio(session_.get())) <= 0) {
          if (BIO_should_retry(SSL_get_wbio(session_.get())) == 0)
            fail(ErrorCode::kUnavailable, "it was closed");
          co_await ready(TcpSocket::wait_write);
        }
        if (!unsent_.empty()) {
          co_await ready(TcpSocket::wait_write);
          continue;
        }
        sender_idle_ = true;
        sender_wake_ = {};
        co_await sender_wake_.get();
      }
    } catch (const Error&) {
      unsent_.clear();
      unsent_bytes_ = 0;
    }
  }

  // Small pieces are gathered, since each record costs a header, a tag and a cipher's start.
  Bytes next_record() {
    if (unsent_.front().size() >= kRecordSize) return take_front(kRecordSize);
    size_t size = 0;
    while (!unsent_.empty() && size < kRecordSize) {
      const Bytes piece = take_front(kRecordSize - size);
      std::ranges::copy(piece.view(), gathered_.data() + size);
      size += piece.size();
    }
    return gathered_.share(0, size);
  }

  Bytes take_front(size_t most) {
    Bytes piece = std::move(unsent_.front());
    if (piece.size() <= most) {
      unsent_.pop_front();
      return piece;
    }
    unsent_.front() = piece.slice(most);
    return piece.slice(0, most);
  }

  Task<> ready(TcpSocket::wait_type wait) {
    const Promise<> promise;
    socket_.async_wait(wait,
                       [promise](boost::system::error_code /*the next call will tell*/) { promise.set(); });
    co_await promise.get();
    if (failure_) std::rethrow_exception(failure_);
  }

  // Waits for what an unfinished call of OpenSSL needs, or throws why it failed.
  Task<> ready_to_retry() {
    const int need = SSL_get_error(session_.get(), -1);
    if (need == SSL_ERROR_WANT_READ) return ready(TcpSocket::wait_read);
    if (need == SSL_ERROR_WANT_WRITE) return ready(TcpSocket::wait_write);
    const uint64_t error = ERR_peek_last_error();
    ERR_clear_error();
    if (const auto verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
      fail(ErrorCode::kDenied,
           fmt::format("we refuse its certificate: {}", X509_verify_cert_error_string(verdict)));
    }
    const char* reason = ERR_reason_error_string(error);
    if (reason == nullptr || ERR_GET_REASON(error) == SSL_R_UNEXPECTED_EOF_WHILE_READING) {
      fail(ErrorCode::kUnavailable, "it was closed");
    }
    if (!established_ && ERR_GET_REASON(error) > SSL_AD_REASON_OFFSET && ERR_GET_LIB(error) == ERR_LIB_SSL) {
      fail(ErrorCode::kDenied, fmt::format("it refuses our certificate: {}", reason));
    }
    fail(ErrorCode::kUnavailable, reason);
  }

  void note_failure(ErrorCode code, std::string_view why) {
    if (failure_) return;
    failure_ = std::make_exception_ptr(Error(code, "the connection with {} failed: {}", whom_, why));
    boost::system::error_code closed;
    std::ignore = socket_.shutdown(TcpSocket::shutdown_both, closed);  // Wakes whoever waits on it.
  }

  [[noreturn]] void fail(ErrorCode code, std::string_view why) {
    note_failure(code, why);
    std::rethrow_exception(failure_);
  }

  TcpSocket socket_;
  std::shared_ptr<const TlsContext> context_;
  SslPtr session_;
  std::string whom_;
  Peer peer_;
  bool established_ = false;
  std::exception_ptr failure_;

  uint32_t size_ = 0;
  Filling size_filling_{{reinterpret_cast<uint8_t*>(&size_), sizeof size_}};
  std::optional<Buffer> message_;
  Filling message_filling_;

  std::deque<Bytes> unsent_;
  size_t unsent_bytes_ = 0;
  Buffer gathered_{kRecordSize};
  bool sender_idle_ = false;
  Promise<> sender_wake_;
  Scope tasks_;
};

}  // namespace

Task<std::unique_ptr<Connection>> secure(TcpSocket socket, std::shared_ptr<const TlsContext> context,
                                         bool as_server, std::string whom) {
  auto connection =
      std::make_unique<TlsConnection>(std::move(socket), std::move(context), as_server, std::move(whom));
  co_await connection->shake_hands();
  co_return connection;
}

}  // namespace varve
