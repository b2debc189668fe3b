#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <cstdint>
#include <map>
#include <vector>

namespace varve::lab {

// Keeps a lab's TCP ports for it, also while the process that listens on one is stopped.
//
// Every process of the lab inherits all the claims, so they last as long as any of it runs. For when none
// does, a user's labs take ports in rotation, so a number comes round again only after all the others.
class PortClaims {
 public:
  uint16_t claim_free_port();

  // For a lab that has chosen its ports already.
  void share(const std::vector<uint16_t>& ports);

  std::vector<int> descriptors();

 private:
  // Two sockets that are bound to the port's number, and never used.
  struct Claim {
    explicit Claim(boost::asio::io_context& context);
    void let_the_lab_bind();

    boost::asio::ip::udp::socket from_labs;
    boost::asio::ip::tcp::socket from_outgoing_connections;
  };

  boost::asio::io_context context_;
  std::map<uint16_t, Claim> claims_;
};

bool accepts_connections(uint16_t port);

}  // namespace varve::lab
