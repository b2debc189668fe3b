#include "clients/net/tls_network.h"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/runtime/event_loop.h"
#include "base/runtime/scope.h"
#include "base/util/defer.h"
#include "clients/net/rpc.h"
#include "clients/net/tls_session.h"
#include "clients/net/wire_link.h"
#include "config/pki.h"
#include "host/nbd/wire.h"
#include "world/failure.h"

namespace varve {
namespace {

using boost::asio::ip::tcp;

Bytes pattern(size_t size) {
  std::vector<uint8_t> bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = (i * 31) + (i >> 9) + size;
  return Bytes(std::move(bytes));
}

class Tls : public testing::Test {
 protected:
  TlsCredentials issue(const std::string& role, Duration lifetime = 1h) const {
    return issue_by(authority, role, lifetime);
  }

  TlsCredentials issue_by(const KeyPair& signer, const std::string& role, Duration lifetime = 1h) const {
    const KeyPair pair = issue_certificate(signer, {"the-" + role, role, {"127.0.0.1"}}, lifetime);
    return {authority.certificate, pair.certificate, pair.key};
  }

  Task<> link() {
    listener = server.listen(address);
    near = co_await client.connect(address);
    far = co_await listener->accept();
  }

  Task<std::optional<ErrorCode>> try_pair(TlsCredentials serving, TlsCredentials calling) const {
    const auto other = TlsNetwork(serving).listen(address);
    co_return co_await failure_of(TlsNetwork(calling).connect(address));
  }

  EventLoop loop;
  const tcp::endpoint endpoint =
      tcp::acceptor(loop.context(), {boost::asio::ip::address_v4::loopback(), 0}).local_endpoint();
  const Address address = fmt::format("127.0.0.1:{}", endpoint.port());
  const KeyPair authority = create_authority("test");
  const TlsCredentials host = issue("host");
  TlsNetwork server{issue("node")};
  TlsNetwork client{host};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> near;
  std::unique_ptr<Connection> far;
};

TEST_F(Tls, EachSideLearnsWhoTheOtherIs) {
  loop.run([&] { return link(); });
  EXPECT_EQ(near->peer().name, "the-node");
  EXPECT_EQ(near->peer().role, Role::kNode);
  EXPECT_EQ(far->peer().name, "the-host");
  EXPECT_EQ(far->peer().role, Role::kHost);
}

TEST_F(Tls, OnlyANodeOfTheClusterSignsAndOnlyForAHost) {
  const auto signed_by = [&](const TlsCredentials& signer, const std::string& role, Duration ago = 0s) {
    const std::string key = create_key();
    return TlsCredentials{
        authority.certificate,
        sign_as_node({signer.certificate, signer.key}, {"db7", role, {}, {"dev-*", "a:clone"}},
                     public_key_of(key), std::chrono::system_clock::now() - ago, 1h),
        key};
  };
  const TlsCredentials node = issue("node");
  loop.run([&]() -> Task<> {
    for (const TlsCredentials& unfit :
         {signed_by(node, "admin"), signed_by(node, "node"), signed_by(host, "host"),
          signed_by(issue("admin"), "host"), signed_by(issue_by(create_authority("test"), "node"), "host"),
          signed_by(node, "host", 2h), issue_by({node.certificate, node.key}, "host")}) {
      EXPECT_EQ(co_await try_pair(node, unfit), ErrorCode::kDenied);
    }
    client.renew(signed_by(node, "host"));
    co_await link();
  });
  EXPECT_EQ(far->peer().groups, (std::vector<std::string>{"dev-*", "a:clone"}));
  EXPECT_EQ(far->peer().signer_serial, inspect_certificate(node.certificate).serial);
}

TEST_F(Tls, AGuestIsKnownByItsKeyAndBelievesOnlyThePinnedAuthority) {
  const KeyPair pair = credentials_of_guest({1});
  const TlsCredentials guest{public_key_of(authority.certificate), pair.certificate, pair.key};
  const std::string id = key_digest(public_key_of(pair.key));
  server.refuse_revoked(
      [&](const Identity& peer) { return peer.role != Role::kInvited || peer.serial != id; });
  loop.run([&]() -> Task<> {
    EXPECT_EQ(co_await try_pair(issue("node"), guest), ErrorCode::kDenied);  // It has no list of invitations.
    client.renew(guest);
    co_await link();
    const KeyPair other = credentials_of_guest({2});
    client.renew({guest.authority, other.certificate, other.key});
    EXPECT_EQ(co_await failure_of(client.connect(address)), ErrorCode::kDenied);
    client.renew(guest);
    for (const TlsCredentials& unfit : {issue_by(create_authority("test"), "node"), host}) {
      server.renew(unfit);
      EXPECT_EQ(co_await failure_of(client.connect(address)), ErrorCode::kDenied);
    }
  });
}

TEST_F(Tls, KeysAreRenewedWhileBothDirectionsAreFull) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const Defer close_both([&] { std::ranges::for_each(sockets, close); });
  TlsContext context;
  context.load(issue("node"));
  std::array sides{TlsSession(context, sockets[0], true, KeyRenewal(3)),
                   TlsSession(context, sockets[1], false, KeyRenewal(3))};
  for (int flight = 0; flight < 6; ++flight) sides.at(flight % 2).shake_hands();

