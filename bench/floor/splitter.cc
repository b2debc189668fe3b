#include <endian.h>
#include <fcntl.h>
#include <lz4.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <map>
#include <set>
#include <utility>

#include "bench/floor/floor.h"

namespace write_floor {
namespace {

constexpr size_t kFrameSize = 64 * kKiB;
constexpr size_t kFlights = 8;
constexpr size_t kFlightSize = 256 * kKiB;
constexpr size_t kMostInFlight = 64;

// NBD's messages.
struct [[gnu::packed]] Request {
  uint32_t magic;
  uint16_t flags;
  uint16_t command;
  uint64_t cookie;
  uint64_t offset;
  uint32_t length;
};

struct Reply {
  uint32_t magic = htobe32(0x67446698);
  uint32_t error = 0;
  uint64_t cookie = 0;
};

constexpr uint16_t kWrite = 1;
constexpr uint16_t kDisconnect = 2;
constexpr uint16_t kFlush = 3;

class Lane;

struct Client {
  void send_replies() {
    if (!replies.empty()) send_all(socket, replies.data(), replies.size() * sizeof(Reply));
    replies.clear();
  }

  int socket;
  int primary;
  Lane& lane;
  std::vector<uint8_t> input = std::vector<uint8_t>(2 * kLargestWrite);
  size_t received = 0;
  std::vector<Reply> replies;
};

// The writes of all volumes that have the same two nodes. They are answered in order.
class Lane {
 public:
  Lane(Loop& loop, const FloorVolume& volume)
      : loop_(loop), link_(Link::dial(volume.leader, volume.follower)) {
    loop.watch(link_.socket(), [this] { link_.receive([this](uint64_t number, View) { saved_ = number; }); });
  }

  // Enough for all that one read can bring.
  bool has_room() const {
    return writes_.empty() || taken_ - writes_.front().place < memory_.size() - (4 * kLargestWrite);
  }

  void add(Client& client, const Request& request, View content) {
    if (writes_.empty()) taken_ = 0;
    if ((taken_ % memory_.size()) + content.size() > memory_.size()) taken_ += -taken_ % memory_.size();
    std::memcpy(&memory_[taken_ % memory_.size()], content.data(), content.size());
    writes_.push_back({&client, sent_ + 1, request.cookie, be64toh(request.offset), taken_, content.size()});
    taken_ += content.size();
    pack(writes_.back().offset, content);
    if (packed_ >= kFrameSize) send();
  }

  // Returns whether some is left.
  bool send() {
    if (packed_ > 0) link_.queue(++sent_, frame_.first(std::exchange(packed_, 0)));
    return link_.flush();
  }

  struct Flight {
    size_t writes = 0;
    size_t requests = 0;
    std::set<int> unsynced;
  };

  static void note_end(Loop& loop, Flight& flight) {
    if (--flight.requests > 0) return;
    for (const int file : std::exchange(flight.unsynced, {}))
      io_uring_prep_fsync(request_for(loop, flight), file, IORING_FSYNC_DATASYNC);
    if (flight.requests > 0) io_uring_submit(&loop.ring());
  }

  void advance() {
    std::set<Client*> answered;
    for (; !flights_.empty() && flights_.front().requests == 0; flights_.pop_front()) {
      for (size_t i = 0; i < flights_.front().writes; ++i, --flying_, writes_.pop_front()) {
        writes_.front().client->replies.push_back({.cookie = writes_.front().cookie});
        answered.insert(writes_.front().client);
      }
    }
    for (Client* client : answered) client->send_replies();
    while (is_next_saved() && flights_.size() < kFlights) begin(flights_.emplace_back());
  }

 private:
  struct Write {
    Client* client;
    uint64_t frame;
    uint64_t cookie;
    uint64_t offset;
    uint64_t place;  // In `memory_`, which is used round and round.
    size_t size;
  };

  // As Varve does, it checks that what it has compressed expands again.
  void pack(uint64_t offset, View content) {
    struct {
      uint64_t offset, checksum;
      int size, stored;
    } entry{offset, XXH3_64bits(content.data(), content.size()), static_cast<int>(content.size()), 0};
    auto* to = reinterpret_cast<char*>(&frame_[packed_ + sizeof entry]);
    auto* again = reinterpret_cast<char*>(&frame_[kMiB]);
    entry.stored = LZ4_compress_default(reinterpret_cast<const char*>(content.data()), to, entry.size,
                                        LZ4_compressBound(entry.size));
    check(LZ4_decompress_safe(to, again, entry.stored, entry.size) == entry.size &&
              std::memcmp(again, content.data(), content.size()) == 0,
          "compressing");
    std::memcpy(&frame_[packed_], &entry, sizeof entry);
    packed_ += sizeof entry + entry.stored;
  }

  static io_uring_sqe* request_for(Loop& loop, Flight& flight) {
    io_uring_sqe* request = io_uring_get_sqe(&loop.ring());
    io_uring_sqe_set_data(request, &flight);
    ++flight.requests;
    return request;
  }

  bool is_next_saved() const { return flying_ < writes_.size() && writes_[flying_].frame <= saved_; }

