#include "host/nbd/stream.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/runtime/event_loop.h"
#include "base/util/error.h"

namespace varve::nbd {
namespace {

// The input buffer that a loop's clients pass on to each other.
thread_local std::unique_ptr<uint8_t[]> spare_input;

// A client that has read nothing for this long is taken to have stopped.
constexpr Duration kReaderPatience = 200ms;

// A client whose machine has answered nothing for this long has crashed, or is cut off.
constexpr Duration kLongestSilence = 45s;
constexpr int kSecondsBetweenProbes = 10;

void probe_when_idle(int socket) {
  const auto set = [&](int level, int name, int value) {
    ::setsockopt(socket, level, name, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kSecondsBetweenProbes);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kSecondsBetweenProbes);
}

}  // namespace

Socket::protocol_type protocol_of(const Descriptor& socket) {
  int family = 0;
  socklen_t size = sizeof family;
  if (::getsockopt(socket.number(), SOL_SOCKET, SO_DOMAIN, &family, &size) != 0) throw_errno("a bad socket");
  return {family, 0};
}

Socket socket_from(const Descriptor& socket) {
  return {EventLoop::current().context(), protocol_of(socket), socket.duplicate()};
}

std::shared_ptr<Descriptor> share_socket(int socket) {
  const int number = ::fcntl(socket, F_DUPFD_CLOEXEC, 0);
  if (number < 0) throw_errno("cannot share a socket");
  return Descriptor::adopt(number, "a socket");
}

Stream::Stream(Socket socket)
    : socket_(std::move(socket)), wire_(std::make_shared<Wire>(socket_.native_handle())) {
  socket_.native_non_blocking(true);
  tasks_.spawn(keep_sending());
  if (wire_->is_tcp()) tasks_.spawn(hang_up_when_silent());
}

// The kernel would wait a quarter of an hour for replies to be acknowledged. TCP_USER_TIMEOUT shortens that,
// but also ends a client that is only paused.
Task<> Stream::hang_up_when_silent() {
  probe_when_idle(socket_.native_handle());
  while (wire_->silence() < kLongestSilence) co_await sleep_for(5s);
  if (is_given_away_) co_return;
  spdlog::warn("dropped an NBD client whose machine has stopped answering");
  wire_->hang_up();
}

Stream::~Stream() {
  boost::system::error_code ignored;
  std::ignore = socket_.release(ignored);
  if (!is_given_away_) wire_->hang_up();
}

void Stream::go_on_from(Bytes input, Bytes output) {
  inherited_input_ = std::move(input);
  wire_->queue({.body = std::move(output)});
  wire_->send(Wire::Sender::kBrief);
}

Bytes Stream::untaken() const { return flatten({Bytes::copy_of(peek(buffered())), inherited_input_}); }

std::shared_ptr<Descriptor> Stream::give_away() {
  std::shared_ptr<Descriptor> socket = share_socket(socket_.native_handle());
  is_given_away_ = true;
  return socket;
}

size_t Stream::receive(std::span<uint8_t> room) {
  if (inherited_input_.empty()) return wire_->receive(room);
  const size_t count = std::min(room.size(), inherited_input_.size());
  copy_bytes(inherited_input_.view().first(count), room.data());
  inherited_input_ = count < inherited_input_.size() ? inherited_input_.slice(count) : Bytes();
  return count;
}

Signal::Wait Stream::wait_for(Socket::wait_type event) {
  const std::shared_ptr<Readiness>& readiness = event == Socket::wait_read ? readable_ : writable_;
  if (!std::exchange(readiness->is_awaited, true)) {
    socket_.async_wait(event, [readiness](boost::system::error_code /*shown_by_the_next_call*/) {
      readiness->is_awaited = false;
      readiness->came.notify();
    });
  }
  return readiness->came.wait();
}

Task<> Stream::wait_for_input() {
  if (buffered() == 0 && input_) spare_input = std::move(input_);
  if (inherited_input_.empty() && !wire_->has_decrypted_input()) co_await wait_for(Socket::wait_read);
}

// It waits even if more may have come, so that other clients have their turn.
Task<> Stream::buffer_at_least(size_t length) {
  invariant(length <= kMaxBuffered, "what is awaited fits the buffer");
  while (buffered() < length) {
    co_await wait_for_input();
    if (!input_) input_ = std::move(spare_input);
    if (!input_) input_ = std::make_unique_for_overwrite<uint8_t[]>(kMaxBuffered);
    std::memmove(input_.get(), input_.get() + begin_, buffered());
    end_ -= std::exchange(begin_, 0);
    end_ += receive({input_.get() + end_, kMaxBuffered - end_});
  }
}

ByteView Stream::peek(size_t length) const {
  invariant(length <= buffered(), "what is taken is buffered");
  return length == 0 ? ByteView() : ByteView(input_.get() + begin_, length);
}

ByteView Stream::take(size_t length) {
  const ByteView taken = peek(length);
  begin_ += length;
  return taken;
}

size_t Stream::read_some(std::span<uint8_t> room) {
  if (buffered() == 0) return receive(room);
  return copy_bytes(take(std::min(room.size(), buffered())), room.data()) - room.data();
}

Task<Bytes> Stream::read(size_t length) {
  co_await buffer_at_least(length);
  co_return Bytes::copy_of(take(length));
}

Task<> Stream::skip(uint64_t length) {
  while (length > 0) {
    co_await buffer_at_least(1);
    length -= take(std::min<uint64_t>(length, buffered())).size();
  }
}

Task<> Stream::write(Bytes content) {
  wire_->queue({.body = std::move(content)});
  wire_->send(Wire::Sender::kBrief);
  return finish_sending();
}

Task<> Stream::finish_sending() {
  return wire_->wait_until([this] { return wire_->unsent_replies() == 0; });
}

Task<> Stream::keep_sending() {
  while (true) {
    co_await wire_->wait_until_full();
    {
      Scope shedding;
      shedding.spawn([this]() -> Task<> {
        while (true) {
          co_await sleep_for(kReaderPatience);
          wire_->shed_reads();
        }
      });
      co_await wait_for(Socket::wait_write);
    }
    wire_->resume();
  }
}

Task<> Stream::start_tls(TlsContext& context) {
  // Otherwise bytes sent in the clear would pass for bytes from the authenticated client.
  if (buffered() > 0) throw Error(ErrorCode::kUsage, "the client sent more before starting TLS");
  while (true) {
    const Wire::Wants wants = wire_->shake_hands(context.native_handle());
    if (wants == Wire::Wants::kNothing) co_return;
    co_await wait_for(wants == Wire::Wants::kInput ? Socket::wait_read : Socket::wait_write);
  }
}

}  // namespace varve::nbd