  const Bytes sent = pattern(4 * kMiB);
  std::array<std::deque<Bytes>, 2> unsent{{{sent}, {sent}}};
  std::array received{Buffer(sent.size()), Buffer(sent.size())};
  std::array<TlsSession::Filling, 2> fillings{{{received[0].span()}, {received[1].span()}}};
  for (int turn = 0; turn < 10'000; ++turn) {
    for (const size_t side : {0, 1}) sides.at(side).write(unsent.at(side));
    for (const size_t side : {0, 1}) sides.at(side).read(fillings.at(side));
  }
  for (const size_t side : {0, 1}) {
    EXPECT_TRUE(received.at(side).share() == sent);
    EXPECT_EQ(sides.at(side).keys_renewed(), 256 / 3);
  }
}

TEST_F(Tls, AnNbdConnectionRenewsItsKeyToo) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const Defer close_ours([&] { close(sockets[1]); });
  TlsContext context;
  context.load(issue("node"));
  const SslPtr holder = context.new_session(true);
  const std::shared_ptr<SSL_CTX> settings(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_use_certificate(settings.get(), SSL_get_certificate(holder.get()));
  SSL_CTX_use_PrivateKey(settings.get(), SSL_get_privatekey(holder.get()));
  int renewals = 0;
  SSL_CTX_set_msg_callback_arg(settings.get(), &renewals);
  SSL_CTX_set_msg_callback(
      settings.get(), [](int, int, int kind, const void* message, size_t, SSL*, void* count) {
        if (kind == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE)
          ++*static_cast<int*>(count);
      });
  const Bytes sent = pattern(4 * kMiB);
  Buffer received(sent.size());
  loop.run([&]() -> Task<> {
    const auto wire = std::make_shared<nbd::Wire>(sockets[0], KeyRenewal(32));
    TlsSession reader(context, sockets[1], false);
    for (int flight = 0; flight < 3; ++flight) {
      reader.shake_hands();
      wire->shake_hands(settings.get());
    }
    Scope resuming;
    resuming.spawn([&]() -> Task<> {
      for (;; co_await sleep_for(1ms)) {
        co_await wire->wait_until_full();
        wire->resume();
      }
    });
    wire->queue({.body = sent});
    wire->send(nbd::Wire::Sender::kBrief);
    for (TlsSession::Filling filling{received.span()}; filling.missing() > 0; co_await sleep_for(5ms))
      reader.read(filling);
  });
  EXPECT_TRUE(received.share() == sent);
  EXPECT_GT(renewals, 0);
}

struct Collector final : WireLink::Reader {
  void on_frame(WireLink&, const Bytes& frame) override {
    frames.push_back(frame);
    changed.notify();
  }
  void on_broken(WireLink&, const Error&) override {
    is_broken = true;
    changed.notify();
  }

