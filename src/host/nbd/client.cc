#include "host/nbd/client.h"

#include <spdlog/spdlog.h>

namespace varve::nbd {
namespace {

constexpr Duration kLongWait = 1s;

}  // namespace

Client::Client(House& house, Socket socket) : house_(house), stream_(std::in_place, std::move(socket)) {}

Client::Client(House& house, Connection inherited)
    : house_(house), name_(inherited.state.name), inherited_(std::move(inherited)) {}

Task<> Client::serve() {
  try {
    co_await (inherited_ ? take_up() : shake_hands());
    for (co_await wait_while_held(); !is_closing_ && !transmission_->has_ended();
         co_await wait_while_held()) {
      is_receiving_ = true;
      co_await race(transmission_->receive(), wait_until_held());
      is_receiving_ = false;
    }
    co_await transmission_->settle();
    co_await stream_->finish_sending();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) spdlog::warn("turned an NBD client away: {}", error.what());
  }
}

Task<> Client::shake_hands() {
  handshake_ends_ = now() + house_.handshake_limit;
  Terms terms = co_await race(
      negotiate(*stream_, house_.exports, house_.tls.get(), std::bind_front(&Client::wait_for_start, this)),
      give_up_on_handshake());
  name_ = terms.name;
  transmission_.emplace(*stream_, std::move(terms), house_.budget, house_.rosters[name_]);
}

Task<Terms> Client::give_up_on_handshake() {
  while (!is_closing_ && now() < handshake_ends_.value_or(Instant::max()))
    co_await changed_.wait_for(handshake_ends_ ? *handshake_ends_ - now() : house_.handshake_limit);
  throw Error(ErrorCode::kUnavailable, "the handshake did not end");
}

Task<> Client::wait_for_start(Export& wanted) {
  const Duration left = std::exchange(handshake_ends_, std::nullopt).value_or(now()) - now();
  co_await race(wanted.wait_until_started(), watch_for_hang_up());
  handshake_ends_ = now() + left;
  changed_.notify();
}

// Only ever throws. Clients that give up and try again would otherwise pile up for as long as a start takes.
Task<> Client::watch_for_hang_up() {
  co_await sleep_for(kLongWait);
  co_await stream_->buffer_at_least(Stream::kMaxBuffered);
  throw Error(ErrorCode::kUsage, "it does not wait for answers");
}

Task<> Client::take_up() {
  const ClientState state = inherited_->state;
  Export& chosen = *house_.exports.at(name_);
  co_await chosen.wait_until_started();
  chosen.on_connect();
  Terms terms{name_, {&chosen, {}}, state.structured_replies, state.block_status};
  co_await wait_while_held();
  stream_.emplace(socket_from(*std::exchange(inherited_, std::nullopt)->socket));
  stream_->go_on_from(state.input, state.output);
  transmission_.emplace(*stream_, std::move(terms), house_.budget, house_.rosters[name_], state);
}

void Client::hold(bool is_held) {
  is_held_ = is_held;
  changed_.notify();
}

void Client::close() {
  is_closing_ = true;
  changed_.notify();
}

Task<> Client::wait_while_held() {
  while (is_held_ && !is_closing_) co_await changed_.wait();
}

Task<> Client::wait_until_held() {
  while (!is_held_ && !is_closing_) co_await changed_.wait();
}

bool Client::is_settled() const {
  return is_held_ && !is_receiving_ && (!transmission_ || transmission_->is_settled());
}

Task<std::optional<Connection>> Client::surrender() {
  if (!transmission_) co_return std::move(inherited_);
  if (stream_->wire()->has_tls()) co_return std::nullopt;
  Connection connection{transmission_->describe()};
  connection.state.output = co_await stream_->wire()->take_unsent();
  connection.socket = stream_->give_away();
  co_return connection;
}

}  // namespace varve::nbd
