#include "node/web/https_server.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "base/runtime/event_loop.h"
#include "base/util/defer.h"
#include "clients/net/key_renewal.h"
#include "clients/net/percent.h"
#include "clients/net/tcp_listener.h"

namespace varve {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr Duration kRequestPatience = 10s;
constexpr Duration kReaderPatience = 60s;
constexpr uint64_t kLargestBody = 64 * kKiB;

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts;
  boost::split(parts, text, [&](char letter) { return letter == separator; });
  std::erase(parts, "");
  return parts;
}

WebRequest request_of(const http::request<http::string_body>& message, bool is_too_large) {
  WebRequest request{.method = message.method_string(), .body = message.body(), .is_too_large = is_too_large};
  const std::string target = message.target();
  const size_t mark = std::min(target.find('?'), target.size());
  for (const std::string& part : split(target.substr(0, mark), '/'))
    request.path.push_back(percent_decode(part));
  for (const std::string& pair : split(target.substr(std::min(mark + 1, target.size())), '&')) {
    const size_t equals = std::min(pair.find('='), pair.size());
    request.query[percent_decode(pair.substr(0, equals))] =
        percent_decode(pair.substr(std::min(equals + 1, pair.size())));
  }
  for (const auto& field : message)
    request.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
  return request;
}

Bytes head_of(const WebResponse& response, bool keep_alive) {
  http::response<http::empty_body> message;
  message.result(response.status);
  for (const auto& [name, value] : response.headers) message.set(name, value);
  message.content_length(response.next_piece ? response.length : response.body.size());
  message.keep_alive(keep_alive);
  std::ostringstream text;
  text << message.base();
  return Bytes(text.str());
}

// Starts an operation of Asio's. Its handler keeps `owner` alive, also if the task is cancelled.
Task<> perform(std::shared_ptr<void> owner, auto start) {
  const Promise<boost::system::error_code> ended;
  start([ended, owner](boost::system::error_code error, auto...) { ended.set(error); });
  if (const auto error = co_await ended.get()) throw Error(ErrorCode::kUnavailable, "{}", error.message());
}

}  // namespace

struct HttpsServer::Listening {
  asio::ssl::context tls{asio::ssl::context::tls_server};
  tcp::acceptor acceptor{EventLoop::current().context()};
};

struct HttpsServer::Client : std::enable_shared_from_this<Client> {
  Client(tcp::socket socket, asio::ssl::context& tls) : stream(std::move(socket), tls) {}

  Task<> shake_hands() {
    return perform(shared_from_this(),
                   [this](auto done) { stream.async_handshake(asio::ssl::stream_base::server, done); });
  }

  // Beast refuses a header over 8 KiB.
  Task<> read_request() {
    parser.emplace().body_limit(kLargestBody);
    return perform(shared_from_this(), [this](auto done) {
      http::async_read(stream, buffer, *parser, [this, done](boost::system::error_code error, size_t) {
        is_too_large = error == http::error::body_limit;
        done(is_too_large ? boost::system::error_code() : error);
      });
    });
  }

  // Closing with bytes unread would reset the connection, and the client might never see its answer.
  Task<> discard_input() {
    while (true) {
      co_await perform(shared_from_this(), [this](auto done) {
        buffer.clear();
        stream.async_read_some(buffer.prepare(16 * kKiB), done);
      });
    }
  }

  Task<> write(Bytes piece) {
    sending = std::move(piece);
    if (renewal.is_due_before(sending.size())) renewal.renew(stream.native_handle());
    return with_timeout(kReaderPatience, "sending", perform(shared_from_this(), [this](auto done) {
                          asio::async_write(stream, asio::buffer(sending.text()), done);
                        }));
  }

  asio::ssl::stream<tcp::socket> stream;
  boost::beast::flat_buffer buffer{64 * kKiB};
  std::optional<http::request_parser<http::string_body>> parser;
  bool is_too_large = false;
  Bytes sending;
  KeyRenewal renewal;
};

HttpsServer::HttpsServer(const WebConfig& config, Handler handler)
    : handler_(std::move(handler)), listening_(std::make_unique<Listening>()) {
  use_certificate(config.certificate);
  try {
    listening_->acceptor = listen_on_tcp(config.listen);
  } catch (const boost::system::system_error& error) {
    throw Error(ErrorCode::kFailed, "cannot serve HTTPS on {}: {}", config.listen, error.code().message());
  }
  tasks_.spawn(repeat("accepting an HTTPS connection", 1ms, [this] { return accept_one(); }));
}

HttpsServer::~HttpsServer() = default;

// Each open connection keeps its own reference to the context that it began with.
void HttpsServer::use_certificate(const KeyPair& pair) {
  try {
    asio::ssl::context tls(asio::ssl::context::tls_server);
    SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
    tls.use_certificate_chain(asio::buffer(pair.certificate));
    tls.use_private_key(asio::buffer(pair.key), asio::ssl::context::pem);
    listening_->tls = std::move(tls);
  } catch (const boost::system::system_error& error) {
    throw Error(ErrorCode::kFailed, "cannot serve HTTPS with that certificate: {}", error.code().message());
  }
}

Task<> HttpsServer::accept_one() {
  Semaphore::Permit place = co_await places_.acquire();
  const auto socket = std::make_shared<tcp::socket>(EventLoop::current().context());
  co_await perform(socket, [&](auto done) { listening_->acceptor.async_accept(*socket, done); });
  tasks_.spawn(converse(std::make_shared<Client>(std::move(*socket), listening_->tls), std::move(place)));
}

Task<> HttpsServer::converse(std::shared_ptr<Client> client, Semaphore::Permit /*place*/) {
  boost::system::error_code ignored;
  const Defer hang_up(
      [&] { client->stream.next_layer().close(ignored); });  // NOLINT(bugprone-unused-return-value)
  try {
    client->stream.next_layer().set_option(tcp::no_delay(true));
    co_await with_timeout(kRequestPatience, "the handshake", client->shake_hands());
    for (bool keep_alive = true; keep_alive;) {
      co_await with_timeout(kRequestPatience, "the request", client->read_request());
      keep_alive = !client->is_too_large && client->parser->keep_alive();
      WebResponse response = co_await handler_(request_of(client->parser->get(), client->is_too_large));
      co_await client->write(head_of(response, keep_alive));
      if (client->parser->get().method() == http::verb::head) continue;
      co_await client->write(Bytes(std::move(response.body)));
      for (uint64_t sent = 0; sent < response.length; sent += client->sending.size()) {
        co_await client->write(co_await response.next_piece());
      }
    }
    if (client->is_too_large) co_await with_timeout(kRequestPatience, "the request", client->discard_input());
  } catch (const std::exception& error) {
    spdlog::debug("an HTTPS connection ended: {}", error.what());
  }
}

}  // namespace varve
