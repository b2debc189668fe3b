#include <arpa/inet.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <optional>

#include "bench/floor/floor.h"

namespace write_floor {
namespace {

struct Source {
  explicit Source(int socket) : link(socket) {}

  Link link;
  std::optional<Link> follower;
  uint64_t synced = 0;
  uint64_t followed = UINT64_MAX;
  uint64_t answered = 0;
};

// A file that is written round and round, with two batches in flight.
class RoundJournal {
 public:
  RoundJournal(Loop& loop, const std::string& path)
      : loop_(loop), file_(::open(path.c_str(), O_WRONLY | O_DIRECT | O_DSYNC)) {
    check(file_ >= 0, "opening the journal");
  }

  void add(Source& source, uint64_t number, View body) {
    while (batch(open_).size + body.size() > batch(open_).memory.size()) advance();
    Batch& open = batch(open_);
    std::memcpy(&open.memory[open.size], body.data(), body.size());
    open.size += body.size();
    open.frames.emplace_back(&source, number);
  }

  void advance() {
    loop_.reap([this](uint64_t number, int result) {
      check(result > 0, "writing the journal");
      batch(number).is_synced = true;
    });
    for (; ended_ < open_ && batch(ended_).is_synced; ++ended_) {
      Batch& ended = batch(ended_);
      for (const auto& [source, number] : ended.frames) source->synced = number;
      ended.frames.clear();
      ended.size = sizeof(uint64_t);
      ended.is_synced = false;
    }
    if (!batch(open_).frames.empty() && open_ - ended_ < batches_.size() - 1) begin(batch(open_));
  }

 private:
  struct Batch {
    std::span<uint8_t> memory = allocate(2 * kMiB);
    size_t size = sizeof(uint64_t);  // It begins with its checksum.
    std::vector<std::pair<Source*, uint64_t>> frames;
    bool is_synced = false;
  };

  Batch& batch(uint64_t number) { return batches_.at(number % batches_.size()); }

  void begin(const Batch& open) {
    const uint64_t sum = XXH3_64bits(&open.memory[sizeof sum], open.size - sizeof sum);
    std::memcpy(open.memory.data(), &sum, sizeof sum);
    const size_t size = (open.size + kBlock - 1) / kBlock * kBlock;
    if (offset_ + size > size_) offset_ = 0;
    io_uring_sqe* request = io_uring_get_sqe(&loop_.ring());
    io_uring_prep_write(request, file_, open.memory.data(), size, offset_);
    request->user_data = open_++;
    check(io_uring_submit(&loop_.ring()) == 1, "beginning a write");
    offset_ += size;
  }

  Loop& loop_;
  int file_;
  uint64_t size_ = ::lseek(file_, 0, SEEK_END);
  uint64_t offset_ = 0;
  std::array<Batch, 3> batches_;
  uint64_t open_ = 0;
  uint64_t ended_ = 0;
};

int listen_on_loopback() {
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  check(::bind(listener, name, size) == 0 && ::listen(listener, SOMAXCONN) == 0 &&
            ::getsockname(listener, name, &size) == 0,
        "listening");
  std::printf("%d\n", ntohs(address.sin_port));
  std::fflush(stdout);
  return listener;
}

void serve(Loop& loop, RoundJournal& journal, Source& source) {
  uint16_t follower = 0;
  check(receive_all(source.link.socket(), &follower, sizeof follower), "hearing of the follower");
  if (follower != 0) {
    source.followed = 0;
    loop.watch(source.follower.emplace(Link::dial(follower, 0)).socket(),
               [&] { source.follower->receive([&](uint64_t number, View) { source.followed = number; }); });
  }
  loop.watch(source.link.socket(), [&] {
    source.link.receive([&](uint64_t number, View body) {
      if (source.follower) source.follower->queue(number, body);
      journal.add(source, number, body);
    });
    if (source.follower) source.follower->flush();
  });
}

}  // namespace

void run_node(Loop& loop, const std::string& journal_path) {
  RoundJournal journal(loop, journal_path);
  std::deque<Source> sources;
  const int listener = listen_on_loopback();
  loop.watch(listener,
             [&] { serve(loop, journal, sources.emplace_back(::accept(listener, nullptr, nullptr))); });
  loop.run([&] {
    journal.advance();
    bool has_unsent = false;
    for (Source& source : sources) {
      if (const uint64_t saved = std::min(source.synced, source.followed); saved > source.answered)
        source.link.queue(source.answered = saved, {});
      has_unsent |= source.link.flush();
      has_unsent |= source.follower && source.follower->flush();
    }
    return has_unsent;
  });
}

}  // namespace write_floor
