// The finisher's side.
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/io/in_use.h"
#include "base/util/codec.h"
#include "host/splitter/durable_editor.h"
#include "host/splitter/finisher.h"
#include "host/splitter/finisher_link.h"

namespace varve::splitter {
namespace {

// It has let go of the primary when it returns.
FinishOutcome carry_out(Packet packet, const Descriptor& memory, bool is_splitter_dead) {
  try {
    const auto order = decode<FinishOrder>(memory.read(0, decode<uint64_t>(packet.content)));
    const auto file = Descriptor::adopt(packet.files.at(0)->duplicate(), order.path);
    // It was not begun, and another host may have taken that disk over since it was ordered.
    if (is_splitter_dead && (order.sector_size || !is_local_file(*file))) return {};
    std::vector<Edit> edits;
    for (const auto& [kind, range, keep_allocated, payload] : order.steps) {
      const Record record{.kind = static_cast<RecordKind>(kind),
                          .offset = range.offset,
                          .length = range.length,
                          .payload = payload};
      edits.push_back({record, keep_allocated});
    }
    DurableEditor(*file, order.sector_size).make_for_another(edits);
    return {};
  } catch (const Error& error) {
    return {error.code(), error.what()};
  } catch (const std::exception& error) {
    return {ErrorCode::kFailed, error.what()};
  }
}

// A thread for each desk, so that a disk that hangs holds no other up.
void attend(const Descriptor& socket, const Descriptor& memory, const Descriptor& bell) {
  for (bool is_last = false; !is_last;) {
    std::array<pollfd, 2> news{{{socket.number()}, {bell.number(), POLLIN}}};
    if (::poll(news.data(), news.size(), -1) <= 0) continue;
    is_last = news[0].revents != 0;
    if (eventfd_t rings = 0; !is_last) ::eventfd_read(bell.number(), &rings);
    std::optional<Packet> packet = take_packet(socket.number());
    if (!packet) continue;
    const FinishOutcome outcome = carry_out(*std::exchange(packet, std::nullopt), memory, is_last);
    try {
      send_packet(socket.number(), encode(outcome));
    } catch (const Error&) {
      if (outcome.failure) fmt::print(stderr, "varve: a killed splitter's write failed: {}\n", outcome.why);
    }
  }
}

}  // namespace

void run_finisher() {
  // A service manager sends these to all that is left of a service.
  for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGPIPE, SIGXFSZ})
    std::ignore = std::signal(signal, SIG_IGN);
  ::prctl(PR_SET_NAME, kFinisherName);
  std::vector<std::jthread> attendants;
  for (bool is_last = false; !is_last;) {
    pollfd news{STDIN_FILENO, POLLIN};
    if (::poll(&news, 1, -1) <= 0) continue;
    is_last = news.revents != POLLIN;
    while (std::optional<Packet> desk = take_packet(STDIN_FILENO)) {
      attendants.emplace_back(
          [files = std::move(desk->files)] { attend(*files.at(0), *files.at(1), *files.at(2)); });
    }
  }
}

}  // namespace varve::splitter