  std::vector<Bytes> frames;
  bool is_broken = false;
  Signal changed;
};

TEST_F(Tls, ALinkCarriesWholeFramesFromTheLoopAndFromOtherThreads) {
  const std::vector<size_t> sizes{1, 16380, 16384, 300 * kKiB, 5, 9 * kMiB, 4096};
  loop.run([&]() -> Task<> {
    Collector sent_to;
    Collector sent_from;
    std::shared_ptr<WireLink> accepted;
    RpcServer calls;
    calls.handle_links([&](std::shared_ptr<WireLink> link) { (accepted = std::move(link))->start(sent_to); });
    calls.start(server.listen(address));
    const std::shared_ptr<WireLink> link = co_await open_link(client, address);
    link->start(sent_from);
    EXPECT_EQ(accepted->peer().name, "the-host");
    for (const size_t size : sizes) {
      const Bytes frame = pattern(size);
      link->send(std::array{frame.view().first(size / 3), frame.view().subspan(size / 3)});
      for (int job = 0; job < 2; ++job)
        loop.submit(Pool::kUrgent, [link, frame] { link->send_at_once(std::array{frame.view()}); });
    }
    while (sent_to.frames.size() < 3 * sizes.size()) co_await sent_to.changed.wait();
    for (const size_t size : sizes) EXPECT_EQ(std::ranges::count(sent_to.frames, pattern(size)), 3);

    server.refuse_revoked([](const Identity&) { return true; });
    link->send(std::array{as_view("more")});
    while (!sent_from.is_broken) co_await sent_from.changed.wait();
    EXPECT_TRUE(sent_to.is_broken);
    EXPECT_EQ(sent_to.frames.size(), 3 * sizes.size());
  });
}

TEST_F(Tls, CarriesMessagesOfEverySizeInOrderBothWaysAtOnce) {
  std::vector<size_t> sizes{0, 1, 16379, 16380, 16384, 16385, 0, 33 * kMiB, 5, 300 * kKiB};
  sizes.insert(sizes.begin(), 1000, 20 * kKiB);  // Each is sent at once, until the socket is full.
  for (size_t i = 0; i < 3000; ++i) sizes.push_back(i * 7 % 9000);
  loop.run([&]() -> Task<> {
    co_await link();
    for (const size_t size : sizes) {
      const Bytes message = pattern(size);
      near->send({message.slice(0, size / 3), {}, message.slice(size / 3)});
      far->send({message});
    }
    co_await parallel_for(2, 2, [&](size_t side) -> Task<> {
      for (const size_t size : sizes)
        EXPECT_TRUE(co_await (side == 0 ? near : far)->receive() == pattern(size));
    });
    while (near->unsent_bytes() > 0) co_await sleep_for(1ms);
  });
}

TEST_F(Tls, ACancelledReceiveLosesNothing) {
  loop.run([&]() -> Task<> {
    co_await link();
    near->send({pattern(20 * kMiB)});
    std::optional<Bytes> message;
    while (!message) {
      co_await failure_of(with_timeout(200us, "waiting", [](Connection& from, auto& into) -> Task<> {
        into = co_await from.receive();
      }(*far, message)));
    }
    EXPECT_TRUE(message == pattern(20 * kMiB));
  });
}

TEST_F(Tls, AClosedPeerOrPortIsUnavailable) {
  loop.run([&]() -> Task<> {
    co_await link();
    far.reset();
    listener.reset();
    near->send({pattern(10 * kMiB)});
    EXPECT_EQ(co_await failure_of(near->receive()), ErrorCode::kUnavailable);
    EXPECT_EQ(co_await failure_of(near->receive()), ErrorCode::kUnavailable);
    EXPECT_EQ(co_await failure_of(client.connect(address)), ErrorCode::kUnavailable);
  });
}

TEST_F(Tls, DeniesStrangersExpiredCertificatesAndServersThatAreNotNodes) {
  const KeyPair stranger = create_authority("test");
  loop.run([&]() -> Task<> {
    EXPECT_EQ(co_await try_pair(issue("node"), issue("admin")), std::nullopt);
    EXPECT_EQ(co_await try_pair(issue("node"), issue_by(stranger, "admin")), ErrorCode::kDenied);
    EXPECT_EQ(co_await try_pair(issue_by(stranger, "node"), host), ErrorCode::kDenied);
    const TlsCredentials expired = issue("admin", 1s);
    co_await sleep_for(2s);
    EXPECT_EQ(co_await try_pair(issue("node"), expired), ErrorCode::kDenied);
    EXPECT_EQ(co_await try_pair(issue("admin"), host), ErrorCode::kDenied);
  });
}

TEST_F(Tls, RevokingBreaksOpenConnectionsUntilTheCertificateIsRenewed) {
  loop.run([&]() -> Task<> {
    co_await link();
    server.refuse_revoked(
        [&](const Identity& peer) { return peer.serial == inspect_certificate(host.certificate).serial; });
    near->send({pattern(10)});
    EXPECT_EQ(co_await failure_of(far->receive()), ErrorCode::kUnavailable);
    EXPECT_EQ(co_await failure_of(client.connect(address)), ErrorCode::kDenied);
    client.renew(issue("host"));
    EXPECT_EQ(co_await failure_of(client.connect(address)), std::nullopt);
  });
}

TEST_F(Tls, SilentAndPlainTextPeersHoldUpNobody) {
  loop.run([&]() -> Task<> {
    listener = server.listen(address);
    tcp::socket silent(loop.context());
    tcp::socket plain(loop.context());
    silent.connect(endpoint);
    plain.connect(endpoint);
    plain.send(boost::asio::buffer("GET / HTTP/1.1\r\n\r\n"));
    near = co_await client.connect(fmt::format("localhost:{}", endpoint.port()));
    EXPECT_EQ((co_await listener->accept())->peer().name, "the-host");
  });
}

TEST_F(Tls, RefusesMalformedCredentialsAndAddresses) {
  EXPECT_THROW(TlsNetwork({"", host.certificate, host.key}), Error);
  EXPECT_THROW(TlsNetwork({host.authority, "nonsense", host.key}), Error);
  EXPECT_THROW(TlsNetwork({host.authority, host.certificate, issue("host").key}), Error);
  EXPECT_THROW(TlsNetwork{issue("gardener")}, Error);
  for (const char* bad : {"", "127.0.0.1", "127.0.0.1:", ":80", "127.0.0.1:65536", "127.0.0.1:8x"}) {
    EXPECT_THROW(server.listen(bad), Error) << bad;
  }
  listener = server.listen(address);
  EXPECT_THROW(server.listen(address), Error);
}

}  // namespace
}  // namespace varve