  // A lone write syncs itself, and several share a sync of each file.
  void begin(Flight& flight) {
    io_uring_sqe* request = nullptr;
    for (size_t size = 0; is_next_saved() && size < kFlightSize && flight.writes < kMostInFlight;
         ++flight.writes) {
      const Write& write = writes_[flying_++];
      request = request_for(loop_, flight);
      io_uring_prep_write(request, write.client->primary, &memory_[write.place % memory_.size()], write.size,
                          write.offset);
      flight.unsynced.insert(write.client->primary);
      size += write.size;
    }
    if (flight.writes == 1) {
      request->rw_flags = RWF_DSYNC;
      flight.unsynced.clear();
    }
    io_uring_submit(&loop_.ring());
  }

  Loop& loop_;
  Link link_;
  std::span<uint8_t> frame_ = allocate(2 * kMiB);
  size_t packed_ = 0;
  uint64_t sent_ = 0;
  uint64_t saved_ = 0;
  std::span<uint8_t> memory_ = allocate(16 * kMiB);
  uint64_t taken_ = 0;
  std::deque<Write> writes_;
  size_t flying_ = 0;
  std::deque<Flight> flights_;
};

// A flush has nothing to do. Returns false once the client has gone.
bool take_requests(Client& client) {
  if (!client.lane.has_room()) return true;
  const ssize_t count = ::recv(client.socket, &client.input[client.received], 260 * kKiB, MSG_DONTWAIT);
  if (count <= 0) return count < 0 && errno == EAGAIN;
  client.received += count;
  size_t at = 0;
  for (Request request{}; client.received - at >= sizeof request;) {
    std::memcpy(&request, &client.input[at], sizeof request);
    const uint16_t command = be16toh(request.command);
    if (command == kDisconnect) return false;
    const size_t size = command == kWrite ? be32toh(request.length) : 0;
    check(command == kFlush || (size > 0 && size <= kLargestWrite && size % kBlock == 0), "taking a request");
    if (client.received - at < sizeof request + size) break;
    if (command == kFlush) client.replies.push_back({.cookie = request.cookie});
    if (command == kWrite) client.lane.add(client, request, {&client.input[at + sizeof request], size});
    at += sizeof request + size;
  }
  if (at > 0) std::memmove(client.input.data(), &client.input[at], client.received -= at);
  client.lane.send();
  client.send_replies();
  return true;
}

// Returns the index of the volume that the client has chosen, or SIZE_MAX.
size_t negotiate(int socket, const std::vector<int>& primaries) {
  constexpr uint32_t kGo = 7;
  constexpr uint16_t kFlushesFuaAndManyClients = 1 | 4 | 8 | 256;
  uint32_t flags = 0;
  if (!send_all(socket, "NBDMAGICIHAVEOPT\0\3", 18) || !receive_all(socket, &flags, sizeof flags))
    return SIZE_MAX;
  for (std::array<uint32_t, 4> option{}; receive_all(socket, option.data(), sizeof option);) {
    std::string content(be32toh(option[3]), 0);
    if (!receive_all(socket, content.data(), content.size())) break;
    const auto reply = [&](uint32_t kind, const void* body, uint32_t size) {
      const std::array head{htobe32(0x3e889), htobe32(0x45565a9), option[2], htobe32(kind), htobe32(size)};
      send_all(socket, head.data(), sizeof head);
      send_all(socket, body, size);
    };
    if (be32toh(option[2]) != kGo) {
      reply(0x80000001, "", 0);
      continue;
    }
    const size_t index = std::stoul(content.substr(content.rfind('/') + 1));
    const struct [[gnu::packed]] {
      uint16_t kind;
      uint64_t size;
      uint16_t flags;
    } facts{0, htobe64(::lseek(primaries.at(index), 0, SEEK_END)), htobe16(kFlushesFuaAndManyClients)};
    reply(3, &facts, sizeof facts);
    reply(1, "", 0);
    return index;
  }
  return SIZE_MAX;
}

int listen_on_socket(const std::string& path) {
  const int listener = ::socket(AF_UNIX, SOCK_STREAM, 0);
  sockaddr_un address{AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  check(::bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 &&
            ::listen(listener, SOMAXCONN) == 0,
        "listening");
  std::puts("ready");
  std::fflush(stdout);
  return listener;
}

}  // namespace

void run_splitter(Loop& loop, const std::string& socket, const std::vector<FloorVolume>& volumes) {
  std::map<uint16_t, Lane> lanes;  // By leader.
  std::vector<int> primaries;
  for (const FloorVolume& volume : volumes) {
    lanes.try_emplace(volume.leader, loop, volume);
    check(primaries.emplace_back(::open(volume.primary.c_str(), O_RDWR | O_DIRECT)) >= 0,
          "opening a primary");
  }
  std::deque<Client> clients;
  const int listener = listen_on_socket(socket);
  loop.watch(listener, [&] {
    const int accepted = ::accept(listener, nullptr, nullptr);
    const size_t index = negotiate(accepted, primaries);
    if (index == SIZE_MAX) return void(::close(accepted));
    Client& client =
        clients.emplace_back(Client{accepted, primaries[index], lanes.at(volumes[index].leader)});
    loop.watch(accepted, [&client] {
      if (!take_requests(client)) ::close(std::exchange(client.socket, -1));
    });
  });
  loop.run([&] {
    loop.reap([&](uint64_t flight, int result) {
      check(result >= 0, "writing a primary");
      Lane::note_end(loop, *reinterpret_cast<Lane::Flight*>(flight));  // NOLINT(performance-no-int-to-ptr)
    });
    bool has_unsent = false;
    for (auto& [leader, lane] : lanes) {
      lane.advance();
      has_unsent |= lane.send();
    }
    return has_unsent;
  });
}

}  // namespace write_floor
