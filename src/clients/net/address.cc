#include "clients/net/address.h"

#include <boost/asio/ip/address.hpp>
#include <regex>

#include "base/util/error.h"

namespace varve {
namespace {

struct Parts {
  std::string host;
  std::string port;
};

Parts split(const Address& address) {
  static const std::regex kPattern(R"((?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9._-]+)):([1-9]\d{0,4}))");
  std::smatch match;
  if (address.size() > 300 || !std::regex_match(address, match, kPattern) || std::stoi(match[3]) > 65535) {
    throw Error(ErrorCode::kUsage, "{:?} is not an address; write it like node1.example:7400", address);
  }
  return {match.str(1) + match.str(2), match.str(3)};
}

}  // namespace

std::string host_of(const Address& address) { return split(address).host; }

std::string port_of(const Address& address) { return split(address).port; }

Address with_next_port(const Address& address) {
  return address.substr(0, address.rfind(':') + 1) + std::to_string(std::stoi(port_of(address)) + 1);
}

Address listen_address(const Address& address) {
  const auto [host, port] = split(address);
  boost::system::error_code is_name;
  boost::asio::ip::make_address(host, is_name);
  if (!is_name) return address;
  return (host == "localhost" ? "127.0.0.1:" : "[::]:") + port;
}

}  // namespace varve
