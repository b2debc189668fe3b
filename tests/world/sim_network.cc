#include "world/sim_network.h"

#include <deque>

#include "clients/net/wire_link.h"

namespace varve::sim {
namespace {

// One direction of a connection. An empty entry is its close.
struct Pipe {
  std::string from;
  std::string to;
  std::deque<std::pair<Instant, std::optional<Bytes>>> in_flight;
  bool reset = false;
  uint32_t resent = 0;
  Signal changed;
};

struct ThinLink {
  double bytes_per_second = 0;
  Instant sends_until;
  Instant receives_until;
};

class SimLink : public WireLink {
 public:
  explicit SimLink(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {}

  void start(Reader& reader) override {
    reader_ = &reader;
    tasks_.spawn(read_all());
  }

  void close() override {
    tasks_.cancel();
    connection_.reset();
  }

  const Identity& peer() const override { return peer_; }
  bool is_resending() const override { return connection_ && connection_->resending().now; }
  void send_at_once(std::span<const ByteView> pieces) override { send(pieces); }

  void send(std::span<const ByteView> pieces) override {
    Chain frame;
    for (const ByteView piece : pieces) frame.emplace_back(nullptr, piece);
    if (connection_) connection_->send({Bytes::copy_of(flatten(frame))});
  }

 private:
  // The reader may close the link, so it is not called from this task.
  Task<> read_all() {
    const auto post = [this](auto step) {
      runtime().post([this, step, weak = weak_from_this()] {
        const auto alive = weak.lock();
        if (!alive || !connection_) return;
        try {
          step();
        } catch (const std::exception& error) {
          close();
          reader_->on_broken(*this, Error(ErrorCode::kUnavailable, "{}", error.what()));
        }
      });
    };
    try {
      while (true) {
        const Bytes frame = co_await connection_->receive();
        post([this, frame] { reader_->on_frame(*this, frame); });
      }
    } catch (const Error& error) {
      post([error] { throw Error(error); });
    }
  }

  std::unique_ptr<Connection> connection_;
  Identity peer_ = connection_->peer();
  Reader* reader_ = nullptr;
  Scope tasks_;
};

}  // namespace

struct SimNetwork::Fabric {
  World& world;
  Duration least = 50us;
  Duration most = 500us;
  std::set<std::pair<std::string, std::string>> cuts;
  std::map<std::string, double> losses;
  std::map<std::pair<std::string, std::string>, std::pair<Instant, Instant>> backoffs;  // Until, and due.
  std::map<std::string, ThinLink> thin_links;
  std::map<Address, Port*> ports;
  std::vector<std::weak_ptr<Pipe>> pipes;
  Signal healed;
  std::function<void(std::string_view)> tap;
  std::shared_ptr<Fabric> successor;

  Duration latency() { return world.between(least, most); }
  bool is_cut(const std::string& from, const std::string& to) const { return cuts.contains({from, to}); }

  // When a message that reaches the machine's link at `due` has passed it.
  Instant pass(const std::string& machine, Instant ThinLink::* busy_until, Instant due, size_t bytes) {
    const auto found = thin_links.find(machine);
    if (found == thin_links.end()) return due;
    ThinLink& link = found->second;
    return link.*busy_until = std::max(link.*busy_until, due) +
                              from_seconds(static_cast<double>(bytes) / link.bytes_per_second);
  }

  std::shared_ptr<Pipe> add_pipe(const std::string& from, const std::string& to) {
    if (pipes.size() == pipes.capacity())
      std::erase_if(pipes, [](const auto& pipe) { return pipe.expired(); });
    auto pipe = std::make_shared<Pipe>(Pipe{.from = from, .to = to});
    pipes.push_back(pipe);
    return pipe;
  }
};

class SimNetwork::End : public Connection {
 public:
  End(std::shared_ptr<Fabric> fabric, Identity peer, std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out)
      : fabric_(std::move(fabric)), peer_(std::move(peer)), in_(std::move(in)), out_(std::move(out)) {}
  ~End() override {
    if (out_) put(std::nullopt);
  }

  std::shared_ptr<WireLink> into_link() override {
    return std::make_shared<SimLink>(std::make_unique<End>(fabric_, peer_, in_, std::move(out_)));
  }

  const Identity& peer() const override { return peer_; }
  void send(Chain message) override { put(flatten(message)); }
  size_t unsent_bytes() const override { return 0; }
  Resending resending() const override {
    return {fabric_->is_cut(in_->from, in_->to) || fabric_->is_cut(out_->from, out_->to), out_->resent};
  }

  Task<Bytes> receive() override {
    while (!in_->reset) {
      if (in_->in_flight.empty() || fabric_->is_cut(in_->from, in_->to)) {
        co_await in_->changed.wait();
        continue;
      }
      auto& [due, message] = in_->in_flight.front();
      if (due > fabric_->world.now()) {
        co_await sleep_for(due - fabric_->world.now());
        continue;
      }
      if (!message) break;
      Bytes received = std::move(*message);
      in_->in_flight.pop_front();
      co_return received;
    }
    throw Error(ErrorCode::kUnavailable, "the connection to {} was closed", peer_.name);
  }

