#include "host/service/local_link.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "base/runtime/event_loop.h"
#include "base/runtime/sync.h"
#include "base/util/error.h"

namespace varve::service {
namespace {

using Watched = boost::asio::posix::stream_descriptor;

// A parcel is a packet with its sizes, and then packets with its bytes and files.
struct Sizes {
  uint64_t bytes = 0;
  uint64_t files = 0;
};

constexpr size_t kPacketBytes = 64 * kKiB;
constexpr size_t kPacketFiles = 200;
constexpr size_t kRefusalsAtOnce = 64;
constexpr timeval kQueuePatience{.tv_sec = 10};

struct alignas(cmsghdr) Control {
  std::array<char, CMSG_SPACE(sizeof(ucred)) + CMSG_SPACE(kPacketFiles * sizeof(int))> room{};
};

std::shared_ptr<Descriptor> open_socket(int flags) {
  const int socket = ::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0);
  if (socket < 0) throw_errno("cannot make a socket");
  return Descriptor::adopt(socket, "a socket");
}

// `call` is bind or connect.
int call_with_name(decltype(&::connect) call, const Descriptor& socket, const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return call(socket.number(), reinterpret_cast<sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + 1 + length);
}

Task<> wait_for(Watched& socket, Watched::wait_type event) {
  const Promise<> came;
  socket.async_wait(event, [came](boost::system::error_code /*shown_by_the_next_call*/) { came.set(); });
  return came.get();
}

ucred credentials_at(int socket) {
  ucred other{};
  socklen_t size = sizeof other;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &other, &size) != 0) throw_errno("cannot tell who it is");
  return other;
}

[[noreturn]] void throw_gone() { throw Error(ErrorCode::kUnavailable, "the other splitter has gone"); }

}  // namespace

std::shared_ptr<Descriptor> LocalLink::listen(const std::string& name) {
  std::shared_ptr<Descriptor> socket = open_socket(SOCK_NONBLOCK);
  if (call_with_name(::bind, *socket, name) != 0 || ::listen(socket->number(), SOMAXCONN) != 0)
    throw_errno("cannot listen for a successor");
  return socket;
}

Task<std::unique_ptr<LocalLink>> LocalLink::accept(std::shared_ptr<Descriptor> listener) {
  Watched watched(EventLoop::current().context(), listener->duplicate());
  for (size_t refused = 0;;) {
    const int number = ::accept4(listener->number(), nullptr, nullptr, SOCK_CLOEXEC);
    if (number < 0) {
      if (errno != EAGAIN) throw_errno("cannot accept a successor");
      co_await wait_for(watched, Watched::wait_read);
      continue;
    }
    auto link = std::make_unique<LocalLink>(number);
    if (const ucred caller = credentials_at(number); caller.uid == ::geteuid()) {
      link->hold_peer(caller.pid);
      co_return link;
    }
    if (refused == 0)
      spdlog::warn("refused a connection: only its own user may replace or bypass a splitter");
    if (++refused % kRefusalsAtOnce == 0) co_await sleep_for(1ms);  // The volumes share this thread.
  }
}

std::unique_ptr<LocalLink> LocalLink::connect(const std::string& name) {
  const std::shared_ptr<Descriptor> socket = open_socket(0);
  // The kernel then says who sent each packet. Other users may have filled the queue, so this waits its turn.
  constexpr int kOn = 1;
  if (::setsockopt(socket->number(), SOL_SOCKET, SO_PASSCRED, &kOn, sizeof kOn) != 0 ||
      ::setsockopt(socket->number(), SOL_SOCKET, SO_SNDTIMEO, &kQueuePatience, sizeof kQueuePatience) != 0)
    throw_errno("cannot set up a socket");
  if (call_with_name(::connect, *socket, name) != 0) {
    if (errno != ECONNREFUSED) throw_errno("cannot reach the running splitter");
    return nullptr;
  }
  // The process id here is of whoever first listened. A door is handed on, so that may have ended long ago.
  if (const uid_t user = credentials_at(socket->number()).uid; user != ::geteuid()) {
    throw Error(ErrorCode::kDenied, "only its own user may replace a splitter, and these run as {} and {}",
                user, ::geteuid());
  }
  return std::make_unique<LocalLink>(socket->duplicate());
}

