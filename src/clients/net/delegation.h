// Lets a node make calls on behalf of a user. Its peers then judge and audit those calls as that user's own.
#pragma once

#include "clients/net/network.h"

namespace varve {

// Sends the message that says so, which must be the connection's first. A server drops any peer but a node
// that sends it.
void act_for(Connection& connection, const Identity& who);

class DelegatedNetwork : public Network {
 public:
  DelegatedNetwork(Network& of_node, Identity who) : network_(of_node), who_(std::move(who)) {}

  Task<std::unique_ptr<Connection>> connect(Address address, Promise<> reached) override {
    std::unique_ptr<Connection> connection = co_await network_.connect(std::move(address), reached);
    act_for(*connection, who_);
    co_return connection;
  }

  std::unique_ptr<Listener> listen(Address address) override { return network_.listen(std::move(address)); }

 private:
  Network& network_;
  Identity who_;
};

}  // namespace varve
