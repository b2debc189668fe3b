// The input is all that a client sends, from the handshake on.
#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>

#include "base/runtime/event_loop.h"
#include "fuzz/target.h"
#include "host/nbd/transmission.h"

namespace varve::fuzz {
namespace {

class CheckedExport : public nbd::Export {
 public:
  uint64_t size() const override { return 64 * kKiB; }
  bool writable() const override { return true; }
  Task<> write(uint64_t offset, Bytes content) override { return check(offset, content.size()); }
  Task<> zero(uint64_t offset, uint64_t length, bool /*keep_allocated*/) override {
    return check(offset, length);
  }
  Task<> flush() override { co_return; }

  Task<Bytes> read(uint64_t offset, size_t length) override {
    co_await check(offset, length);
    co_return Bytes(std::string(length, 'r'));
  }

  Task<std::vector<nbd::Extent>> extents(uint64_t offset, uint64_t length) override {
    co_await check(offset, length);
    co_return std::vector<nbd::Extent>{{length, true}};
  }

 private:
  Task<> check(uint64_t offset, uint64_t length) const {
    invariant(length > 0 && offset < size() && length <= size() - offset, "a request lies inside the export");
    co_await yield();
  }
};

void serve(const Bytes& input) {
  EventLoop& loop = []() -> EventLoop& {
    static auto* const kept = new EventLoop;  // Its threads would make each run slow to start.
    return *kept;
  }();
  boost::asio::local::stream_protocol::socket near(loop.context());
  boost::asio::local::stream_protocol::socket far(loop.context());
  boost::asio::local::connect_pair(near, far);
  near.send(boost::asio::buffer(input.data(), std::min(input.size(), 64 * kKiB)));
  near.shutdown(boost::asio::socket_base::shutdown_send);
  CheckedExport device;
  const nbd::Exports exports{{"g/v", &device}};
  nbd::Budget budget;
  loop.run([&]() -> Task<> {
    nbd::Stream client(std::move(near));
    nbd::Stream server(std::move(far));
    Scope reader;
    reader.spawn(deliver(client.skip(UINT64_MAX), Promise<>()));
    const auto has_started = [](nbd::Export&) -> Task<> { co_return; };
    nbd::Terms terms = co_await nbd::negotiate(server, exports, nullptr, has_started);
    nbd::Roster roster;
    nbd::Transmission transmission(server, std::move(terms), budget, roster);
    co_await transmission.receive();
    co_await transmission.settle();
    co_await server.finish_sending();
  });
}

std::string big_endian(uint64_t value, int size) {
  std::string bytes;
  while (size-- > 0) bytes += static_cast<char>(value >> (8 * size));
  return bytes;
}

std::vector<Bytes> sessions() {
  const auto counted = [](const std::string& text) { return big_endian(text.size(), 4) + text; };
  const auto option = [&](int number, const std::string& data) {
    return "IHAVEOPT" + big_endian(number, 4) + counted(data);
  };
  std::string requests;
  for (const int command : {1, 0, 3, 4, 6, 7, 2}) {
    requests += big_endian(nbd::kRequestMagic, 4) + big_endian(command, 4) + big_endian(command, 8) +
                big_endian(512, 8) + big_endian(4, 4) + (command == 1 ? "data" : "");
  }
  const std::string flags = big_endian(3, 4);
  const std::string context = counted("g/v") + big_endian(1, 4) + counted("base:allocation");
  return {Bytes(flags + option(1, "g/v") + requests),
          Bytes(flags + option(3, "") + option(8, "") + option(10, context) +
                option(7, counted("g/v") + big_endian(1, 2) + big_endian(3, 2)) + requests)};
}

const Registration kNbd("nbd", {serve, sessions});

}  // namespace
}  // namespace varve::fuzz
