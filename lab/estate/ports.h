#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <cstdint>
#include <map>
#include <vector>

namespace varve::lab {

// Keeps a lab's TCP ports from other labs, also while the process that listens on one is stopped.
//
// The claim on a port is a bound UDP socket with the same number. Every process of the lab inherits them all,
// so the claims last as long as any of it runs. The numbers lie below the kernel's ephemeral range.
class PortClaims {
 public:
  uint16_t claim_free_port();

  // For a lab that has chosen its ports already.
  void share(const std::vector<uint16_t>& ports);

  std::vector<int> descriptors();

 private:
  boost::asio::io_context context_;
  std::map<uint16_t, boost::asio::ip::udp::socket> claims_;
};

bool accepts_connections(uint16_t port);

}  // namespace varve::lab