 private:
  void put(std::optional<Bytes> message) {
    if (message && fabric_->tap) fabric_->tap(message->text());
    Instant due = fabric_->world.now() + fabric_->latency();
    if (message && out_->from != out_->to) {
      due = fabric_->pass(out_->from, &ThinLink::sends_until, due, message->size());
      due = fabric_->pass(out_->to, &ThinLink::receives_until, due, message->size());
    }
    if (const auto loss = fabric_->losses.find(out_->from); loss != fabric_->losses.end()) {
      for (Duration wait = 200ms; wait < 5s && fabric_->world.chance(loss->second); wait *= 2, ++out_->resent)
        due += wait;
    }
    if (const auto backoff = fabric_->backoffs.find({out_->from, out_->to});
        backoff != fabric_->backoffs.end() && fabric_->world.now() < backoff->second.first)
      due = std::max(due, backoff->second.second);
    out_->resent += resending().now ? 1 : 0;
    out_->in_flight.emplace_back(due, std::move(message));
    out_->changed.notify();
  }

  std::shared_ptr<Fabric> fabric_;
  Identity peer_;
  std::shared_ptr<Pipe> in_;
  std::shared_ptr<Pipe> out_;
};

class SimNetwork::Port : public Listener {
 public:
  Port(std::shared_ptr<Fabric> fabric, Address address, Identity owner)
      : fabric_(std::move(fabric)), address_(std::move(address)), owner_(std::move(owner)) {
    invariant(fabric_->ports.emplace(address_, this).second, "the address is free");
  }
  ~Port() override { fabric_->ports.erase(address_); }

  const Identity& owner() const { return owner_; }

  void move_to(std::shared_ptr<Fabric> other) {
    fabric_->ports.erase(address_);
    fabric_ = std::move(other);
    invariant(fabric_->ports.emplace(address_, this).second, "the address is free");
  }

  std::unique_ptr<Connection> admit(const Identity& caller) {
    const auto up = fabric_->add_pipe(caller.name, owner_.name);
    const auto down = fabric_->add_pipe(owner_.name, caller.name);
    backlog_.push_back(std::make_unique<End>(fabric_, caller, up, down));
    arrived_.notify();
    return std::make_unique<End>(fabric_, owner_, down, up);
  }

  Task<std::unique_ptr<Connection>> accept() override {
    while (backlog_.empty()) co_await arrived_.wait();
    auto connection = std::move(backlog_.front());
    backlog_.pop_front();
    co_return connection;
  }

 private:
  std::shared_ptr<Fabric> fabric_;
  Address address_;
  Identity owner_;
  std::deque<std::unique_ptr<Connection>> backlog_;
  Signal arrived_;
};

class SimNetwork::Interface : public Network {
 public:
  Interface(std::shared_ptr<Fabric> fabric, Identity who)
      : fabric_(std::move(fabric)), who_(std::move(who)) {}

  Task<std::unique_ptr<Connection>> connect(Address address, Promise<> reached) override {
    const std::string machine = address.substr(0, address.rfind(':'));
    co_await sleep_for(2 * fabric_->latency());
    while (current()->is_cut(who_.name, machine) || fabric_->is_cut(machine, who_.name)) {
      co_await fabric_->healed.wait();
    }
    const auto port = fabric_->ports.find(address);
    if (port == fabric_->ports.end())
      throw Error(ErrorCode::kUnavailable, "{} refused the connection", address);
    reached.set();
    co_return port->second->admit(who_);
  }

  std::unique_ptr<Listener> listen(Address address) override {
    invariant(address.starts_with(who_.name + ":"), "a simulated address is MACHINE:PORT");
    return std::make_unique<Port>(current(), std::move(address), who_);
  }

 private:
  const std::shared_ptr<Fabric>& current() {
    if (auto successor = fabric_->successor) fabric_ = std::move(successor);
    return fabric_;
  }

  std::shared_ptr<Fabric> fabric_;
  Identity who_;
};

SimNetwork::SimNetwork(World& world) : fabric_(std::make_shared<Fabric>(Fabric{.world = world})) {}
SimNetwork::~SimNetwork() = default;

std::unique_ptr<Network> SimNetwork::attach(Identity who) {
  return std::make_unique<Interface>(fabric_, std::move(who));
}

void SimNetwork::cut(const std::string& from, const std::string& to) { fabric_->cuts.emplace(from, to); }

void SimNetwork::lose_packets(const std::string& machine, double share) { fabric_->losses[machine] = share; }

void SimNetwork::limit_rate(const std::string& machine, double bytes_per_second) {
  fabric_->thin_links[machine].bytes_per_second = bytes_per_second;
  if (bytes_per_second == 0) fabric_->thin_links.erase(machine);
}

void SimNetwork::back_off(const std::string& from, const std::string& to, Duration spell, Duration delay) {
  fabric_->backoffs[{from, to}] = {fabric_->world.now() + spell, fabric_->world.now() + delay};
}

void SimNetwork::heal() {
  fabric_->losses.clear();
  fabric_->cuts.clear();
  fabric_->healed.notify();
  for (const auto& weak : fabric_->pipes) {
    if (const auto pipe = weak.lock()) pipe->changed.notify();
  }
}

void SimNetwork::reset_connections(const std::string& machine) {
  for (const auto& weak : fabric_->pipes) {
    const auto pipe = weak.lock();
    if (!pipe || (pipe->from != machine && pipe->to != machine)) continue;
    pipe->reset = true;
    pipe->changed.notify();
  }
}

void SimNetwork::tap(std::function<void(std::string_view)> listener) { fabric_->tap = std::move(listener); }

void SimNetwork::lead_to(SimNetwork& other, const std::string& machine) {
  reset_connections(machine);
  fabric_->successor = other.fabric_;
  for (const auto& [address, port] : std::map(fabric_->ports)) {
    if (port->owner().name == machine) port->move_to(other.fabric_);
  }
  heal();
}

void SimNetwork::set_latency(Duration least, Duration most) {
  fabric_->least = least;
  fabric_->most = most;
}

}  // namespace varve::sim
