#include "host/nbd/wire.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/runtime/background.h"
#include "base/util/defer.h"
#include "base/util/error.h"

namespace varve::nbd {
namespace {

constexpr size_t kMaxPieces = 128;
constexpr size_t kPieceReadAgain = 64 * kKiB;

// A client that is reading makes room within this, and the loop need not hear of it.
constexpr int kPatienceMs = 2;

bool has_room(int socket) {
  pollfd state{.fd = socket, .events = POLLOUT};
  return ::poll(&state, 1, 0) > 0;
}

}  // namespace

Wire::~Wire() { ::close(socket_); }

void Wire::queue(Reply reply) {
  const std::lock_guard lock(mutex_);
  queued_.push_back(std::move(reply));
  ++unsent_;
}

void Wire::send(Sender sender) {
  std::unique_lock lock(mutex_);
  for (bool is_first = true; state_ == State::kIdle && !is_stopped_ && unsent_ > 0; is_first = false) {
    if (sender == Sender::kBrief && (!is_first || has_shed_reads())) {
      send_on_worker();
      break;
    }
    state_ = State::kSending;
    gather_queued();
    lock.unlock();
    pollfd room{.fd = socket_, .events = POLLOUT};
    const bool goes_on = send_some() || (sender == Sender::kPatient && ::poll(&room, 1, kPatienceMs) > 0);
    lock.lock();
    state_ = goes_on ? State::kIdle : State::kFull;
    if (!goes_on) wake_loop();
  }
  lock.unlock();
  if (watchers_ > 0) wake_loop();
}

void Wire::gather_queued() {
  for (Reply& reply : queued_) leaving_.push_back(std::move(reply));
  queued_.clear();
}

// Returns false if the socket is full.
bool Wire::send_some() {
  if (Reply& first = leaving_.front(); first.shed > 0 && first.body.empty() && !is_broken_) {
    try {
      read_again(first, kPieceReadAgain);
      if (first.shed == 0) --shed_replies_;
    } catch (const Error&) {  // It is too late for an error reply.
      is_broken_ = true;
      ::shutdown(socket_, SHUT_RDWR);
    }
  }
  std::array<iovec, kMaxPieces> pieces;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t count = 0;
  size_t skipped = sent_of_first_;
  for (const Reply& reply : leaving_.all().first(std::min(leaving_.size(), kMaxPieces / 2))) {
    for (ByteView piece : {ByteView(reply.head).first(reply.head_size), reply.body.view()}) {
      const size_t gone = std::min(skipped, piece.size());
      skipped -= gone;
      if (gone < piece.size()) pieces.at(count++) = {const_cast<uint8_t*>(&piece[gone]), piece.size() - gone};
    }
    if (reply.shed > 0) break;
  }
  const ssize_t sent = is_broken_ ? -1 : write_pieces(std::span(pieces).first(count));
  if (sent < 0) {
    drop_all();
    return true;
  }
  for (sent_of_first_ += sent; !leaving_.empty(); --unsent_) {
    Reply& first = leaving_.front();
    const size_t size = first.head_size + first.body.size();
    if (sent_of_first_ < size) break;
    sent_of_first_ -= size;
    if (first.shed > 0) {
      first = {.read_from = first.read_from.value_or(0) + first.body.size(), .shed = first.shed};
      break;
    }
    leaving_.take_front();
  }
  return sent > 0 || leaving_.empty();
}

void Wire::drop_all() {
  is_broken_ = true;
  unsent_ -= leaving_.size();
  shed_replies_ = 0;
  leaving_.clear();
  sent_of_first_ = 0;
}

void Wire::read_again(Reply& reply, size_t at_most) const {
  Buffer piece(std::min(reply.shed, at_most));
  source_->read(reply.read_from.value_or(0), piece.span());
  reply.shed -= piece.size();
  reply.body = piece.share();
}

void Wire::shed_reads() {
  const std::lock_guard lock(mutex_);
  invariant(state_ == State::kFull, "nobody sends what is shed");
  gather_queued();
  for (Reply& reply : leaving_.all()) {
    if (!reply.read_from || reply.body.empty()) continue;
    const size_t gone =
        &reply == &leaving_.front() ? std::max(sent_of_first_, reply.head_size) - reply.head_size : 0;
    sent_of_first_ -= gone;
    if (reply.shed == 0) ++shed_replies_;
    *reply.read_from += gone;
    reply.shed += std::exchange(reply.body, {}).size() - gone;
  }
}

// Returns 0 if the socket is full, and -1 if the client has gone.
ssize_t Wire::write_pieces(std::span<iovec> pieces) {
  if (!tls_) {
    const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
    const ssize_t sent = ::sendmsg(socket_, &message, MSG_NOSIGNAL);
    return sent < 0 && errno == EAGAIN ? 0 : sent;
  }
  ssize_t total = 0;
  for (const iovec& piece : pieces) {
    for (size_t done = 0, sent = 0; done < piece.iov_len; done += sent, total += static_cast<ssize_t>(sent)) {
      const std::lock_guard lock(tls_mutex_);
      // Each call sends one record. OpenSSL reads nothing while a new key waits for room.
      if (renewal_.is_due_before(1) && has_room(socket_)) renewal_.renew(tls_.get());
      ERR_clear_error();
      if (SSL_write_ex(tls_.get(), static_cast<char*>(piece.iov_base) + done, piece.iov_len - done, &sent) !=
          1)
        return SSL_get_error(tls_.get(), 0) == SSL_ERROR_WANT_WRITE ? total : -1;
    }
  }
  return total;
}

void Wire::send_on_worker() {
  home_.submit(Pool::kBlocking, [self = shared_from_this()] { self->send(Sender::kPatient); });
}

void Wire::wake_loop() {
  home_.post([self = shared_from_this()] { self->changed_.notify(); });
}

size_t Wire::receive(std::span<uint8_t> room) {
  if (!tls_) {
    const ssize_t count = ::recv(socket_, room.data(), room.size(), 0);
    if (count > 0) return count;
    if (count < 0 && errno == EAGAIN) return 0;
  } else {
    const std::lock_guard lock(tls_mutex_);
    ERR_clear_error();
    size_t count = 0;
    if (SSL_read_ex(tls_.get(), room.data(), room.size(), &count) == 1) return count;
    const int reason = SSL_get_error(tls_.get(), 0);
    if (reason == SSL_ERROR_WANT_READ || reason == SSL_ERROR_WANT_WRITE) return 0;
  }
  throw Error(ErrorCode::kUnavailable, "the client has gone");
}

bool Wire::has_decrypted_input() {
  if (!tls_) return false;
  const std::lock_guard lock(tls_mutex_);
  return SSL_pending(tls_.get()) > 0;
}

Wire::Peer Wire::peer() const {
  pollfd state{.fd = socket_, .events = POLLRDHUP};
  ::poll(&state, 1, 0);
  if (is_broken_ || (state.revents & (POLLHUP | POLLERR)) != 0) return Peer::kGone;
  return (state.revents & POLLRDHUP) != 0 ? Peer::kSilent : Peer::kOpen;
}

bool Wire::is_tcp() const {
  int family = 0;
  socklen_t size = sizeof family;
  if (::getsockopt(socket_, SOL_SOCKET, SO_DOMAIN, &family, &size) != 0) throw_errno("a bad socket");
  return family != AF_UNIX;
}

bool Wire::is_all_delivered() const {
  if (unsent_ > 0) return false;
  int unacknowledged = 0;
  if (::ioctl(socket_, SIOCOUTQ, &unacknowledged) != 0) throw_errno("a bad socket");
  return unacknowledged == 0;
}

// The probes are those of an idle connection, or of a full one. The latest may still be on its way.
Duration Wire::silence() const {
  tcp_info state{};
  socklen_t size = sizeof state;
  if (::getsockopt(socket_, IPPROTO_TCP, TCP_INFO, &state, &size) != 0) throw_errno("a bad socket");
  const bool is_overdue = state.tcpi_retransmits > 0 || state.tcpi_probes > 1;
  return std::chrono::milliseconds(is_overdue ? state.tcpi_last_ack_recv : 0);
}

Task<> Wire::wait_until_full() {
  const auto is_full = [this] {
    const std::lock_guard lock(mutex_);
    return state_ == State::kFull;
  };
  while (!is_full()) co_await changed_.wait();
}

void Wire::resume() {
  const std::lock_guard lock(mutex_);
  state_ = State::kIdle;
  send_on_worker();
}

Task<> Wire::wait_until(std::function<bool()> is_so) {
  ++watchers_;
  const Defer leave([this] { --watchers_; });
  while (!is_so()) co_await changed_.wait();
}

Wire::Wants Wire::shake_hands(SSL_CTX* context) {
  const std::lock_guard lock(tls_mutex_);
  ERR_clear_error();
  if (!tls_) {
    tls_.reset(SSL_new(context));
    invariant(tls_ && SSL_set_fd(tls_.get(), socket_) == 1, "there is memory for TLS");
    SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                 SSL_MODE_RELEASE_BUFFERS);
  }
  const int reason = SSL_get_error(tls_.get(), SSL_accept(tls_.get()));
  if (reason == SSL_ERROR_NONE) return Wants::kNothing;
  if (reason == SSL_ERROR_WANT_READ) return Wants::kInput;
  if (reason == SSL_ERROR_WANT_WRITE) return Wants::kRoom;
  const char* text = ERR_reason_error_string(ERR_peek_error());
  throw Error(ErrorCode::kDenied, "TLS failed: {}", text != nullptr ? text : "the client has gone");
}

