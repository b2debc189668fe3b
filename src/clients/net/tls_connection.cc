#include "clients/net/tls_connection.h"

#include <netinet/tcp.h>

#include <deque>

#include "base/runtime/event_loop.h"
#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "clients/net/crawl.h"
#include "clients/net/tls_link.h"

namespace varve {
namespace {

using Need = TlsSession::Need;

// Below this size, two wake-ups and moving the bytes to another core cost more than they spare the loop.
constexpr size_t kOffLoopSize = 768 * kKiB;

// What is sent in one go. The other direction waits that long.
constexpr size_t kPortionSize = 512 * kKiB;

// Less waits for the end of the turn, to share a system call. If more did, the next process would idle while
// this one prepares other messages, and all writes would travel in one convoy.
constexpr size_t kWorthSendingNow = 12 * kKiB;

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
        session_(*context_, descriptor_, as_server),
        whom_(std::move(whom)) {
    tune(socket_);
  }

  Task<> shake_hands(bool as_server) {
    co_await finish(0, [&] { return session_.shake_hands(); });
    peer_ = session_.peer();
    uint8_t welcome = kWelcome;
    if (as_server) {
      queue(Bytes::copy_of({&welcome, 1}));
    } else {
      TlsSession::Filling filling{{&welcome, 1}};
      co_await finish(0, [&] { return session_.read(filling); });
      if (welcome != kWelcome) fail(ErrorCode::kUnavailable, "it is not a Varve node of this release");
    }
    tasks_.spawn(send_queued());
  }

  const Identity& peer() const override { return peer_; }
  size_t unsent_bytes() const override { return unsent_bytes_; }

  Resending resending() const override { return resending_of(descriptor_); }
  Instant crawled_at() const override { return std::max(in_.moved_at(), out_.moved_at()); }

  std::shared_ptr<WireLink> into_link() override {
    tasks_.cancel();
    return make_tls_link(std::move(socket_), std::move(session_), context_, whom_);
  }

  void send(Chain message) override {
    if (failure_) return;
    const size_t size = size_of(message);
    if (size > kMaxMessageSize) return note_failure(ErrorCode::kUnavailable, "a message for it is too large");
    const auto prefix = static_cast<uint32_t>(size);
    queue(Bytes::copy_of({reinterpret_cast<const uint8_t*>(&prefix), sizeof prefix}));
    for (Bytes& piece : message) queue(std::move(piece));
    if (unsent_bytes_ >= kWorthSendingNow && portion_bytes_ == 0 && !lent_) send_now();
  }

  // What has arrived stays in members, so a cancelled call loses nothing.
  Task<Bytes> receive() override {
    if (!message_) {
      while (lent_) co_await returned_.wait();
      if (!failure_ && size_filling_.missing() > 0 && !session_.has_input()) co_await ready(Need::kReadable);
      co_await finish(0, [&] { return session_.read(size_filling_); });
      if (size_ > kMaxMessageSize) fail(ErrorCode::kUnavailable, "it sent a message that is too large");
      message_filling_ = {message_.emplace(size_).span()};
    }
    co_await finish(message_filling_.missing(), [&] { return session_.read(message_filling_); });
    in_.note(0);
    if (context_->is_revoked(peer_)) fail(ErrorCode::kUnavailable, "its certificate was revoked");
    Bytes message = message_->share();
    message_.reset();
    size_filling_.done = 0;
    co_return message;
  }

 private:
  // Repeats a call of the session until it is done. `size` is how many bytes it moves.
  template <class Call>
  Task<> finish(size_t size, Call call) {
    while (true) {
      while (lent_) co_await returned_.wait();
      if (failure_) std::rethrow_exception(failure_);
      Need need{};
      try {
        need = size < kOffLoopSize ? call() : co_await lend(call);
      } catch (const Error& error) {
        fail(error.code(), error.what());
      }
      if (need == Need::kNothing) co_return;
      if (need == Need::kWritable) out_.note(unsent_bytes_);
      if (need == Need::kReadable && message_) in_.note(message_filling_.missing());
      co_await ready(need);
    }
  }

  template <class Call>
  Task<Need> lend(Call call) {
    lent_ = true;
    const Defer take_back([this] {
      lent_ = false;
      returned_.notify();
    });
    co_return co_await offload(Pool::kBlocking, call);
  }

  Task<> ready(Need need) {
    const Promise<> promise;
    socket_.async_wait(need == Need::kReadable ? TcpSocket::wait_read : TcpSocket::wait_write,
                       [promise](boost::system::error_code /*the next call will tell*/) { promise.set(); });
    return promise.get();
  }

  void queue(Bytes piece) {
    if (piece.empty()) return;
    unsent_bytes_ += piece.size();
    unsent_.push_back(std::move(piece));
    if (std::exchange(sender_idle_, false)) {
      EventLoop::current().at_end_of_turn([wake = sender_wake_] { wake.set(); });
    }
  }

  void fill_portion() {
    for (; !unsent_.empty() && portion_bytes_ < kPortionSize; unsent_.pop_front())
      portion_bytes_ += portion_.emplace_back(std::move(unsent_.front())).size();
  }

  void end_portion() {
    unsent_bytes_ -= std::exchange(portion_bytes_, 0);
    if (unsent_bytes_ == 0) out_.note(0);
  }

  // send_queued() has been woken, and finishes what this leaves.
  void send_now() {
    fill_portion();
    try {
      if (portion_bytes_ < kOffLoopSize && session_.write(portion_) == Need::kNothing) end_portion();
    } catch (const Error& error) {
      note_failure(error.code(), error.what());
    }
  }

  Task<> send_queued() {
    try {
      while (true) {
        fill_portion();
        co_await finish(portion_bytes_, [&] { return session_.write(portion_); });
        end_portion();
        sender_idle_ = unsent_.empty();
        sender_wake_ = {};
        co_await (sender_idle_ ? sender_wake_.get() : yield());
      }
    } catch (const Error&) {
      unsent_.clear();
      portion_.clear();
      unsent_bytes_ = 0;
    }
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
  int descriptor_ = socket_.native_handle();
  std::shared_ptr<const TlsContext> context_;
  TlsSession session_;
  bool lent_ = false;  // Another thread has the session.
  Signal returned_;
  std::string whom_;
  Identity peer_;
  std::exception_ptr failure_;

  uint32_t size_ = 0;
  TlsSession::Filling size_filling_{{reinterpret_cast<uint8_t*>(&size_), sizeof size_}};
  std::optional<Buffer> message_;
  TlsSession::Filling message_filling_;
  Crawl in_;
  Crawl out_;

  std::deque<Bytes> unsent_;
  std::deque<Bytes> portion_;  // Taken from its front, and being sent.
  size_t portion_bytes_ = 0;
  size_t unsent_bytes_ = 0;  // Of both.
  bool sender_idle_ = false;
  Promise<> sender_wake_;
  Scope tasks_;
};

}  // namespace

Connection::Resending resending_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_retransmits > 0, info.tcpi_total_retrans};
}

Task<std::unique_ptr<Connection>> secure(TcpSocket socket, std::shared_ptr<const TlsContext> context,
                                         bool as_server, std::string whom) {
  auto connection =
      std::make_unique<TlsConnection>(std::move(socket), std::move(context), as_server, std::move(whom));
  co_await connection->shake_hands(as_server);
  co_return connection;
}

}  // namespace varve
