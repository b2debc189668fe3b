// Passes loopback connections on to a port, until it forgets them: they then stay open, and carry nothing.
#pragma once

#include <boost/asio.hpp>
#include <string>
#include <thread>

namespace varve {

class Firewall {
 public:
  explicit Firewall(int port);
  Firewall(const Firewall&) = delete;
  Firewall& operator=(const Firewall&) = delete;
  ~Firewall();

  std::string address() const;

  // Later ones work.
  void forget_connections() { ++era_; }

 private:
  using Socket = boost::asio::ip::tcp::socket;

  boost::asio::awaitable<void> accept(int port);
  boost::asio::awaitable<void> pass_on(std::shared_ptr<Socket> from, std::shared_ptr<Socket> to, int era);

  boost::asio::io_context context_;
  boost::asio::ip::tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::atomic<int> era_ = 0;
  std::thread thread_;
};

}  // namespace varve
