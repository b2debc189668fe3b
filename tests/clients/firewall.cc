#include "clients/firewall.h"

namespace varve {

namespace asio = boost::asio;

Firewall::Firewall(int port) {
  asio::co_spawn(context_, accept(port), asio::detached);
  thread_ = std::thread([this] { context_.run(); });
}

Firewall::~Firewall() {
  context_.stop();
  thread_.join();
}

std::string Firewall::address() const {
  return "127.0.0.1:" + std::to_string(acceptor_.local_endpoint().port());
}

asio::awaitable<void> Firewall::accept(int port) {
  while (true) {
    const auto client = std::make_shared<Socket>(co_await acceptor_.async_accept(asio::use_awaitable));
    const auto server = std::make_shared<Socket>(context_);
    server->connect({asio::ip::address_v4::loopback(), static_cast<uint16_t>(port)});
    asio::co_spawn(context_, pass_on(client, server, era_), asio::detached);
    asio::co_spawn(context_, pass_on(server, client, era_), asio::detached);
  }
}

asio::awaitable<void> Firewall::pass_on(std::shared_ptr<Socket> from, std::shared_ptr<Socket> to, int era) {
  std::array<char, 4096> buffer{};
  while (true) {
    const size_t size = co_await from->async_read_some(asio::buffer(buffer), asio::use_awaitable);
    if (era == era_) co_await asio::async_write(*to, asio::buffer(buffer, size), asio::use_awaitable);
  }
}

}  // namespace varve
