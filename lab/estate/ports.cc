#include "lab/estate/ports.h"

#include <boost/asio/ip/tcp.hpp>
#include <fstream>
#include <random>

#include "base/error.h"

namespace varve::lab {

namespace ip = boost::asio::ip;

uint16_t PortClaims::claim_free_port() {
  // Below the ports of outgoing connections, one of which could take it while its process is down.
  int first_ephemeral = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral;
  const auto last = static_cast<uint16_t>(std::clamp(first_ephemeral - 1, 14000, 32000));
  std::random_device random;
  for (int attempt = 0; attempt < 1000; ++attempt) {
    const auto port = std::uniform_int_distribution<uint16_t>(12000, last)(random);
    ip::udp::socket claim(context_, ip::udp::v4());
    ip::tcp::acceptor probe(context_, ip::tcp::v4());
    boost::system::error_code taken;
    if (claim.bind({ip::address_v4::loopback(), port}, taken) ||
        probe.bind({ip::address_v4::loopback(), port}, taken))
      continue;
    // Only now: share() may bind beside this claim, and another lab's first bind still may not.
    claim.set_option(ip::udp::socket::reuse_address(true));
    claims_.emplace(port, std::move(claim));
    return port;
  }
  throw Error(ErrorCode::kFailed, "no loopback port from 12000 to {} is free", last);
}

void PortClaims::share(const std::vector<uint16_t>& ports) {
  for (const uint16_t port : ports) {
    if (claims_.contains(port)) continue;
    auto& claim = claims_.try_emplace(port, context_, ip::udp::v4()).first->second;
    claim.set_option(ip::udp::socket::reuse_address(true));
    claim.bind({ip::address_v4::loopback(), port});
  }
}

std::vector<int> PortClaims::descriptors() {
  std::vector<int> descriptors;
  for (auto& [port, claim] : claims_) descriptors.push_back(claim.native_handle());
  return descriptors;
}

bool accepts_connections(uint16_t port) {
  boost::asio::io_context context;
  ip::tcp::socket socket(context);
  bool connected = false;
  socket.async_connect({ip::address_v4::loopback(), port}, [&](auto error) { connected = !error; });
  context.run_for(std::chrono::milliseconds(200));
  return connected;
}

}  // namespace varve::lab