LocalLink::LocalLink(int socket) : socket_(EventLoop::current().context(), socket) {}

// A process closes its end before its id is free. So if that is still open, the right one is held.
void LocalLink::hold_peer(pid_t id) {
  HeldProcess process(id);
  if (!has_peer_gone()) peer_ = std::move(process);
}

bool LocalLink::has_peer_gone() {
  pollfd state{.fd = socket_.native_handle()};
  return ::poll(&state, 1, 0) > 0;
}

Task<> LocalLink::send(Parcel parcel) {
  const Sizes sizes{parcel.message.size(), parcel.files.size()};
  co_await send_packet({reinterpret_cast<const uint8_t*>(&sizes), sizeof sizes}, {});
  for (size_t at = 0; at < sizes.bytes; at += kPacketBytes)
    co_await send_packet(parcel.message.view().subspan(at, std::min(kPacketBytes, sizes.bytes - at)), {});
  const std::array<uint8_t, 1> filler{};
  for (size_t at = 0; at < sizes.files; at += kPacketFiles)
    co_await send_packet(filler,
                         std::span(parcel.files).subspan(at, std::min(kPacketFiles, sizes.files - at)));
}

Task<Parcel> LocalLink::receive() {
  Sizes sizes;
  OpenFiles files;
  co_await receive_packet({reinterpret_cast<uint8_t*>(&sizes), sizeof sizes}, files);
  Buffer message(sizes.bytes);
  for (size_t at = 0; at < sizes.bytes;) at += co_await receive_packet(message.span().subspan(at), files);
  std::array<uint8_t, 1> filler{};
  while (files.size() < sizes.files) co_await receive_packet(filler, files);
  co_return Parcel{message.share(), std::move(files)};
}

Task<> LocalLink::send_packet(ByteView bytes, std::span<const std::shared_ptr<Descriptor>> files) {
  iovec content{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  msghdr packet{.msg_iov = &content, .msg_iovlen = 1};
  Control control;
  if (!files.empty()) {
    std::vector<int> numbers;
    for (const auto& file : files) numbers.push_back(file->number());
    const size_t size = numbers.size() * sizeof(int);
    packet.msg_control = &control;
    packet.msg_controllen = CMSG_SPACE(size);
    cmsghdr* header = CMSG_FIRSTHDR(&packet);
    header->cmsg_len = CMSG_LEN(size);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), numbers.data(), size);
  }
  while (::sendmsg(socket_.native_handle(), &packet, MSG_NOSIGNAL | MSG_DONTWAIT) < 0) {
    if (errno == EPIPE || errno == ECONNRESET) throw_gone();
    if (errno != EAGAIN) throw_errno("cannot write to the other splitter");
    co_await wait_for(socket_, Watched::wait_write);
  }
}

Task<size_t> LocalLink::receive_packet(std::span<uint8_t> room, OpenFiles& files) {
  iovec content{room.data(), room.size()};
  Control control;
  msghdr packet{
      .msg_iov = &content, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  ssize_t count = 0;
  // A reset is reported once, ahead of what the other sent before it went.
  while ((count = ::recvmsg(socket_.native_handle(), &packet, MSG_CMSG_CLOEXEC | MSG_DONTWAIT)) < 0) {
    if (errno == ECONNRESET) continue;
    if (errno != EAGAIN) throw_errno("cannot read from the other splitter");
    co_await wait_for(socket_, Watched::wait_read);
  }
  if (count == 0) throw_gone();
  ucred sender{};
  for (cmsghdr* header = CMSG_FIRSTHDR(&packet); header != nullptr; header = CMSG_NXTHDR(&packet, header)) {
    if (header->cmsg_type == SCM_CREDENTIALS) std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
    if (header->cmsg_type != SCM_RIGHTS) continue;
    std::vector<int> numbers((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(header), numbers.size() * sizeof(int));
    for (const int number : numbers) files.push_back(Descriptor::adopt(number, "an inherited file"));
  }
  if ((packet.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0)
    throw Error(ErrorCode::kFailed, "cannot take the other splitter's files: too many are open");
  if (peer_.id() == 0 && sender.pid != 0) hold_peer(sender.pid);
  co_return count;
}

}  // namespace varve::service