void Wire::hang_up() {
  const bool was_broken = is_broken_.exchange(true);
  if (tls_ && !was_broken) {
    // The protocol asks for our closing alert, and nothing is gained by waiting for the client's.
    const std::lock_guard lock(tls_mutex_);
    SSL_shutdown(tls_.get());
    ERR_clear_error();
  }
  ::shutdown(socket_, SHUT_RDWR);
}

Task<Bytes> Wire::take_unsent() {
  co_await wait_until([this] {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    return state_ != State::kSending;
  });
  if (unsent_ == 0) co_return Bytes();
  co_return co_await in_background([self = shared_from_this()] {
    std::unique_lock lock(self->mutex_);
    self->gather_queued();
    Fifo<Reply> replies = std::exchange(self->leaving_, {});
    const size_t gone = self->sent_of_first_;
    lock.unlock();
    Chain pieces;
    for (Reply& reply : replies.all()) {
      pieces.push_back(Bytes::copy_of(ByteView(reply.head).first(reply.head_size)));
      pieces.push_back(reply.body);
      if (reply.shed == 0) continue;
      Reply rest{.read_from = reply.read_from.value_or(0) + reply.body.size(), .shed = reply.shed};
      self->read_again(rest, SIZE_MAX);
      pieces.push_back(std::move(rest.body));
    }
    return flatten(pieces).slice(gone);
  });
}

}  // namespace varve::nbd
