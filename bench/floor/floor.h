// The floor: the least that a write can cost with Varve's hops, cipher, compression and syncs. A splitter
// sends it to a leader, which passes it to a follower. Once both journals have it, the primary is written and
// synced.
//
// It is only a measure. Its key is no secret, it has no reads, intents, failover or shipping, and it does not
// order overlapping writes. Any failure ends the process.
#pragma once

#include <liburing.h>
#include <openssl/evp.h>

#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <string>
#include <vector>

namespace write_floor {

constexpr size_t kKiB = 1024;
constexpr size_t kMiB = kKiB * kKiB;
constexpr size_t kBlock = 4 * kKiB;
constexpr size_t kLargestWrite = 512 * kKiB;

using View = std::span<const uint8_t>;

void check(bool is_well, const char* what);

// Aligned, in huge pages, touched already, and never freed.
std::span<uint8_t> allocate(size_t size);

// Both block. False if the peer has gone.
bool receive_all(int socket, void* room, size_t size);
bool send_all(int socket, const void* content, size_t size);

// The process's one thread.
class Loop {
 public:
  using Handler = std::function<void()>;

  // After each event it polls for so long before it sleeps.
  explicit Loop(std::chrono::microseconds polls_for);

  void watch(int descriptor, Handler on_input);
  io_uring& ring() { return ring_; }

  // `end_turn` runs after the events that came together, and returns whether it has work left.
  [[noreturn]] void run(const std::function<bool()>& end_turn);

  // Calls `handle` with each completion's tag and result.
  void reap(const std::function<void(uint64_t, int)>& handle);

 private:
  std::chrono::microseconds polls_for_;
  int epoll_;
  io_uring ring_{};
  std::deque<Handler> handlers_;
};

// A TCP connection of numbered frames, each sealed with AES-GCM. An empty frame answers all up to its number.
class Link {
 public:
  explicit Link(int socket);

  // The peer is told `follower`: the port to which it must pass frames on, or 0.
  static int dial(uint16_t port, uint16_t follower);

  int socket() const { return socket_; }
  void queue(uint64_t number, View body);
  bool flush();  // Returns whether some is left.
  void receive(const std::function<void(uint64_t, View)>& on_frame);

 private:
  int socket_;
  EVP_CIPHER_CTX* sealing_ = EVP_CIPHER_CTX_new();
  EVP_CIPHER_CTX* opening_ = EVP_CIPHER_CTX_new();
  std::span<uint8_t> input_ = allocate(2 * kMiB);
  size_t received_ = 0;
  std::vector<uint8_t> output_;
  size_t queued_ = 0;
};

// Prints its port.
[[noreturn]] void run_node(Loop& loop, const std::string& journal);

struct FloorVolume {
  std::string primary;
  uint16_t leader = 0;
  uint16_t follower = 0;
};

// An export's name is any group, a slash, and the volume's index. Prints a line once it listens.
[[noreturn]] void run_splitter(Loop& loop, const std::string& socket,
                               const std::vector<FloorVolume>& volumes);

}  // namespace write_floor
