#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "clients/net/address.h"

namespace varve {

// On the current event loop. `[::]` stands for every interface, with IPv4 too. Throws boost's system_error.
boost::asio::ip::tcp::acceptor listen_on_tcp(const Address& address);

}  // namespace varve
