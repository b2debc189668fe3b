#include "clients/net/tcp_listener.h"

#include <boost/asio/ip/v6_only.hpp>

#include "base/runtime/event_loop.h"

namespace varve {

using boost::asio::ip::tcp;

tcp::acceptor listen_on_tcp(const Address& address) {
  auto& context = EventLoop::current().context();
  tcp::endpoint endpoint = *tcp::resolver(context).resolve(host_of(address), port_of(address)).begin();
  tcp::acceptor acceptor(context);
  if (endpoint.address() == boost::asio::ip::address_v6::any()) {
    boost::system::error_code lacks_ipv6;  // A kernel may be booted without it.
    if (acceptor.open(tcp::v6(), lacks_ipv6)) {
      endpoint = {tcp::v4(), endpoint.port()};
    } else {
      acceptor.set_option(boost::asio::ip::v6_only(false));
    }
  }
  if (!acceptor.is_open()) acceptor.open(endpoint.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  acceptor.bind(endpoint);
  acceptor.listen();
  return acceptor;
}

}  // namespace varve
