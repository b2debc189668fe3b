#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/mman.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "bench/floor/floor.h"

namespace write_floor {
namespace {

constexpr size_t kMostReceived = 512 * kKiB;

struct Head {
  uint64_t number;  // With the size, it is the nonce too.
  uint32_t size;
  std::array<uint8_t, 20> tag;
};

void run_cipher(EVP_CIPHER_CTX* cipher, Head& head, const uint8_t* from, uint8_t* to) {
  constexpr int kTagSize = 16;
  const bool seals = EVP_CIPHER_CTX_is_encrypting(cipher) == 1;
  int length = 0;
  EVP_CipherInit_ex(cipher, nullptr, nullptr, nullptr, reinterpret_cast<uint8_t*>(&head), -1);
  if (head.size > 0) EVP_CipherUpdate(cipher, to, &length, from, static_cast<int>(head.size));
  if (!seals) EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_SET_TAG, kTagSize, head.tag.data());
  check(EVP_CipherFinal_ex(cipher, to, &length) == 1, "opening a frame");
  if (seals) EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, kTagSize, head.tag.data());
}

}  // namespace

void check(bool is_well, const char* what) {
  if (is_well) return;
  std::perror(what);
  std::_Exit(1);
}

std::span<uint8_t> allocate(size_t size) {
  void* memory = std::aligned_alloc(2 * kMiB, size);
  check(memory != nullptr, "allocating");
  ::madvise(memory, size, MADV_HUGEPAGE);
  return {static_cast<uint8_t*>(std::memset(memory, 1, size)), size};
}

bool receive_all(int socket, void* room, size_t size) {
  return size == 0 || ::recv(socket, room, size, MSG_WAITALL) == static_cast<ssize_t>(size);
}

bool send_all(int socket, const void* content, size_t size) {
  return ::send(socket, content, size, MSG_NOSIGNAL) == static_cast<ssize_t>(size);
}

Loop::Loop(std::chrono::microseconds polls_for) : polls_for_(polls_for), epoll_(::epoll_create1(0)) {
  check(io_uring_queue_init(1024, &ring_, 0) == 0, "making a ring");
  watch(ring_.ring_fd, [] {});
}

void Loop::watch(int descriptor, Handler on_input) {
  epoll_event event{EPOLLIN, {.ptr = &handlers_.emplace_back(std::move(on_input))}};
  check(::epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) == 0, "watching");
}

void Loop::run(const std::function<bool()>& end_turn) {
  using Clock = std::chrono::steady_clock;
  std::array<epoll_event, 64> events{};
  for (Clock::time_point polls_until;;) {
    const bool polls = end_turn() || Clock::now() < polls_until;
    const int count = ::epoll_wait(epoll_, events.data(), events.size(), polls ? 0 : -1);
    if (count > 0) polls_until = Clock::now() + polls_for_;
    for (int i = 0; i < count; ++i) (*static_cast<Handler*>(events.at(i).data.ptr))();
  }
}

void Loop::reap(const std::function<void(uint64_t, int)>& handle) {
  for (io_uring_cqe* end = nullptr; io_uring_peek_cqe(&ring_, &end) == 0; io_uring_cqe_seen(&ring_, end))
    handle(end->user_data, end->res);
}

Link::Link(int socket) : socket_(socket) {
  const int yes = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  const std::array<uint8_t, 32> key{};
  EVP_EncryptInit_ex(sealing_, EVP_aes_256_gcm(), nullptr, key.data(), nullptr);
  EVP_DecryptInit_ex(opening_, EVP_aes_256_gcm(), nullptr, key.data(), nullptr);
}

int Link::dial(uint16_t port, uint16_t follower) {
  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  check(::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
            send_all(socket, &follower, sizeof follower),
        "reaching a node");
  return socket;
}

void Link::queue(uint64_t number, View body) {
  const size_t end = queued_ + sizeof(Head) + body.size();
  if (output_.size() < end) output_.resize(end);
  Head head{number, static_cast<uint32_t>(body.size())};
  run_cipher(sealing_, head, body.data(), output_.data() + queued_ + sizeof head);
  std::memcpy(&output_[queued_], &head, sizeof head);
  queued_ = end;
}

bool Link::flush() {
  if (queued_ == 0) return false;
  const ssize_t count = ::send(socket_, output_.data(), queued_, MSG_DONTWAIT | MSG_NOSIGNAL);
  check(count >= 0 || errno == EAGAIN, "sending");
  if (count > 0) std::memmove(output_.data(), output_.data() + count, queued_ -= count);
  return queued_ > 0;
}

void Link::receive(const std::function<void(uint64_t, View)>& on_frame) {
  const ssize_t count = ::recv(socket_, &input_[received_], kMostReceived, MSG_DONTWAIT);
  if (count < 0 && errno == EAGAIN) return;
  check(count > 0, "receiving");
  received_ += count;
  size_t at = 0;
  for (Head head{}; received_ - at >= sizeof head; at += sizeof head + head.size) {
    std::memcpy(&head, &input_[at], sizeof head);
    if (received_ - at - sizeof head < head.size) break;
    const std::span<uint8_t> body = input_.subspan(at + sizeof head, head.size);
    run_cipher(opening_, head, body.data(), body.data());
    on_frame(head.number, body);
  }
  if (at > 0) std::memmove(input_.data(), &input_[at], received_ -= at);
}

}  // namespace write_floor
