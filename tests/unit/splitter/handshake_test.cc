// The time that a client has for its handshake, on a real socket.
#include <gtest/gtest.h>
#include <unistd.h>

#include <boost/asio/local/stream_protocol.hpp>

#include "base/runtime/event_loop.h"
#include "host/nbd/protocol.h"
#include "host/nbd/server.h"
#include "host/nbd/stream.h"
#include "world/failure.h"

namespace varve::nbd {
namespace {

constexpr Duration kLimit = 1s;
constexpr size_t kGreetingSize = 18;

class SlowToStart : public Export {
 public:
  uint64_t size() const override { return kMiB; }
  bool writable() const override { return false; }
  Task<Bytes> read(uint64_t /*offset*/, size_t /*length*/) override { co_return {}; }
  Task<> write(uint64_t /*offset*/, Bytes /*content*/) override { co_return; }
  Task<> zero(uint64_t /*offset*/, uint64_t /*length*/, bool /*keep_allocated*/) override { co_return; }
  Task<> flush() override { co_return; }
  Task<std::vector<Extent>> extents(uint64_t /*offset*/, uint64_t /*length*/) override { co_return {}; }
  Task<> wait_until_started() override { return started.get(); }

  Promise<> started;
};

// All is sent before the server runs, so that its limit cannot pass on a slow machine.
Socket call(const std::string& path, const std::string& words) {
  Socket socket(EventLoop::current().context());
  socket.connect(boost::asio::local::stream_protocol::endpoint(path));
  socket.send(boost::asio::buffer(pack_fields(uint32_t{kFixedNewstyle}) + words));
  return socket;
}

std::string option(Option kind, const std::string& body) {
  return pack_fields(kOptionMagic, kind, static_cast<uint32_t>(body.size())) + body;
}

TEST(Handshake, WaitsForAnExportForAsLongAsTheClientDoesButNotForASilentClient) {
  EventLoop loop;
  loop.run([]() -> Task<> {
    const std::string path = fmt::format("{}varve-handshake-{}", testing::TempDir(), ::getpid());
    SlowToStart volume;
    const Server server({.listen = "unix:" + path, .handshake_limit = kLimit}, {{"v", &volume}});
    const std::string go = option(Option::kGo, pack_fields(uint32_t{1}) + "v" + pack_fields(uint16_t{0}));
    Stream modern(call(path, go));
    Stream old(call(path, option(Option::kExportName, "v")));
    std::optional<Stream> impatient(std::in_place, call(path, go));
    Stream silent(call(path, ""));
    for (Stream* client : {&modern, &old, &*impatient, &silent}) co_await client->skip(kGreetingSize);
    EXPECT_EQ(co_await failure_of(silent.read(1)), ErrorCode::kUnavailable);
    impatient.reset();
    while (server.client_count() > 2) co_await sleep_for(10ms);
    co_await sleep_for(kLimit / 2);

    volume.started.set();
    EXPECT_EQ(FieldReader(co_await modern.read(8)).take<uint64_t>(), kOptionReplyMagic);
    EXPECT_EQ(FieldReader(co_await old.read(8)).take<uint64_t>(), volume.size());
  });
}

}  // namespace
}  // namespace varve::nbd
