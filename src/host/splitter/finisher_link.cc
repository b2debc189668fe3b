#include "host/splitter/finisher_link.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace varve::splitter {
namespace {

constexpr size_t kMostFiles = 3;
constexpr size_t kLongestPacket = 16 * kKiB;

struct alignas(cmsghdr) Rights {
  std::array<char, CMSG_SPACE(kMostFiles * sizeof(int))> room{};
};

}  // namespace

void send_packet(int socket, ByteView content, std::initializer_list<int> files) {
  invariant(files.size() <= kMostFiles, "a packet has few files");
  iovec bytes{const_cast<uint8_t*>(content.data()), content.size()};
  msghdr packet{.msg_iov = &bytes, .msg_iovlen = 1};
  Rights rights;
  if (const size_t size = files.size() * sizeof(int); size > 0) {
    packet.msg_control = &rights;
    packet.msg_controllen = CMSG_SPACE(size);
    cmsghdr* header = CMSG_FIRSTHDR(&packet);
    *header = {.cmsg_len = CMSG_LEN(size), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), std::data(files), size);
  }
  if (::sendmsg(socket, &packet, MSG_NOSIGNAL | MSG_DONTWAIT) < 0) throw_errno("cannot send a packet");
}

std::optional<Packet> take_packet(int socket) {
  Buffer room(kLongestPacket);
  iovec bytes{room.data(), room.size()};
  Rights rights;
  msghdr packet{.msg_iov = &bytes, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  const ssize_t count = ::recvmsg(socket, &packet, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  if (count <= 0) return std::nullopt;
  Packet taken{room.share(0, count)};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&packet); header != nullptr) {
    std::vector<int> numbers((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(header), numbers.size() * sizeof(int));
    for (const int number : numbers) taken.files.push_back(Descriptor::adopt(number, "a splitter's file"));
  }
  return taken;
}

}  // namespace varve::splitter
