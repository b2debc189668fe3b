// The addresses of host names, for the whole process. A look-up outlives the caller that gave up on it, and
// its answer serves while the next one runs. So a slow name server delays only the first use of a name.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <string>
#include <vector>

#include "base/runtime/task.h"

namespace varve {

using IpAddresses = std::vector<boost::asio::ip::address>;

// From any thread. It never waits, and has none until a look-up has succeeded. A number stands for itself.
IpAddresses known_addresses(const std::string& host);

// The same, but if none is known it waits for the look-up.
Task<IpAddresses> look_up(std::string host);

// From any thread. That address has failed or kept silent, so for some minutes it is listed last.
void pass_over(const std::string& host, const boost::asio::ip::address& number);

}  // namespace varve
